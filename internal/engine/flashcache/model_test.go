package flashcache

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const (
	tablePath, ringPath             = "/keys", "/cache/ring"
	modelVolumeCount, modelKeyCount = 3, 48
	modelCapacity                   = 160 << 10
)

// seededBug breaks one rule of the protocol between the store and the cache.
type seededBug string

const (
	noBug seededBug = ""
	// skipsSync loses the syncs of the key table.
	skipsSync seededBug = "erasure without a sync"
	// skipsSyncOfEvictions syncs only the slots that the erasure itself has cleared.
	skipsSyncOfEvictions seededBug = "eviction that a power loss undoes"
	skipsPause           seededBug = "admission during a purge"
	skipsStoredCheck     seededBug = "admission of a record that was read before its purge"
	ignoresFailure       seededBug = "purge after a failed erasure"
)

// model is a store with one hard disk, whose purges interleave with admissions, faults and restarts.
type model struct {
	bug    seededBug
	random *rand.Rand
	memory *vfs.Memory
	cache  *Cache
	purged map[cluster.NeedleKey]bool
	// failureProbability applies to each operation on a file.
	failureProbability float64
	// finishPurge is nil unless a purge has erased its entry, and has yet to change the shard.
	finishPurge func()
	// duringRingWrite runs once, while an admission writes to flash.
	duringRingWrite func()
	hitCount        int
}

func buildRecord(key cluster.NeedleKey) []byte {
	return needletest.GenerateContent(uint64(key.Volume)<<32|uint64(key.Sequence), 100+int(key.Sequence%5)*5000)
}

func (m *model) drawKey() cluster.NeedleKey {
	index := len(m.purged)/2 + m.random.IntN(1+m.random.IntN(modelKeyCount))
	return cluster.NeedleKey{Volume: cluster.VolumeID(index % modelVolumeCount), Sequence: cluster.Sequence(index)}
}

// unsyncedFile ignores Sync.
type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error { return nil }

func (m *model) startProcess(memory *vfs.Memory) {
	m.memory, m.finishPurge = memory, nil
	m.cache = New(Options{
		TablePath: tablePath, IsStored: func(key cluster.NeedleKey) bool { return !m.purged[key] || m.bug == skipsStoredCheck },
		FS: vfs.WithHook(memory, func(operation vfs.Operation) error {
			if interleaved := m.duringRingWrite; interleaved != nil && operation.Kind == vfs.OpWrite && operation.Path == ringPath {
				m.duringRingWrite = nil
				interleaved()
			}
			if m.random.Float64() < m.failureProbability {
				return syscall.EIO
			}
			return nil
		}),
	})
	_ = m.cache.Load() // the store continues with an empty cache
	m.resizeRing()
}

func (m *model) resizeRing() {
	_ = m.cache.SetLocation(Location{Path: ringPath, CapacityBytes: modelCapacity >> m.random.IntN(2), MaxEntryCount: 8 << m.random.IntN(3)})
}

func (m *model) beginPurge(key cluster.NeedleKey) {
	if m.finishPurge != nil {
		return
	}
	if table := &m.cache.table; m.bug == skipsSync && table.file != nil {
		table.file = unsyncedFile{table.file}
	} else if m.bug == skipsSyncOfEvictions {
		clear(table.unsyncedVolumes)
	}
	resume, err := m.cache.Erase(key.Volume, func(other cluster.NeedleKey) bool { return other == key })
	if m.bug == skipsPause {
		resume()
		resume = func() {}
	}
	m.finishPurge = func() {
		if err == nil || m.bug == ignoresFailure {
			m.purged[key] = true
		}
		resume()
		m.finishPurge = nil
	}
}

