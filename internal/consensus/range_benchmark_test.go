package consensus

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

var (
	rangeRowCount      = flag.Int("range-rows", 1_000_000, "rows of BenchmarkNameRange, which takes about 200 bytes of TMPDIR for each")
	rangePhaseDuration = flag.Duration("range-phase", 10*time.Second, "duration of each lookup and listing phase of BenchmarkNameRange; writes take six times as long")
)

const (
	// One row in importedRowInterval is imported in random order, which fills the levels above the preloaded one.
	importedRowInterval = 9
	rowsPerImport       = 500
	rowsPerTable        = 400_000
	rowsPerPage         = 1000
	rangeEpoch          = 1
)

// newNameRow returns a row with a name of 59 bytes. Keys ascend with index, and each variant has another one.
func newNameRow(index int, variant uint64) protocol.TableRow {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(index)), variant))
	other := sha256.Sum256(digest[:])
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1<<60 + cluster.VolumeID(binary.BigEndian.Uint16(other[20:])), Sequence: cluster.Sequence(binary.BigEndian.Uint16(other[22:]))}, Size: 150_000 + int64(digest[0]), MediaCode: 1}
	copy(id.MAC[:], other[:])
	return protocol.TableRow{
		Key: fmt.Appendf(nil, "ophotos\x00users/%09d/photo/%x.jpg", index, digest[:16]), Version: uint64(index) + 1, HashRange: binary.BigEndian.Uint16(other[18:]) % protocol.HashRangeCount,
		Tag: fmt.Sprintf("%x", digest[16:]), ObjectIDs: []string{id.String()}, Value: fmt.Appendf(nil, "content-type image/jpeg crc64 %x %x", other[24:], other[16:20]),
	}
}

// nameRange is the only member of a group with the name table's state machine.
type nameRange struct {
	*testing.B
	group         *Group
	dataDirectory string
}

