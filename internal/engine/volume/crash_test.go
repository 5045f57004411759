package volume

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// promises is the reference model: what a scenario has been told so far, and may therefore rely on after a crash.
type promises struct {
	isCreated         bool
	acknowledgedCount int
	isRemoveStarted   bool
	isRemoved         bool
}

// scenario drives one shard through its life, stopping at the first error, and checks what a mount then finds.
type scenario struct {
	info        cluster.ShardInfo
	recordCache RecordCache
	hasExtents  bool
	run         func(t *testing.T, disk *Disk, promised *promises) (*Shard, error)
	check       func(t *testing.T, c *Shard, promised promises)
}

func listScenarios() map[string]scenario {
	mixed, compacted := buildMixedRecords(), buildCompactedRecords()
	parity := needletest.GenerateContent(1, 3*ParityBlockSize+20<<10)
	checkCompacted := func(end int) func(*testing.T, *Shard, promises) {
		return func(t *testing.T, c *Shard, _ promises) { requireRecords(t, c, compacted[:end]) }
	}
	scenarios := map[string]scenario{
		"original": {
			info: writeReplicaInfo,
			run: func(_ *testing.T, disk *Disk, promised *promises) (*Shard, error) {
				c, err := disk.CreateWriteReplica(writeReplicaInfo)
				if err != nil {
					return nil, err
				}
				promised.isCreated = true
				for _, end := range []int{1, 4, 5, 8, 9, 12} {
					if err := appendRecords(c, mixed[promised.acknowledgedCount:end]...); err != nil {
						return c, errors.Join(err, c.EndAppends())
					}
					c.appender.checkpoint.Wait() // makes the order of operations repeatable
					promised.acknowledgedCount = end
					if end == 5 && c.appender.needsExtents {
						if err := c.AddExtent(); err != nil {
							return c, errors.Join(err, c.EndAppends())
						}
					}
				}
				return c, c.EndAppends()
			},
			check: func(t *testing.T, c *Shard, promised promises) {
				state, badNeedles := c.GetState(), c.ListBadNeedles()
				require.GreaterOrEqual(t, int(state.IntactEnd), promised.acknowledgedCount)
				require.Equal(t, slices.Min(append(badNeedles, state.End)), state.IntactEnd)
				requireRecords(t, c, mixed[:state.End], badNeedles...)
				require.ErrorIs(t, appendRecords(c), ErrAppendsEnded)
			},
		},
		"replica": {
			info: replicaInfo,
			run: func(t *testing.T, disk *Disk, _ *promises) (*Shard, error) {
				return buildShard(t, disk, replicaInfo, compacted)
			},
			check: checkCompacted(12),
		},
		"data fragment": {
			info: getFragmentInfo(1),
			run: func(t *testing.T, disk *Disk, _ *promises) (*Shard, error) {
				return buildShard(t, disk, getFragmentInfo(1), compacted[3:9])
			},
			check: checkCompacted(9),
		},
		"parity fragment": {
			info: getFragmentInfo(4),
			run:  func(t *testing.T, disk *Disk, _ *promises) (*Shard, error) { return buildParity(t, disk, parity) },
			check: func(t *testing.T, c *Shard, _ promises) {
				data, err := c.ReadRangeUncached(t.Context(), 0, len(parity), nil)
				require.NoError(t, err)
				require.True(t, bytes.Equal(parity, data.Bytes))
				requireIntact(t, c)
			},
		},
	}
	direct := scenarios["original"]
	direct.recordCache = discardingCache{}
	scenarios["original with direct appends"] = direct
	direct.hasExtents = true
	scenarios["original with extents"] = direct
	return scenarios
}

func (s scenario) runAndRemove(t *testing.T, fileSystem vfs.FS, promised *promises) {
	disk := NewDisk(fileSystem, testDirectory, Options{CheckpointBytes: 60_000, RecordCache: s.recordCache})
	if s.hasExtents {
		disk.options.CheckpointBytes /= slowCheckpointFactor
		makeCommitsSlow(disk)
	}
	c, err := s.run(t, disk, promised)
	if err == nil {
		promised.isCreated, promised.isRemoveStarted = true, true
		promised.isRemoved = c.Remove() == nil
	}
}

// checkMount mounts what a crash has left. It then checks that the result is durable and leaves no partial file.
func (s scenario) checkMount(t *testing.T, survivor *vfs.Memory, promised promises) {
	disk := NewDisk(survivor, testDirectory, Options{})
	require.NoError(t, disk.RemovePartialFiles())
	names, err := disk.List()
	require.NoError(t, err)
	if len(names) == 0 {
		require.True(t, !promised.isCreated || promised.isRemoveStarted, "a created copy is gone")
		requireFiles(t, survivor)
		return
	}
	require.False(t, promised.isRemoved, "a removed copy is back")
	c := mountShard(t, survivor, s.info)
	s.check(t, c, promised)
	requireFiles(t, survivor, getFilePath(s.info, DataSuffix), getFilePath(s.info, IndexSuffix))
	remounted := mountShard(t, survivor.CloneAfterPowerLoss(0, 0), s.info)
	require.Equal(t, c.GetState(), remounted.GetState())
	s.check(t, remounted, promised)
}