func (m *model) readNeedle(key cluster.NeedleKey) error {
	cached, _ := m.cache.Read(key) // the store reads from the shard instead
	defer cached.Release()
	record := buildRecord(key)
	switch {
	case len(cached.Bytes) > 0 && (m.purged[key] || !bytes.Equal(cached.Bytes, record)):
		return fmt.Errorf("read of %s returned %d purged or wrong bytes", key, len(cached.Bytes))
	case len(cached.Bytes) > 0:
		m.hitCount++
	case !m.purged[key]:
		if candidate, isPopular := m.cache.RecordMiss(key, len(record)); isPopular {
			if m.random.IntN(20) == 0 {
				m.duringRingWrite = func() { m.beginPurge(key); m.finishPurge() }
			}
			_, _ = m.cache.Admit(candidate, buffer.Ref{Bytes: record}, m.random.IntN(10) > 0)
			m.duringRingWrite = nil
		}
	}
	return nil
}

// checkDisks fails if the ring exceeds its capacity, or a power loss now could leave the secret of a purged needle.
func (m *model) checkDisks() error {
	if sizeBytes, _ := m.memory.GetSize(ringPath); sizeBytes > modelCapacity || len(m.cache.ring.queue) > m.cache.ring.MaxEntryCount {
		return fmt.Errorf("ring has %d bytes and %d entries", sizeBytes, len(m.cache.ring.queue))
	}
	table := keyTable{fileSystem: m.memory.CloneAfterPowerLoss(m.random.Uint64(), float64(m.random.IntN(3))/2), path: tablePath}
	entries, err := table.loadEntries()
	for _, stored := range entries {
		if m.purged[stored.key] {
			err = errors.Join(err, fmt.Errorf("key table has the secret of purged needle %s", stored.key))
		}
	}
	return err
}

func (m *model) runStep() error {
	switch draw := m.random.IntN(1000); {
	case draw < 30:
		m.beginPurge(m.drawKey())
	case draw < 80 && m.finishPurge != nil:
		m.finishPurge()
		return m.checkDisks()
	case draw >= 998:
		m.startProcess(m.memory.CloneAfterPowerLoss(m.random.Uint64(), m.random.Float64()))
	case draw >= 996: // the crash of a process leaves its writes unsynced
		m.startProcess(m.memory)
	case draw >= 994:
		m.resizeRing()
	case draw >= 988:
		m.failureProbability = []float64{0, 0, 0, 0.02, 0.5}[m.random.IntN(5)]
	case draw >= 984:
		if ring, err := m.memory.Open(ringPath, vfs.ReadWrite); err == nil {
			size, _ := ring.GetSize()
			return errors.Join(ring.WriteAt(m.random.Int64N(size+1)/2, []byte("damage")), ring.Close())
		}
	default:
		return m.readNeedle(m.drawKey())
	}
	return nil
}

func runModel(seed uint64, bug seededBug) (hitCount int, _ error) {
	m := &model{bug: bug, random: rand.New(rand.NewPCG(seed, 0)), purged: map[cluster.NeedleKey]bool{}}
	m.startProcess(vfs.NewMemory())
	for step := range 1500 {
		if err := m.runStep(); err != nil {
			return 0, fmt.Errorf("seed %d, step %d: %w", seed, step, err)
		}
	}
	return m.hitCount, nil
}

func TestNoPurgedOrWrongRecordSurvivesFaultsAndRestarts(t *testing.T) {
	totalHitCount := 0
	for seed := range uint64(60) {
		hitCount, err := runModel(seed, noBug)
		require.NoError(t, err)
		totalHitCount += hitCount
	}
	require.Greater(t, totalHitCount, 3000)
}

func TestModelCatchesSeededBugs(t *testing.T) {
	for _, bug := range []seededBug{skipsSync, skipsSyncOfEvictions, skipsPause, skipsStoredCheck, ignoresFailure} {
		t.Run(string(bug), func(t *testing.T) {
			for seed := range uint64(5000) {
				if _, err := runModel(seed, bug); err != nil {
					require.True(t, strings.Contains(err.Error(), "purged"), err)
					t.Log(err)
					return
				}
			}
			require.Fail(t, "no seed has caught the bug")
		})
	}
}
