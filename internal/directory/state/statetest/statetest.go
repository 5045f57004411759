// Package statetest runs the directory's state machine without Raft, for tests.
package statetest

import (
	"math"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// T is the part of testing.TB that rapid.T also has.
type T interface {
	require.TestingT
	Helper()
	Cleanup(func())
}

// Machine is the state of one directory in memory. View always sees the latest command.
type Machine struct {
	state.View
	// Now is the time of the next commands.
	Now time.Time
	// Observe, if set, gets the changes of each command.
	Observe func(state.Changes)
	// KeepsBacklog leaves state.CountDeletes and state.FoldTombstones to the test. Otherwise a delete is counted at once,
	// and its folds precede the next command.
	KeepsBacklog bool

	t        T
	database *pebble.DB
	version  cluster.Version
	foldable []cluster.VolumeID
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// NewMachine returns a directory whose key is derived from seed, and which has imported nothing.
func NewMachine(t T, site cluster.Site, seed byte) *Machine {
	return NewMachineAt(t, site, seed, cluster.NewestVersion)
}

// NewMachineAt is NewMachine under a cluster version, which lasts until a command raises it.
func NewMachineAt(t T, site cluster.Site, seed byte, version cluster.Version) *Machine {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	m := &Machine{View: state.View{Reader: database}, Now: time.Unix(1_800_000_000, 0), t: t, database: database, version: version}
	m.MustApply(state.Initialize{Key: cluster.Key{Site: site, Secret: [32]byte{seed}}})
	return m
}

// NewPair returns the directories of both sites, which have imported each other.
func NewPair(t T) (siteA, siteB *Machine) {
	siteA, siteB = NewMachine(t, cluster.SiteA, 1), NewMachine(t, cluster.SiteB, 2)
	siteA.SendScan(siteB, 1<<20)
	siteB.SendScan(siteA, 1<<20)
	return siteA, siteB
}

// Apply executes a command, which may be rejected.
func (m *Machine) Apply(command state.Command) state.Result {
	m.t.Helper()
	if foldable := m.foldable; len(foldable) > 0 {
		m.foldable = nil
		m.foldTombstones(foldable)
	}
	entry, err := state.EncodeCommandAt(m.version, command, m.Now)
	require.NoError(m.t, err)
	batch := m.database.NewIndexedBatch()
	defer batch.Close()
	result, changes, err := state.ApplyCommand(batch, entry)
	require.NoError(m.t, err)
	require.True(m.t, result.Rejection == nil || batch.Empty(), "a rejected command wrote to the state")
	require.NoError(m.t, batch.Commit(pebble.NoSync))
	m.version = changes.Meta.ClusterVersion
	if m.Observe != nil {
		m.Observe(changes)
	}
	if !m.KeepsBacklog && len(changes.Tombstones) > 0 && m.version >= cluster.Version6 {
		m.CountDeletes()
		m.foldable = changes.FoldableVolumes
	}
	return result
}

// CountDeletes empties the backlog, as a leader does.
func (m *Machine) CountDeletes() {
	commands, err := m.PlanDeleteCounts(math.MaxInt, 2)
	require.NoError(m.t, err)
	for _, command := range commands {
		m.MustApply(command)
	}
}

func (m *Machine) foldTombstones(volumes []cluster.VolumeID) {
	command, _, err := m.PlanFolds(volumes, m.Now.Unix(), math.MaxInt)
	require.NoError(m.t, err)
	if len(command.Folds) > 0 {
		m.MustApply(command)
	}
}

// MustApply executes a command that has to be accepted.
func (m *Machine) MustApply(command state.Command) state.Result {
	m.t.Helper()
	result := m.Apply(command)
	require.NoError(m.t, result.Rejection)
	return result
}

// MustGetMeta returns the Meta.
func (m *Machine) MustGetMeta() state.Meta {
	meta, err := m.GetMeta()
	require.NoError(m.t, err)
	return meta
}

// MustGetVolume returns a volume that has to exist.
func (m *Machine) MustGetVolume(id cluster.VolumeID) *state.Volume {
	volume, err := m.GetVolume(id)
	require.NoError(m.t, err)
	require.NotNil(m.t, volume)
	return volume
}

// AddStore registers a node with one disk, on a machine of its own, and commits an empty inventory.
func (m *Machine) AddStore(name string, process cluster.ProcessID, disk cluster.DiskID) {
	m.MustApply(state.RegisterNode{Node: cluster.Node{Name: name, Process: process, Machine: name, Disks: []cluster.DiskID{disk}}})
	m.MustApply(state.ReportShards{Process: process, Disk: disk, CompletesInventory: true})
}

func (m *Machine) mustExportFeedLoss() *int64 {
	lossUnixMilli, err := m.ExportFeedLoss()
	require.NoError(m.t, err)
	return lossUnixMilli
}

// SendScanPage sends the next page of a full scan, and reports whether the receiver has imported everything.
func (m *Machine) SendScanPage(receiver *Machine, maxBytes int) bool {
	meta := receiver.MustGetMeta()
	page := metadata.ScanPage{Receiver: meta.Incarnation, Start: meta.Imported}
	syncRecords, end, err := m.ReadScanPage(page.Start, maxBytes)
	require.NoError(m.t, err)
	page.End = end
	receiver.MustApply(state.ImportSyncRecords{Sender: m.MustGetMeta().GetIdentity(), SyncRecords: syncRecords, Page: &page, FeedLossUnixMilli: m.mustExportFeedLoss()})
	return receiver.MustGetMeta().IsImported()
}

// SendScan sends all remaining pages.
func (m *Machine) SendScan(receiver *Machine, maxBytes int) {
	m.MustApply(state.ImportSyncRecords{Sender: receiver.MustGetMeta().GetIdentity()})
	for isImported := false; !isImported; {
		isImported = m.SendScanPage(receiver, maxBytes)
	}
}

// SendOutbox sends and trims the whole outbox.
func (m *Machine) SendOutbox(receiver *Machine) {
	meta := m.MustGetMeta()
	syncRecords, end, err := m.ReadOutbox(meta.OutboxStart, 1<<30)
	require.NoError(m.t, err)
	receiver.MustApply(state.ImportSyncRecords{Sender: meta.GetIdentity(), SyncRecords: syncRecords, FeedLossUnixMilli: m.mustExportFeedLoss()})
	m.MustApply(state.TrimOutbox{Peer: receiver.MustGetMeta().Incarnation, End: end})
}

const needleBytes = 1 << 20

// MeasureGarbage answers protocol.MeasureGarbage for a shard whose needles are of equal size.
func MeasureGarbage(shard metadata.ShardReport, garbage *roaring.Bitmap) metadata.GarbageMeasurement {
	start, droppedCount := cluster.Sequence(0), int64(shard.DroppedCount)
	if shard.Info.Form == cluster.DataFragment {
		start = shard.Info.Stripe.Bounds[shard.Info.Fragment]
	}
	garbageCount := int64(garbage.CardinalityInRange(uint64(start), uint64(shard.End))) - droppedCount
	return metadata.GarbageMeasurement{
		GarbageCount: garbageCount, GarbageBytes: garbageCount * needleBytes,
		TotalBytes: (int64(shard.End-start) - droppedCount) * needleBytes, MaxRecordBytes: needleBytes,
	}
}

// NewJobOutput returns the shards that a job builds. countDropped counts the tombstones in a range.
func NewJobOutput(job protocol.Job, countDropped func(start, end cluster.Sequence) uint32) (shards []metadata.ShardReport) {
	stripe := cluster.Stripe{ID: job.ID}
	for index := range job.GetWidth() + 1 {
		stripe.Bounds[index] = job.NeedleCount * cluster.Sequence(index) / cluster.Sequence(job.GetWidth())
	}
	if job.Kind == metadata.RebuildFragments {
		stripe = job.Sources[0].Report.Info.Stripe
	}
	for _, target := range job.Targets {
		info := cluster.ShardInfo{Volume: job.Volume, Shard: target.Shard, Salt: job.Salt, Generation: job.Generation}
		start, end := cluster.Sequence(0), job.NeedleCount
		sizeBytes := int64(uint32(end)-countDropped(start, end)) * needleBytes
		if job.Kind != metadata.BuildReplicas {
			info.Form, info.Fragment, info.Stripe = cluster.ParityFragment, target.Fragment, stripe
			sizeBytes /= int64(stripe.GetWidth())
			if int(target.Fragment) < stripe.GetWidth() {
				info.Form, start, end = cluster.DataFragment, stripe.Bounds[target.Fragment], stripe.Bounds[target.Fragment+1]
			}
		}
		report := metadata.ShardReport{Info: info, Disk: target.Disk, End: end, SizeBytes: sizeBytes}
		if job.Kind != metadata.RebuildFragments {
			report.DroppedCount = countDropped(start, end)
		}
		shards = append(shards, report)
	}
	return shards
}
