// Command writepath measures one node's write path on the disks of `haystore-compare disks`.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/diskemulator"
	"github.com/mipic/haystore/internal/needle/needletest"
	"github.com/mipic/haystore/internal/vfs"
	"github.com/mipic/haystore/internal/volume"
)

const (
	coldBytes = 256 << 20
	// A node has a write replica of the image volume and of the clip volume of four gateways.
	gatewayCount = 4
)

var (
	directoryFlag = flag.String("dir", "", "directory of the emulated disks")
	diskNames     = flag.String("disks", "h0,h1,h2,h3", "names of the disks")
	requestRate   = flag.Float64("rate", 21, "requests per second and disk")
	coldShare     = flag.Float64("cold", 0, "share of the reads that reach a disk")
	duration      = flag.Duration("duration", time.Minute, "length of the measurement")
	hasJournal    = flag.Bool("journal", false, "use a journal on the first disk")
	isDedicated   = flag.Bool("dedicated", false, "keep volumes and reads off the first disk")
	placement     = flag.String("placement", "01230123", "disk of each image volume, and then of each clip volume")
	content       = make([]byte, 16<<20)
)

type latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencies) addSample(start time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, time.Since(start))
}

func (l *latencies) String() string {
	if slices.Sort(l.samples); len(l.samples) == 0 {
		return "-"
	}
	return fmt.Sprintf("p50 %d p99 %d", l.samples[len(l.samples)/2].Milliseconds(), l.samples[len(l.samples)*99/100].Milliseconds())
}

type request struct {
	start  time.Time
	length int
	isClip bool
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func generateRequests(seed uint64, rate float64, send func(request, *rand.Rand)) (requestCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	for next, end := time.Now(), time.Now().Add(*duration); rate > 0 && next.Before(end); requestCount++ {
		next = next.Add(time.Duration(random.ExpFloat64() / rate * 1e9))
		time.Sleep(time.Until(next))
		meanLength, isClip := 150e3, requestCount%20 == 19
		if isClip {
			meanLength = 4e6
		}
		send(request{next, min(int(meanLength*math.Exp(0.5*random.NormFloat64()-0.125)), len(content)), isClip}, random)
	}
	return requestCount
}

func appendBatch(shard *volume.Copy, batch []request) {
	var records []buffer.Ref
	key := cluster.NeedleKey{Volume: shard.GetInfo().Volume, Sequence: shard.GetState().End}
	for _, queued := range batch {
		draft := needletest.NewDraft(content[:queued.length], "")
		records = append(records, draft.Bind(key, 0))
		draft.Release()
		key.Sequence++
	}
	exitOnError(shard.Append(records))
	buffer.ReleaseAll(records)
}

func serveAppends(shard *volume.Copy, queue chan request, images *latencies) {
	for first := range queue {
		batch := []request{first}
		for len(queue) > 0 {
			batch = append(batch, <-queue)
		}
		appendBatch(shard, batch)
		for _, served := range batch {
			if !served.isClip {
				images.addSample(served.start)
			}
		}
		if len(queue) == 0 && shard.NeedsExtent() {
			exitOnError(shard.AddExtent())
		}
	}
}

func readCold(file vfs.File, offset int64, read request, images *latencies) {
	data := buffer.Get((read.length + 4095) / 4096 * 4096)
	defer data.Release()
	for piece := range slices.Chunk(data.Bytes, 512<<10) {
		_, err := file.ReadAt(piece, offset)
		exitOnError(err)
		offset += int64(len(piece))
	}
	if !read.isClip {
		images.addSample(read.start)
	}
}

func main() {
	flag.Parse()
	directory, names := diskemulator.Directory(*directoryFlag), strings.Split(*diskNames, ",")
	exitOnError(directory.SetState(diskemulator.Untimed, names...))
	var disks []*volume.Disk
	var coldFiles []vfs.File
	for _, name := range names {
		path := filepath.Join(directory.GetMountPoint(name), "writepath")
		exitOnError(os.RemoveAll(path))
		exitOnError(os.Mkdir(path, 0o700))
		exitOnError(vfs.WriteFileAtomically(vfs.OS{}, path+"/cold", make([]byte, coldBytes+len(content))))
		cold, err := vfs.OS{}.Open(path+"/cold", vfs.Direct)
		exitOnError(err)
		exitOnError(cold.DropCache())
		disks, coldFiles = append(disks, volume.NewDisk(vfs.OS{}, path, volume.Options{RecordCache: discardingCache{}})), append(coldFiles, cold)
	}
	if *hasJournal {
		_, err := volume.OpenJournal(vfs.OS{}, directory.GetMountPoint(names[0])+"/writepath/journal", 256<<20, disks)
		exitOnError(err)
	}
	if *isDedicated {
		disks, coldFiles = disks[1:], coldFiles[1:]
	}
	exitOnError(directory.SetState(diskemulator.Healthy, names...))
	var appends, reads latencies
	var workers sync.WaitGroup
	var queues []chan request
	for number, digit := range *placement {
		shard, err := disks[int(digit-'0')%len(disks)].CreateOriginal(cluster.CopyInfo{Volume: cluster.VolumeID(number), Original: true})
		exitOnError(err)
		appendBatch(shard, []request{{length: 4 << 20}})
		queue := make(chan request, 4096)
		queues = append(queues, queue)
		workers.Go(func() { serveAppends(shard, queue, &appends) })
	}
	usage := diskemulator.Usage{}
	addUsage := func(factor int64) {
		for _, name := range names {
			root, err := os.Open(directory.GetMountPoint(name))
			exitOnError(err)
			exitOnError(unix.Syncfs(int(root.Fd()))) // deferred writes count
			diskUsage, err := directory.ReadUsage(name)
			exitOnError(err)
			usage.AddUsage(diskUsage, factor)
		}
	}
	addUsage(-1)
	nodeRate := *requestRate * float64(len(names))
	workers.Go(func() {
		generateRequests(1, nodeRate*14/15**coldShare, func(read request, random *rand.Rand) {
			file, offset := coldFiles[random.IntN(len(coldFiles))], random.Int64N(coldBytes/4096)*4096
			workers.Go(func() { readCold(file, offset, read, &reads) })
		})
	})
	appendCount := generateRequests(2, nodeRate/15*4, func(write request, random *rand.Rand) {
		number := random.IntN(gatewayCount)
		if write.isClip {
			number += gatewayCount
		}
		queues[number] <- write
	})
	for _, queue := range queues {
		close(queue)
	}
	workers.Wait()
	addUsage(1)
	getMilliseconds := func(causes ...diskemulator.Cause) float64 {
		return usage.SumCauses(causes...).BusyTime.Seconds() * 4000 / float64(appendCount)
	}
	fmt.Printf("write ms/upload %.1f (small %.1f, large %.1f, ext4 journal %.1f); append %s; read %s\n",
		getMilliseconds(diskemulator.SmallWrite, diskemulator.LargeWrite, diskemulator.JournalWrite),
		getMilliseconds(diskemulator.SmallWrite), getMilliseconds(diskemulator.LargeWrite), getMilliseconds(diskemulator.JournalWrite), &appends, &reads)
}

// discardingCache turns direct appends on.
type discardingCache struct{}

func (discardingCache) GetBuffer(size int) buffer.Ref { return buffer.Get(size) }

func (discardingCache) AddRecord(cluster.NeedleKey, buffer.Ref) {}
