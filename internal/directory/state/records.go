package state

import (
	"cmp"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
)

// Meta is the directory's singleton record.
type Meta struct {
	// ClusterVersion is the committed cluster version. It is zero before the first command.
	ClusterVersion cluster.Version `cbor:"Format"`
	// Incarnation is zero until the first leader has generated the directory's key.
	Incarnation cluster.Incarnation `cbor:"Incarnation"`
	Keys        []cluster.Key       `cbor:"Keys"`
	// LostKeys has the incarnations that a reported shard has named while Keys lacked them.
	LostKeys []cluster.Incarnation `cbor:"LostKeys,omitempty" since:"4"`
	// EarlierKeys says whether further keys may be lost, which no store has reported yet.
	EarlierKeys EarlierKeys `cbor:"EarlierKeys,omitempty" since:"5"`
	// Peer is the other site's current directory. Every other key of that site belongs to a replaced one.
	Peer cluster.Incarnation `cbor:"Peer"`
	// Origin is the incarnation from the bootstrap if a rollback has ended it, and otherwise zero.
	Origin cluster.Incarnation `cbor:"Origin,omitempty" since:"2"`
	// PeerOrigin is the incarnation with which Peer was bootstrapped. Zero means Peer.
	PeerOrigin cluster.Incarnation `cbor:"PeerOrigin,omitempty" since:"2"`
	PeerMarks  metadata.PeerMarks  `cbor:"PeerMarks,omitempty" since:"2"`
	// IsReplaced is set once the directory has learned that its site has a newer one.
	IsReplaced bool `cbor:"IsReplaced,omitempty" since:"2"`
	// EpochStart is the first Version under the current leader, or zero before the first epoch.
	EpochStart uint64 `cbor:"EpochStart,omitempty" since:"2"`
	// Imported is the progress of the full scan of the other site.
	Imported metadata.ScanPosition `cbor:"Imported"`
	// RebuiltUnix is when the directory completed a scan that contained volumes, or zero.
	RebuiltUnix int64 `cbor:"RebuiltUnix"`
	// Version rises with every change that a cursor can follow. KeysVersion and FeedVersion are its values at the
	// last change of the keys and of anything in the route feed.
	Version     uint64 `cbor:"Version"`
	KeysVersion uint64 `cbor:"KeysVersion"`
	FeedVersion uint64 `cbor:"FeedVersion"`
	// TenancyVersion is Version at the last change of a tenant or a credential.
	TenancyVersion uint64 `cbor:"TenancyVersion,omitempty" since:"4"`
	// TakedownVersion is that of the last entry of the takedown log.
	TakedownVersion uint64 `cbor:"TakedownVersion,omitempty" since:"6"`
	// TakedownBackfill is the start of the next BackfillTakedowns, or nil once the log has the takedowns of earlier versions.
	TakedownBackfill *metadata.ScanPosition `cbor:"TakedownBackfill,omitempty" since:"6"`
	// VolumeCounter is the counter of the next volume ID.
	VolumeCounter uint64 `cbor:"VolumeCounter"`
	// CounterEpoch is the EpochStart under which VolumeCounter last skipped IDs.
	CounterEpoch uint64 `cbor:"CounterEpoch,omitempty" since:"3"`
	// AdoptedCount is the number of volumes that have entered the state from a shard instead of an allocation.
	AdoptedCount uint64 `cbor:"AdoptedCount,omitempty" since:"3"`
	// FirstLinkedVolume bounds HasAllVolumeLinks.
	FirstLinkedVolume cluster.VolumeID `cbor:"FirstLinkedVolume,omitempty" since:"4"`
	// The outbox holds the sequence numbers from OutboxStart up to, and excluding, OutboxEnd.
	OutboxStart uint64 `cbor:"OutboxStart"`
	OutboxEnd   uint64 `cbor:"OutboxEnd"`
	// CollectionBlockedUnix is since when every search for abandoned parts has left out some volume, or zero.
	CollectionBlockedUnix int64 `cbor:"CollectionBlockedUnix,omitempty" since:"3"`
	// Time is the elapsed time.
	Time sitetime.Record `cbor:"Time,omitzero" since:"4"`
	// Version4Time is Time at the commit of cluster version 5. See CorrectBackdating.
	Version4Time sitetime.Record `cbor:"Version4Time,omitzero" since:"5"`
	// Version6Unix is the time of the commit of cluster version 6, or zero.
	Version6Unix int64 `cbor:"Version6Unix,omitempty" since:"6"`
	// TableGroup is the name table's group in the members' processes.
	TableGroup protocol.TableGroup `cbor:"TableGroup,omitzero" since:"4"`
	// HasTableRanges is set once the records of ranges have replaced TableGroup.
	HasTableRanges bool `cbor:"HasTableRanges,omitempty" since:"6"`
	// ResyncLimits are those that an operator has set.
	ResyncLimits protocol.ResyncLimits `cbor:"ResyncLimits,omitzero" since:"4"`
	// MaintenanceRevision rises with each change of a drain or of ResyncLimits. ResyncRevision is its value at the last of the latter.
	MaintenanceRevision uint64 `cbor:"MaintenanceRevision,omitempty" since:"5"`
	ResyncRevision      uint64 `cbor:"ResyncRevision,omitempty" since:"5"`
	// BackupUnix is when the last complete backup was saved, or zero.
	BackupUnix int64 `cbor:"BackupUnix,omitempty" since:"4"`
	// Deployments has the generations of each site that was substituted.
	Deployments metadata.Deployments `cbor:"Deployments,omitempty" since:"4"`
	// The usage includes the deletes up to CountedVersion. UncountedBytes is the size of the later ones' IDs.
	CountedVersion uint64 `cbor:"CountedVersion,omitempty" since:"6"`
	UncountedBytes int64  `cbor:"UncountedBytes,omitempty" since:"6"`
	// FoldRevision rises with each command that replaces entries of tombstones.
	FoldRevision uint64 `cbor:"FoldRevision,omitempty" since:"6"`
	// WideCount is the number of Striped volumes whose stripe is wide.
	WideCount int64 `cbor:"WideCount,omitempty" since:"6"`
	// VolumeCounts is indexed by Class.
	VolumeCounts [ClassCount]int64 `cbor:"VolumeCounts"`
}