// BenchmarkNameRange measures what depends on the size of one replica of the name table, so it has neither calls nor a
// peer. Its memory is the default block cache: the page cache is emptied every second. The loads are closed-loop.
func BenchmarkNameRange(b *testing.B) {
	r := &nameRange{B: b, dataDirectory: b.TempDir()}
	self := Member{Name: "member", Address: "member:1"}
	require.NoError(b, Bootstrap(nil, r.dataDirectory, self.Name, []Member{self}))
	r.measureStep("preload", r.preloadRows)
	var err error
	r.group, err = Open(Options{
		Config: DefaultConfig(), DataDirectory: r.dataDirectory, Self: self, StateMachine: &state.Machine{NotifyCommit: func() {}},
		Client: rpctest.NewMemoryCluster(b).NewClient(cluster.SiteA, cluster.DirectoryRole), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var loops errgroup.Group
	defer func() {
		cancel()
		require.NoError(b, errors.Join(loops.Wait(), r.group.Close()))
	}()
	loops.Go(func() error { return r.group.Run(ctx) })
	_, err = r.group.AwaitLeadership(ctx)
	require.NoError(b, err)
	require.NoError(b, r.commitCommand(state.Command{BeginEpoch: &state.BeginEpoch{MinVersion: uint64(*rangeRowCount)}}))
	loops.Go(func() error { return r.evictPages(ctx) })
	r.measureStep("import", r.importRows)
	r.reportMetric(float64(r.group.GetStoredBytes())/float64(*rangeRowCount), "stored-bytes/row")

	r.measureLoad("uniform-lookup", 1, *rangePhaseDuration, func() error { return r.lookupRow(rand.N(*rangeRowCount)) })
	r.measureLoad("uniform-lookup", 32, *rangePhaseDuration, func() error { return r.lookupRow(rand.N(*rangeRowCount)) })
	r.measureLoad("skewed-lookup", 32, *rangePhaseDuration, func() error { // the popularity of a row is inverse to its rank
		rank := rand.N(max(*rangeRowCount>>rand.N(27), 1))
		return r.lookupRow(permuteIndex(rank, *rangeRowCount))
	})
	r.measureLoad("page", 2, *rangePhaseDuration, r.listPage)
	r.measureWrites()
	r.measureSplit()
	r.measureStep("snapshot", r.transferSnapshot)
}

// permuteIndex multiplies by a prime above every count.
func permuteIndex(index, count int) int { return index * 2_147_483_647 % count }

// reportMetric also prints value at once, because a run may take half an hour.
func (r *nameRange) reportMetric(value float64, unit string) {
	r.ReportMetric(value, unit)
	fmt.Printf("%s %.6g\n", unit, value)
}

func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (r *nameRange) measureStep(name string, run func() error) {
	startedAt, cpuTime := time.Now(), readCPUTime()
	require.NoError(r, run())
	r.reportMetric(time.Since(startedAt).Seconds(), name+"-s")
	r.reportMetric((readCPUTime() - cpuTime).Seconds(), name+"-cpu-s")
}

// measureLoad repeats run in callerCount goroutines, and returns the number of calls.
func (r *nameRange) measureLoad(name string, callerCount int, duration time.Duration, run func() error) int {
	latenciesByCaller := make([][]time.Duration, callerCount)
	var callers errgroup.Group
	startedAt, cpuTime := time.Now(), readCPUTime()
	for caller := range callerCount {
		callers.Go(func() (err error) {
			for calledAt := time.Now(); calledAt.Sub(startedAt) < duration && err == nil; calledAt = time.Now() {
				err = run()
				latenciesByCaller[caller] = append(latenciesByCaller[caller], time.Since(calledAt))
			}
			return err
		})
	}
	require.NoError(r, callers.Wait())
	elapsed, cpuTime, latencies := time.Since(startedAt), readCPUTime()-cpuTime, slices.Concat(latenciesByCaller...)
	slices.Sort(latencies)
	name = fmt.Sprintf("%s-x%d", name, callerCount)
	r.reportMetric(float64(len(latencies))/elapsed.Seconds(), name+"/s")
	r.reportMetric(float64(cpuTime.Microseconds())/float64(len(latencies)), name+"-cpu-us")
	for _, percentile := range []int{50, 99, 100} {
		r.reportMetric(float64(latencies[(len(latencies)-1)*percentile/100].Microseconds()), fmt.Sprintf("%s-p%d-us", name, percentile))
	}
	return len(latencies)
}

// evictPages removes the database's tables from the page cache, every second until ctx ends.
func (r *nameRange) evictPages(ctx context.Context) error {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
		paths, err := filepath.Glob(filepath.Join(r.dataDirectory, databaseDirectoryName, "*.sst"))
		if err != nil {
			return err
		}
		for _, path := range paths {
			if file, err := os.Open(path); err == nil { // otherwise a compaction has removed it
				if err := errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (r *nameRange) preloadRows() error {
	preloader, err := OpenPreloader(r.dataDirectory)
	if err != nil {
		return err
	}
	paths := make([]string, (*rangeRowCount+rowsPerTable-1)/rowsPerTable)
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for table := range paths {
		writers.Go(func() (err error) {
			paths[table], err = preloader.WriteTable(fmt.Sprintf("%d.sst", table), func(set func(key, value []byte) error) (err error) {
				for index := table * rowsPerTable; index < min(*rangeRowCount, (table+1)*rowsPerTable) && err == nil; index++ {
					if index%importedRowInterval != 0 {
						err = set(encodeStoredRow(newNameRow(index, 0)))
					}
				}
				return err
			})
			return err
		})
	}
	if err = writers.Wait(); err == nil {
		err = preloader.IngestTables(paths)
	}
	return errors.Join(err, preloader.Close())
}

// encodeStoredRow has the table's format, which lookupRow checks.
func encodeStoredRow(row protocol.TableRow) (key, value []byte) {
	key, row.Key = append([]byte{'r'}, row.Key...), nil
	value, _ = cbor.Marshal(row) // it has no field that can fail
	return key, value
}

func (r *nameRange) commitCommand(command state.Command) error {
	command.Epoch = rangeEpoch
	entry, err := state.EncodeCommand(command, cluster.NewestVersion)
	if err != nil {
		return err
	}
	result, err := r.group.Propose(r.Context(), entry)
	rejection, _ := result.(error)
	return errors.Join(err, rejection)
}

func (r *nameRange) importRows() error {
	importedCount := (*rangeRowCount + importedRowInterval - 1) / importedRowInterval
	var importers errgroup.Group
	importers.SetLimit(8)
	for start := 0; start < importedCount; start += rowsPerImport {
		importers.Go(func() error {
			var command state.Import
			for index := start; index < min(importedCount, start+rowsPerImport); index++ {
				command.Rows = append(command.Rows, newNameRow(permuteIndex(index, importedCount)*importedRowInterval, 0))
			}
			return r.commitCommand(state.Command{Import: &command})
		})
	}
	err := importers.Wait()
	for r.group.storage.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Second)
	}
	return err
}

func (r *nameRange) viewState(read func(state.View) error) error {
	return r.group.View(func(reader pebble.Reader) error { return read(state.View{Reader: reader}) })
}

func (r *nameRange) lookupRow(index int) error {
	expected := newNameRow(index, 0)
	return r.viewState(func(view state.View) error {
		actual, err := view.GetRow(expected.Key)
		if err == nil && actual.Tag != expected.Tag {
			return fmt.Errorf("row %d has the tag %q, expected %q", index, actual.Tag, expected.Tag)
		}
		return err
	})
}

func (r *nameRange) listPage() error {
	first := rand.N(*rangeRowCount - rowsPerPage)
	return r.viewState(func(view state.View) error {
		rows, _, err := view.ScanRows(protocol.TableScan{Prefix: []byte("ophotos\x00"), Start: newNameRow(first, 0).Key, Limit: rowsPerPage}, MaxCommandBytes)
		if last := newNameRow(first+rowsPerPage-1, 0); err == nil && (len(rows) != rowsPerPage || rows[rowsPerPage-1].Tag != last.Tag) {
			return fmt.Errorf("the page from row %d has %d rows, expected %d that end with %q", first, len(rows), rowsPerPage, last.Key)
		}
		return err
	})
}

// measureWrites adds random names with the reads and the trimming of the table's leader.
func (r *nameRange) measureWrites() {
	const trimInterval, keptReceiptCount = 1 << 16, 1 << 20
	before := r.group.storage.db.Metrics()
	var sequence atomic.Uint64
	writeCount := r.measureLoad("write", 256, 6**rangePhaseDuration, func() error {
		number := sequence.Add(1)
		write := state.Write{Rows: []protocol.TableRow{newNameRow(rand.N(*rangeRowCount), number)}, ID: protocol.WriteID{Base: protocol.WriteBase{Sequence: number}}}
		err := r.viewState(func(view state.View) error {
			_, _, receiptErr := view.GetReceipt(write.ID)
			_, rowErr := view.GetRow(write.Rows[0].Key)
			return errors.Join(receiptErr, rowErr)
		})
		if err == nil && number%trimInterval == 0 {
			err = r.commitCommand(state.Command{Trim: &state.Trim{OutboxEnd: number - trimInterval/2, MinReceiptSequence: max(number, keptReceiptCount) - keptReceiptCount}})
		}
		return errors.Join(err, r.commitCommand(state.Command{Write: &write}))
	})
	after := r.group.storage.db.Metrics()
	countWrittenBytes := func(metrics *pebble.Metrics) uint64 { // includes the write-ahead log
		total := metrics.Total()
		return total.TableBytesFlushed + total.TableBytesCompacted
	}
	r.reportMetric(float64(countWrittenBytes(after)-countWrittenBytes(before))/float64(writeCount), "disk-bytes/write")
	r.reportMetric(float64((after.Compact.Duration-before.Compact.Duration).Microseconds())/float64(writeCount), "compaction-us/write")
	r.reportMetric(float64(after.Compact.EstimatedDebt)/1e6, "compaction-debt-MB")
	r.reportMetric(float64(after.ReadAmp()), "read-amplification")
}

// measureSplit times the storage's part of a split: a checkpoint of hard links, its opening, and the removal of half its keys.
func (r *nameRange) measureSplit() {
	childDirectory := filepath.Join(r.dataDirectory, "child")
	r.measureStep("flush", r.group.storage.db.Flush) // otherwise the child has to replay the write-ahead log
	r.measureStep("checkpoint", func() error {
		return r.group.storage.db.Checkpoint(filepath.Join(childDirectory, databaseDirectoryName), pebble.WithFlushedWAL())
	})
	var child *pebbleStorage
	r.measureStep("open-checkpoint", func() (err error) {
		child, err = openStorage(vfs.Default, childDirectory, DefaultConfig(), slog.New(slog.DiscardHandler))
		return err
	})
	splitKey, _ := encodeStoredRow(newNameRow(*rangeRowCount/2, 0))
	r.measureStep("drop-half", func() error {
		return child.db.Excise(r.Context(), pebble.KeyRange{Start: splitKey[:1], End: splitKey})
	})
	require.NoError(r, errors.Join(child.db.Close(), os.RemoveAll(childDirectory)))
}

// transferSnapshot encodes and stages the state without a network or a rate limit. It does not ingest the tables.
func (r *nameRange) transferSnapshot() error {
	recipient, err := openStorage(&lastTableFS{FS: vfs.Default}, filepath.Join(r.dataDirectory, "recipient"), DefaultConfig(), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	iterator, err := r.group.storage.openApplicationState()
	if err != nil {
		return errors.Join(err, recipient.db.Close())
	}
	reader, writer := io.Pipe()
	var sender sync.WaitGroup
	sender.Go(func() { writer.CloseWithError(errors.Join(encodeSnapshot(writer, iterator), iterator.Close())) })
	tables, err := recipient.stageSnapshot(reader, stagedTableBytes)
	reader.CloseWithError(err)
	sender.Wait()
	r.reportMetric(float64(len(tables)*stagedTableBytes)/1e9, "snapshot-stream-GB")
	return errors.Join(err, recipient.db.Close())
}

// lastTableFS removes a staged table once the next one is created, so that a snapshot needs no space for a second copy.
type lastTableFS struct {
	vfs.FS
	lastPath string
}

func (fs *lastTableFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Base(filepath.Dir(path)) == stagingDirectoryName {
		if err := fs.RemoveAll(fs.lastPath); err != nil {
			return nil, err
		}
		fs.lastPath = path
	}
	return fs.FS.Create(path, category)
}
