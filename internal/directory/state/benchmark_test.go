package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

// diskMachine is an imported directory of site A on a real disk.
type diskMachine struct {
	b        *testing.B
	database *pebble.DB
	peer     metadata.PeerIdentity
	// writtenBytes is the size of all batches.
	writtenBytes int
}

func newDiskMachine(b *testing.B) *diskMachine {
	database, err := pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: 64 << 20, CacheSize: 512 << 20})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, database.Close()) })
	key, peerKey := cluster.Key{}, cluster.Key{Site: cluster.SiteB}
	m := &diskMachine{b: b, database: database, peer: metadata.PeerIdentity{Incarnation: peerKey.GetIncarnation(), Keys: []cluster.Key{peerKey}}}
	m.applyCommand(state.Initialize{Key: key})
	m.applyCommand(state.ImportSyncRecords{Sender: m.peer, Page: &metadata.ScanPage{Receiver: key.GetIncarnation(), End: metadata.ScanPosition{Complete: true}}})
	return m
}

func (m *diskMachine) applyCommand(command state.Command) {
	entry, err := state.EncodeCommand(command, time.Now())
	require.NoError(m.b, err)
	batch := m.database.NewIndexedBatch()
	defer batch.Close()
	result, _, err := state.ApplyCommand(batch, entry)
	require.NoError(m.b, err)
	require.NoError(m.b, result.Rejection)
	m.writtenBytes += batch.Len()
	require.NoError(m.b, batch.Commit(pebble.NoSync))
}

// BenchmarkDelete deletes random needles of full volumes, in which a quarter of 200,000 needles is deleted already.
func BenchmarkDelete(b *testing.B) {
	const volumeCount, needleCount, batchSize = 1000, 200_000, 100
	m, random := newDiskMachine(b), rand.New(rand.NewPCG(1, 1))
	deleteRandomNeedles := func(count int, drawVolume func() cluster.VolumeID) {
		needles := make([]cluster.NeedleKey, count)
		for index := range needles {
			needles[index] = cluster.NeedleKey{Volume: drawVolume(), Sequence: cluster.Sequence(random.IntN(needleCount))}
		}
		m.applyCommand(state.NewDeleteNeedles(needles))
	}
	for volume := range cluster.VolumeID(volumeCount) {
		deleteRandomNeedles(needleCount/4, func() cluster.VolumeID { return volume })
	}
	m.writtenBytes = 0
	for b.Loop() {
		deleteRandomNeedles(batchSize, func() cluster.VolumeID { return cluster.VolumeID(random.IntN(volumeCount)) })
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*batchSize), "µs/needle")
	b.ReportMetric(float64(m.writtenBytes)/float64(b.N*batchSize), "written-B/needle")
}

// BenchmarkImportVolumes imports batches of 1,000 sealed volumes, each with two shards among 1,500 stores.
func BenchmarkImportVolumes(b *testing.B) {
	const storeCount, batchSize = 1500, 1000
	m, random := newDiskMachine(b), rand.New(rand.NewPCG(1, 1))
	stores := make([]cluster.WriteReplica, storeCount)
	for index := range stores {
		store := cluster.WriteReplica{Node: fmt.Sprint("node-", index), Disk: cluster.DiskID(random.Uint64()), Process: cluster.ProcessID(random.Uint64())}
		m.applyCommand(state.RegisterNode{Node: cluster.Node{Name: store.Node, Process: store.Process, Disks: []cluster.DiskID{store.Disk}}})
		m.applyCommand(state.ReportShards{Process: store.Process, Disk: store.Disk, CompletesInventory: true})
		stores[index] = store
	}
	var counter uint64
	for b.Loop() {
		syncRecords := make([]metadata.VolumeSyncRecord, batchSize)
		for index := range syncRecords {
			counter++
			volume := cluster.Volume{ID: cluster.NewVolumeID(m.peer.Incarnation, counter), Salt: random.Uint32()}
			for slot := range 2 * cluster.ReplicasPerSite {
				writeReplica := stores[random.IntN(storeCount)]
				writeReplica.Shard = cluster.ShardID(random.Uint64())
				volume.WriteReplicas[slot/2][slot%2] = writeReplica
			}
			syncRecords[index] = metadata.VolumeSyncRecord{Volume: volume, Sealed: true, FinalLength: cluster.Sequence(random.IntN(200_000))}
		}
		m.applyCommand(state.ImportSyncRecords{Sender: m.peer, SyncRecords: metadata.SyncRecords{Volumes: syncRecords}})
	}
	require.NoError(b, m.database.Flush())
	diskBytes, err := m.database.EstimateDiskUsage([]byte{0x01}, []byte{0xff})
	require.NoError(b, err)
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(counter), "µs/volume")
	b.ReportMetric(float64(diskBytes)/float64(counter), "disk-B/volume")
}