// IsImported reports whether the directory holds every sync record that either site has acknowledged.
func (m Meta) IsImported() bool { return m.Imported.Complete }

// FindKey returns the key of an incarnation.
func (m Meta) FindKey(incarnation cluster.Incarnation) (cluster.Key, bool) {
	index := slices.IndexFunc(m.Keys, func(key cluster.Key) bool { return key.GetIncarnation() == incarnation })
	if index < 0 {
		return cluster.Key{}, false
	}
	return m.Keys[index], true
}

// HasKey reports whether the key of an incarnation is known.
func (m Meta) HasKey(incarnation cluster.Incarnation) bool {
	_, isKnown := m.FindKey(incarnation)
	return isKnown
}

// GetIdentity returns what the directory tells the other site about itself.
func (m Meta) GetIdentity() metadata.PeerIdentity {
	return metadata.PeerIdentity{
		Incarnation: m.Incarnation, Keys: m.Keys, Origin: cmp.Or(m.Origin, m.Incarnation),
		Version: m.Version, EpochStart: m.EpochStart, IsImported: m.IsImported(),
		Peer: m.Peer, PeerOrigin: cmp.Or(m.PeerOrigin, m.Peer), Marks: m.PeerMarks,
	}
}

// GetPeerCursor returns the latest position that the other site's directory is known to have reached.
func (m Meta) GetPeerCursor() metadata.Cursor {
	return metadata.Cursor{Incarnation: m.Peer, Version: max(m.PeerMarks.Imported, m.PeerMarks.Confirmed)}
}

