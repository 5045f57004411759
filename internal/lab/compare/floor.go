package compare

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/lab/bench"
)

const (
	// floorDataSize is the set of objects that exchanges send. It exceeds a core's caches.
	floorDataSize    = 256 << 20
	floorRequestSize = 128
	tlsRecordSize    = 16 << 10
)

// floorWorker repeats one primitive operation on objects of one size.
type floorWorker struct {
	directory  string
	source     *os.File // holds data
	data       []byte
	size       int
	count      int
	objectBase int

	latencies []time.Duration
	// cpuTime is that of the operation's thread; senderCPUTime is that of an exchange's other end.
	cpuTime, senderCPUTime time.Duration
}

func newFloorCommand(o *options) *cobra.Command {
	var workerCount int
	command := &cobra.Command{
		Use:   "floor",
		Short: "Measure what a transfer, a checksum, encryption and a synced append cost without haystore",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := validation.CheckRange("workers", workerCount, 1, 256); err != nil {
				return err
			}
			return measureFloor(command.OutOrStdout(), o.directory, workerCount)
		},
	}
	command.Flags().IntVar(&workerCount, "workers", 1, "concurrent operations; each worker appends 200 MB to a file in --dir")
	return command
}

func measureFloor(output io.Writer, directory string, workerCount int) error {
	runtime.GOMAXPROCS(2*workerCount + 2) // no thread waits for the Go scheduler after a system call
	data := make([]byte, floorDataSize)
	rand.Read(data)
	source, err := createUnlinkedFile(directory)
	if err != nil {
		return err
	}
	defer source.Close()
	if _, err := source.Write(data); err != nil {
		return err
	}
	operations := []struct {
		name string
		run  func(*floorWorker) error
	}{
		{"exchange, write", func(w *floorWorker) error { return w.exchangeObjects(false) }},
		{"exchange, sendfile", func(w *floorWorker) error { return w.exchangeObjects(true) }},
		{"CRC32C", (*floorWorker).checksumObjects},
		{"AES-128-GCM", (*floorWorker).encryptObjects},
		{"append and sync", (*floorWorker).appendObjects},
	}
	fmt.Fprint(output, "| operation | bytes | CPU µs | sender's CPU µs | p50 ms | p99 ms | MB/s |\n|---|---|---|---|---|---|---|\n")
	for _, operation := range operations {
		for _, size := range []int{floorRequestSize, bench.MeanImageSize, bench.MeanClipSize} {
			start, template := time.Now(), floorWorker{directory: directory, source: source, data: data, size: size, count: min(200_000_000/size, 2000)}
			total, err := runFloorWorkers(template, workerCount, operation.run)
			if err != nil {
				return fmt.Errorf("%s of %d bytes: %w", operation.name, size, err)
			}
			elapsed := time.Since(start)
			slices.Sort(total.latencies)
			totalCount := float64(len(total.latencies))
			fmt.Fprintf(output, "| %s | %d | %.1f | %.1f | %.3f | %.3f | %.0f |\n", operation.name, size,
				1e6*total.cpuTime.Seconds()/totalCount, 1e6*total.senderCPUTime.Seconds()/totalCount,
				1e3*GetQuantile(total.latencies, 0.5).Seconds(), 1e3*GetQuantile(total.latencies, 0.99).Seconds(),
				totalCount*float64(size)/1e6/elapsed.Seconds())
		}
	}
	return nil
}

// runFloorWorkers runs workerCount copies of template at once, and adds up their results.
func runFloorWorkers(template floorWorker, workerCount int, run func(*floorWorker) error) (total floorWorker, err error) {
	workers := slices.Repeat([]floorWorker{template}, workerCount)
	var group errgroup.Group
	for index := range workers {
		workers[index].objectBase = index * 7919
		group.Go(func() error { return run(&workers[index]) })
	}
	err = group.Wait()
	for _, worker := range workers {
		total.latencies = append(total.latencies, worker.latencies...)
		total.cpuTime += worker.cpuTime
		total.senderCPUTime += worker.senderCPUTime
	}
	return total, err
}