type crashImage struct {
	description string
	survivor    *vfs.Memory
	promised    promises
}

// recordCrashImages calls run, and returns what power losses before each operation, and after the last, would leave.
func recordCrashImages(memory *vfs.Memory, run func(vfs.FS, *promises)) (images []crashImage) {
	var promised promises
	record := func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRead || operation.Kind == vfs.OpOpen || operation.Kind == vfs.OpGetSize {
			return nil
		}
		for _, probability := range []float64{0, 0.5, 0.5, 0.9, 0.99, 1} {
			seed := uint64(len(images))
			description := fmt.Sprintf("seed %d, survival %v, before %+v", seed, probability, operation)
			images = append(images, crashImage{description, memory.CloneAfterPowerLoss(seed, probability), promised})
		}
		return nil
	}
	run(vfs.WithHook(memory, record), &promised)
	_ = record(vfs.Operation{})
	return images
}

func checkImages(t *testing.T, images []crashImage, check func(crashImage)) {
	var current crashImage
	defer func() {
		if t.Failed() {
			t.Log("failed with", current.description)
		}
	}()
	for _, current = range images {
		check(current)
	}
}

// Acknowledged needles survive (failure kind 11), data and index switch in one step (5), and no partial file stays (9).
func TestPowerLossAtEveryOperation(t *testing.T) {
	for name, s := range listScenarios() {
		t.Run(name, func(t *testing.T) {
			images := recordCrashImages(vfs.NewMemory(), func(fileSystem vfs.FS, promised *promises) { s.runAndRemove(t, fileSystem, promised) })
			require.True(t, images[len(images)-1].promised.isRemoved)
			checkImages(t, images, func(image crashImage) { s.checkMount(t, image.survivor, image.promised) })
		})
	}
}

// A killed process leaves unsynced records and directory entries behind, and the power may fail while the next
// process recovers them.
func TestPowerLossDuringRecovery(t *testing.T) {
	s := listScenarios()["original"]
	for stopAt := 0; ; stopAt++ {
		memory, count := vfs.NewMemory(), 0
		var promised promises
		s.runAndRemove(t, vfs.WithHook(memory, func(vfs.Operation) error {
			if count++; count > stopAt {
				return syscall.ESRCH
			}
			return nil
		}), &promised)
		if promised.isRemoveStarted {
			return
		}
		images := recordCrashImages(memory, func(fileSystem vfs.FS, reported *promises) {
			*reported = promised
			disk := NewDisk(fileSystem, testDirectory, Options{})
			require.NoError(t, disk.RemovePartialFiles())
			if c, err := disk.Open(getInfoName(s.info)); err == nil {
				*reported = promises{isCreated: true, acknowledgedCount: int(c.GetState().End)}
			}
		})
		checkImages(t, images, func(image crashImage) { s.checkMount(t, image.survivor, image.promised) })
	}
}

// Any failed operation abandons the work without breaking a promise (failure kinds 4 and 9).
func TestErrorAtEveryOperation(t *testing.T) {
	for name, s := range listScenarios() {
		t.Run(name, func(t *testing.T) {
			for failAt, count := 1, 1; failAt <= count; failAt++ {
				memory := vfs.NewMemory()
				var promised promises
				var failed vfs.Operation
				count = 0
				s.runAndRemove(t, vfs.WithHook(memory, func(operation vfs.Operation) error {
					if count++; count == failAt {
						failed = operation
						return syscall.EIO
					}
					return nil
				}), &promised)
				if !promised.isCreated {
					requireFiles(t, memory)
				}
				description := fmt.Sprintf("an error at %+v", failed)
				images := []crashImage{{description, memory.CloneAfterPowerLoss(0, 0), promised}, {description, memory, promised}}
				checkImages(t, images, func(image crashImage) { s.checkMount(t, image.survivor, image.promised) })
			}
		})
	}
}

// A read error during recovery must never shorten the shard.
func TestErrorAtEveryOperationOfRecovery(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	c := createWriteReplica(t, NewDisk(memory, testDirectory, Options{CheckpointBytes: 200_000}), records[:9])
	require.NoError(t, appendRecords(c, records[9:]...))
	c.appender.checkpoint.Wait()
	for failAt, count := 1, 1; failAt <= count; failAt++ {
		survivor := memory.CloneAfterPowerLoss(0, 0)
		count = 0
		recovered, err := NewDisk(vfs.WithHook(survivor, func(vfs.Operation) error {
			if count++; count == failAt {
				return syscall.EIO
			}
			return nil
		}), testDirectory, Options{}).Open(getInfoName(writeReplicaInfo))
		if err == nil {
			require.EqualValues(t, len(records), recovered.GetState().End)
		}
		requireRecords(t, mountShard(t, survivor, writeReplicaInfo), records)
	}
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	records := buildMixedRecords()
	memory, dataPath := vfs.NewMemory(), getFilePath(writeReplicaInfo, DataSuffix)
	isFailing, failedSyncCount := false, 0
	c := createWriteReplica(t, NewDisk(vfs.WithHook(memory, func(operation vfs.Operation) error {
		if isFailing && operation.Kind == vfs.OpSync && operation.Path == dataPath {
			failedSyncCount++
			return syscall.EIO
		}
		return nil
	}), testDirectory, Options{}), records[:2])
	isFailing = true
	require.ErrorIs(t, appendRecords(c, records[2]), syscall.EIO)
	require.ErrorIs(t, appendRecords(c, records[2]), ErrAppendsEnded)
	requireRecords(t, c, records[:2])
	require.NoError(t, c.EndAppends())
	require.Equal(t, 1, failedSyncCount)
	requireRecords(t, mountShard(t, memory, writeReplicaInfo), records[:2])
}