// Node is a registered node.
type Node struct {
	metadata.NodeRecord
	// PreviousProcess is the process that Node.Process replaced.
	PreviousProcess cluster.ProcessID `cbor:"PreviousProcess"`
	// Draining nodes take no new shards, and their shards are moved away.
	Draining bool `cbor:"Draining"`
	// IsDrainForced lets the drain take the space that uploads need.
	IsDrainForced bool   `cbor:"IsDrainForced,omitempty" since:"4"`
	FeedVersion   uint64 `cbor:"FeedVersion"`
	// DrainRevision is Meta.MaintenanceRevision at the last drain or undrain.
	DrainRevision uint64 `cbor:"DrainRevision,omitempty" since:"5"`
	// ReservedUntilUnix is when the permission to stop the node expires. A restart of the node clears it.
	ReservedUntilUnix int64 `cbor:"ReservedUntilUnix,omitempty" since:"2"`
}

// Weights of an open write replica in Disk.OpenWeight.
const (
	SpareWeight  = 1
	ActiveWeight = 4
)

// Disk is a disk that a node has registered at some time.
type Disk struct {
	ID cluster.DiskID `cbor:"ID"`
	// Node is the current or last owner. Detached is set once that node no longer has the disk.
	Node     string `cbor:"Node"`
	Detached bool   `cbor:"Detached"`
	// Abandoned is set for a detached disk that is not expected back, because it was replaced or its node removed.
	Abandoned bool `cbor:"Abandoned"`
	// InventoryProcess is the store process whose inventory of the disk is committed.
	InventoryProcess cluster.ProcessID `cbor:"InventoryProcess"`
	Health           cluster.Health    `cbor:"Health"`
	// The totals cover the shards in volume records.
	ShardCount  int64 `cbor:"CopyCount"`
	StoredBytes int64 `cbor:"StoredBytes"`
	OpenWeight  int64 `cbor:"OpenWeight"`
	// ClaimedID is the ID in the disk's identity file, if another disk had registered it first. That one lists the
	// attached disks that claim its ID in Claims.
	ClaimedID cluster.DiskID   `cbor:"ClaimedID,omitempty" since:"2"`
	Claims    []cluster.DiskID `cbor:"Claims,omitempty" since:"2"`
	Draining  bool             `cbor:"Draining,omitempty" since:"2"`
	// IsDrainForced lets the drain take the space that uploads need.
	IsDrainForced bool `cbor:"IsDrainForced,omitempty" since:"4"`
	// DrainRevision is Meta.MaintenanceRevision at the last drain or undrain.
	DrainRevision uint64 `cbor:"DrainRevision,omitempty" since:"5"`
	// HashSum is the sum of metadata.HashShard over the recorded shards. It is kept from the first inventory that sets HasHashSum.
	HashSum    uint64 `cbor:"HashSum,omitempty" since:"2"`
	HasHashSum bool   `cbor:"HasHashSum,omitempty" since:"2"`
}