func createUnlinkedFile(directory string) (*os.File, error) {
	return os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
}

// measureThread returns the CPU time of run.
func measureThread(run func() error) (time.Duration, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	err := errors.Join(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before), run(), unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
	return time.Duration(after.Nano() - before.Nano()), err
}

func (w *floorWorker) getOffset(index int) int {
	return (w.objectBase + index) % (len(w.data) / w.size) * w.size
}

// repeatOperation passes the same object each time, because a server would have it in its CPU's cache.
func (w *floorWorker) repeatOperation(operate func(object []byte) error) (err error) {
	w.cpuTime, err = measureThread(func() error {
		for range w.count {
			start := time.Now()
			if err := operate(w.data[:w.size]); err != nil {
				return err
			}
			w.latencies = append(w.latencies, time.Since(start))
		}
		return nil
	})
	return err
}

func (w *floorWorker) checksumObjects() error {
	return w.repeatOperation(func(object []byte) error { needle.UpdateChecksum(0, object); return nil })
}

func (w *floorWorker) encryptObjects() error {
	block, _ := aes.NewCipher(w.data[:16]) // the key length is valid
	sealer, err := cipher.NewGCM(block)
	if err != nil {
		return err
	}
	sealed := make([]byte, 0, tlsRecordSize+sealer.Overhead())
	return w.repeatOperation(func(object []byte) error {
		for record := range slices.Chunk(object, tlsRecordSize) {
			sealer.Seal(sealed, w.data[:sealer.NonceSize()], record, nil)
		}
		return nil
	})
}

func (w *floorWorker) appendObjects() error {
	file, err := createUnlinkedFile(w.directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return w.repeatOperation(func(object []byte) error {
		_, err := file.Write(object)
		return errors.Join(err, unix.Fdatasync(int(file.Fd())))
	})
}

// exchangeObjects requests objects over blocking loopback TCP sockets.
func (w *floorWorker) exchangeObjects(usesSendfile bool) error {
	client, server, err := connectSockets()
	if err != nil {
		return err
	}
	var sender errgroup.Group
	sender.Go(func() (err error) {
		defer server.Close()
		w.senderCPUTime, err = measureThread(func() error { return w.sendObjects(server, usesSendfile) })
		return err
	})
	request, received := make([]byte, floorRequestSize), make([]byte, w.size)
	err = w.repeatOperation(func([]byte) error {
		if _, err := client.Write(request); err != nil {
			return err
		}
		_, err := io.ReadFull(client, received)
		return err
	})
	client.Close()
	return errors.Join(err, sender.Wait())
}

func (w *floorWorker) sendObjects(socket *os.File, usesSendfile bool) (err error) {
	request := make([]byte, floorRequestSize)
	for index := 0; index < w.count && err == nil; index++ {
		_, err = io.ReadFull(socket, request)
		for offset, end := int64(w.getOffset(index)), int64(w.getOffset(index)+w.size); offset < end && err == nil; {
			if usesSendfile {
				_, err = unix.Sendfile(int(socket.Fd()), int(w.source.Fd()), &offset, int(end-offset))
			} else {
				_, err = socket.Write(w.data[offset:end])
				offset = end
			}
		}
	}
	return err
}

// connectSockets returns both ends of a loopback TCP connection, in blocking mode.
func connectSockets() (client, server *os.File, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return nil, nil, err
	}
	defer dialed.Close()
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return nil, nil, err
	}
	defer accepted.Close()
	if client, err = duplicateBlocking(dialed); err != nil {
		return nil, nil, err
	}
	if server, err = duplicateBlocking(accepted); err != nil {
		client.Close()
	}
	return client, server, err
}

// duplicateBlocking returns a file that the runtime's poller does not watch.
func duplicateBlocking(connection *net.TCPConn) (*os.File, error) {
	polled, err := connection.File()
	if err != nil {
		return nil, err
	}
	defer polled.Close()
	descriptor, err := unix.Dup(int(polled.Fd())) // Fd sets the blocking mode
	return os.NewFile(uintptr(descriptor), polled.Name()), err
}