func TestPowerLossDuringPatchHarmsNoOtherNeedle(t *testing.T) {
	records := buildMixedRecords()
	memory := vfs.NewMemory()
	written := createWriteReplica(t, NewDisk(memory, testDirectory, Options{}), records)
	editFile(t, memory, getFilePath(writeReplicaInfo, DataSuffix), func(contents []byte) []byte {
		clear(contents[getFileOffset(written, 4):getFileOffset(written, 8)])
		return contents
	})
	images := recordCrashImages(memory, func(fileSystem vfs.FS, promised *promises) {
		c := mountShard(t, fileSystem, writeReplicaInfo)
		for _, sequence := range c.ListBadNeedles() {
			require.NoError(t, c.PatchNeedle(sequence, records[sequence]))
			promised.acknowledgedCount++
		}
	})
	checkImages(t, images, func(image crashImage) {
		c := mountShard(t, image.survivor, writeReplicaInfo)
		badNeedles := c.ListBadNeedles()
		require.Subset(t, []cluster.Sequence{4, 5, 6, 7}[image.promised.acknowledgedCount:], badNeedles)
		requireRecords(t, c, records, badNeedles...)
		for _, sequence := range badNeedles {
			require.NoError(t, c.PatchNeedle(sequence, records[sequence]))
		}
		requireRecords(t, c, records)
	})
}

func TestRandomAppendsSurviveRandomPowerLoss(t *testing.T) {
	s := listScenarios()["original"]
	rapid.Check(t, func(r *rapid.T) {
		records := buildRecords(rapid.SliceOfN(rapid.IntRange(0, 6000), 1, 300).Draw(r, "lengths")...)
		crashAt, seed := rapid.IntRange(1, 120).Draw(r, "crashAt"), rapid.Uint64().Draw(r, "seed")
		probability := rapid.Float64Range(0, 1).Draw(r, "survivalProbability")
		memory := vfs.NewMemory()
		var mutex sync.Mutex // checkpoints run concurrently here
		var survivor *vfs.Memory
		var promised, promisedAtCrash promises
		count := 0
		advance := func(vfs.Operation) error {
			mutex.Lock()
			defer mutex.Unlock()
			if count++; count <= crashAt && promised.isCreated {
				survivor, promisedAtCrash = memory.CloneAfterPowerLoss(seed, probability), promised
			}
			return nil
		}
		options := Options{CheckpointBytes: rapid.Int64Range(1, 100_000).Draw(r, "checkpointBytes")}
		disk := NewDisk(vfs.WithHook(memory, advance), testDirectory, options)
		if rapid.Bool().Draw(r, "hasExtents") {
			makeCommitsSlow(disk)
		}
		c, err := disk.CreateWriteReplica(s.info)
		require.NoError(r, err)
		count, promised.isCreated = 0, true
		for batch := range slices.Chunk(records, rapid.IntRange(1, 40).Draw(r, "batchLength")) {
			require.NoError(r, appendRecords(c, batch...))
			mutex.Lock()
			promised.acknowledgedCount += len(batch)
			mutex.Unlock()
		}
		require.NoError(r, c.Close())
		recovered := mountShard(t, survivor, s.info)
		require.GreaterOrEqual(r, int(recovered.GetState().IntactEnd), promisedAtCrash.acknowledgedCount)
		requireRecords(t, recovered, records[:recovered.GetState().End], recovered.ListBadNeedles()...)
	})
}

// A process can be killed between a rename and the directory's sync. The next one reports the shard as stored.
func TestMountMakesListedShardsDurable(t *testing.T) {
	records := buildCompactedRecords()
	memory := vfs.NewMemory()
	isKilled := false
	_, err := buildShard(t, NewDisk(vfs.WithHook(memory, func(operation vfs.Operation) error {
		if isKilled {
			return syscall.ESRCH
		}
		isKilled = operation.Kind == vfs.OpRename && operation.Path == getFilePath(replicaInfo, DataSuffix+vfs.PartialSuffix)
		return nil
	}), testDirectory, Options{}), replicaInfo, records)
	require.ErrorIs(t, err, syscall.ESRCH)
	mountShard(t, memory, replicaInfo)
	requireRecords(t, mountShard(t, memory.CloneAfterPowerLoss(0, 0), replicaInfo), records)
}