// Volume is what a site knows about a volume and stores of it.
type Volume struct {
	metadata.VolumeSyncRecord
	// Revision rises with each change. Decisions that are made outside the state machine name it.
	Revision   uint64 `cbor:"Revision"`
	SealedUnix int64  `cbor:"SealedUnix,omitempty"`
	// Generation is the highest that any shard has had.
	Generation uint32 `cbor:"Generation,omitempty"`
	// Shards lists the shards that exist as far as the directory knows, including those on nodes that are down.
	Shards []Shard `cbor:"Copies,omitempty"`
	// RecordedTailEnd is the end of the needles beyond the exact length that this site has recorded as unacknowledged.
	RecordedTailEnd cluster.Sequence `cbor:"RecordedTailEnd,omitempty" since:"4"`
	// ReusedUnix is when the last unverified shard entered the record, or zero.
	ReusedUnix int64 `cbor:"ReusedUnix,omitempty" since:"4"`
	// Empty is set once every needle is deleted, so that the volume needs no shards.
	Empty bool `cbor:"Empty,omitempty"`
	Job   *Job `cbor:"Job,omitempty"`
	// GarbageSinceUnix is when a shard was first seen to hold a deleted needle, or zero.
	GarbageSinceUnix int64  `cbor:"GarbageSinceUnix,omitempty"`
	FeedVersion      uint64 `cbor:"FeedVersion"`
	// MissingCount is the number of missing needles that raise an alarm.
	MissingCount uint32 `cbor:"MissingCount,omitempty" since:"2"`
	// ClampedCreatedUnix, unless zero, replaces a time of creation that lay in the future, or is the other site's.
	ClampedCreatedUnix int64 `cbor:"ClampedCreatedUnix,omitempty" since:"2"`
	// SuspectedTail has the missing needles that lay beyond every write replica that answered a job of this site.
	SuspectedTail metadata.NeedleSet `cbor:"SuspectedTail,omitzero" since:"2"`
	// ViolatesRackSpread is set while a shard should move to a rack that has fewer of them.
	ViolatesRackSpread bool `cbor:"ViolatesRackSpread,omitempty" since:"2"`
	// SharesMachine is HasShardsOnOneMachine. It keeps the volume in the pending-work index, where any leader finds it.
	SharesMachine bool `cbor:"SharesMachine,omitempty" since:"5"`
	// RetiredGarbageSinceUnix is GarbageSinceUnix for the retired shards.
	RetiredGarbageSinceUnix int64 `cbor:"RetiredGarbageSinceUnix,omitempty" since:"2"`
	// TrashFreeGeneration is that of the latest rewrite that erased the trash for an administrator. No older shard is kept for its trash.
	TrashFreeGeneration uint32 `cbor:"TrashFreeGeneration,omitempty" since:"3"`
	// IncompleteManifests were found to name a deleted part. Those that are live count as missing needles.
	IncompleteManifests metadata.NeedleSet `cbor:"IncompleteManifests,omitzero" since:"3"`
	// Garbage is the latest measurement since the last compaction, or zero.
	Garbage metadata.GarbageMeasurement `cbor:"Garbage,omitzero" since:"2"`
}

// Shard is a replica or fragment. Its fields are those of metadata.ShardReport.
type Shard struct {
	ID           cluster.ShardID  `cbor:"ID"`
	Disk         cluster.DiskID   `cbor:"Disk"`
	WriteReplica bool             `cbor:"Original,omitempty"`
	Generation   uint32           `cbor:"Generation,omitempty"`
	Fragment     uint8            `cbor:"Fragment,omitempty"`
	Stripe       *cluster.Stripe  `cbor:"Stripe,omitempty"`
	End          cluster.Sequence `cbor:"End,omitempty"`
	SizeBytes    int64            `cbor:"SizeBytes,omitempty"`
	DroppedCount uint32           `cbor:"DroppedCount,omitempty"`
	// Open means that the write replica was not reported closed, so that its length is unknown.
	Open          bool                  `cbor:"Open,omitempty"`
	Damaged       bool                  `cbor:"Damaged,omitempty"`
	Omitted       metadata.NeedleSet    `cbor:"Omitted,omitzero" since:"2"`
	HasUnreadTail bool                  `cbor:"HasUnreadTail,omitempty" since:"2"`
	Purged        metadata.PurgeSummary `cbor:"Purged,omitzero" since:"4"`
	IsUnverified  bool                  `cbor:"IsUnverified,omitempty" since:"4"`
	// HasLostPurge is set once a report lacks a purged needle, as that of an old disk does.
	HasLostPurge bool `cbor:"HasLostPurge,omitempty" since:"4"`
	// EraseMarkCount is that of the shard's latest RecordPurge.
	EraseMarkCount uint32 `cbor:"EraseMarkCount,omitempty" since:"4"`
	// Retired takes a surplus shard out of the route and the redundancy. It is still a source, and may be adopted again.
	Retired bool `cbor:"Retired,omitempty" since:"2"`
}

// Job is the committed intent to build shards.
type Job struct {
	ID          cluster.JobID        `cbor:"ID"`
	Kind        metadata.JobKind     `cbor:"Kind"`
	Generation  uint32               `cbor:"Generation"`
	NeedleCount cluster.Sequence     `cbor:"NeedleCount"`
	Targets     []metadata.JobTarget `cbor:"Targets"`
	// Replaces lists the shards that are retired when the job commits.
	Replaces []cluster.ShardID `cbor:"Replaces"`
	// Compacts is set if no shard that remains holds a needle that was deleted before the job started.
	Compacts    bool  `cbor:"Compacts"`
	StartedUnix int64 `cbor:"StartedUnix"`
	// TrashSinceUnix, unless zero, is the time from which the job keeps deleted needles.
	TrashSinceUnix int64 `cbor:"TrashSinceUnix,omitempty" since:"2"`
	// Width is that of protocol.Job.
	Width int `cbor:"Width,omitempty" since:"6"`
}

// GetWidth returns the width of the stripe that BuildStripe builds.
func (j *Job) GetWidth() int { return cmp.Or(j.Width, cluster.NarrowWidth) }

// FeedEntry has one of its fields set.
type FeedEntry struct {
	Node  *metadata.NodeRecord `cbor:"Node,omitempty"`
	Route *cluster.Route       `cbor:"Route,omitempty"`
	// Dropped has volumes whose routes are withdrawn.
	Dropped *metadata.VolumeSet `cbor:"Dropped,omitempty" since:"2"`
}

// DiskShardKey identifies a shard on a given disk.
type DiskShardKey struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	Shard  cluster.ShardID  `cbor:"Copy"`
}

func newShard(report metadata.ShardReport) Shard {
	info := report.Info
	result := Shard{
		ID: info.Shard, Disk: report.Disk, WriteReplica: info.WriteReplica, Generation: info.Generation,
		DroppedCount: report.DroppedCount, Open: report.Open, Damaged: report.Damaged, Omitted: report.Omitted, HasUnreadTail: report.HasUnreadTail,
		Purged: report.Purged, IsUnverified: report.IsUnverified,
	}
	if !report.Open {
		result.End, result.SizeBytes = report.End, report.SizeBytes
	}
	if info.Form != cluster.Replica {
		result.Fragment, result.Stripe = info.Fragment, &info.Stripe
	}
	return result
}

// GetReport converts one of the volume's shards to its wire form.
func (v *Volume) GetReport(stored Shard) metadata.ShardReport {
	info := cluster.ShardInfo{
		Volume: v.Volume.ID, Shard: stored.ID, Salt: v.Volume.Salt, WriteReplica: stored.WriteReplica, Generation: stored.Generation,
	}
	if stored.Stripe != nil {
		info.Form, info.Fragment, info.Stripe = stored.Stripe.GetForm(stored.Fragment), stored.Fragment, *stored.Stripe
	}
	return metadata.ShardReport{
		Info: info, Disk: stored.Disk, End: stored.End, SizeBytes: stored.SizeBytes,
		DroppedCount: stored.DroppedCount, Open: stored.Open, Damaged: stored.Damaged, Omitted: stored.Omitted, HasUnreadTail: stored.HasUnreadTail,
		Purged: stored.Purged, IsUnverified: stored.IsUnverified,
	}
}

// FindShardByID returns the first shard with the given ID, or nil.
func (v *Volume) FindShardByID(id cluster.ShardID) *Shard {
	for index := range v.Shards {
		if v.Shards[index].ID == id {
			return &v.Shards[index]
		}
	}
	return nil
}
