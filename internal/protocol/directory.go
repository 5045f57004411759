package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/sitetime"
)

// Calls that a directory serves to nodes. Only the leader serves a method marked LeaderOnly; other members
// answer errcode.NotLeader. A directory that has not imported its peer's state answers errcode.Unavailable to every
// call that grants, allocates or proves an absence.
var (
	Heartbeat       = NewDirectoryMethod[HeartbeatRequest, HeartbeatResponse]("Heartbeat", AllowLocalNode|LeaderOnly)
	ReportShards    = NewDirectoryMethod[ReportShardsRequest, Empty]("ReportCopies", AllowLocalNode|LeaderOnly)
	AllocateVolume  = NewDirectoryMethod[AllocateVolumeRequest, AllocateVolumeResponse]("AllocateVolume", AllowLocalNode|LeaderOnly)
	SealVolume      = NewDirectoryMethod[SealVolumeRequest, Empty]("SealVolume", AllowLocalNode|LeaderOnly)
	DeleteNeedles   = NewDirectoryMethod[DeleteNeedlesRequest, DeleteNeedlesResponse]("DeleteNeedles", AllowLocalNode|LeaderOnly)
	FollowRoutes    = NewDirectoryMethod[FollowRoutesRequest, FollowRoutesResponse]("FollowRoutes", AllowLocalNode|LongPoll)
	LookupNeedle    = NewDirectoryMethod[cluster.NeedleKey, LookupNeedleResponse]("LookupNeedle", AllowAll)
	GetKeys         = NewDirectoryMethod[Empty, GetKeysResponse]("GetKeys", AllowAll)
	SampleNodes     = NewDirectoryMethod[SampleNodesRequest, SampleNodesResponse]("SampleNodes", AllowNodes|AllowRemoteDirectory)
	RenewLease      = NewDirectoryMethod[RenewLeaseRequest, RenewLeaseResponse]("RenewLease", AllowNodes)
	AwaitTombstones = NewDirectoryMethod[AwaitTombstonesRequest, AwaitTombstonesResponse]("AwaitTombstones", AllowNodes)
)

// Timing that nodes and directories share.
const (
	HeartbeatInterval = time.Second
	// LeaseDuration counts from when the RenewLease request was first sent.
	LeaseDuration = 40 * time.Second
	// PushInterval is the least time between two pushes to a session, and between the renewals that they cause.
	PushInterval = 250 * time.Millisecond
	// ClockTolerance is how far two wall clocks may differ and still agree.
	ClockTolerance = sitetime.Tolerance
	// MaxLongPoll bounds how long FollowRoutes and AwaitTombstones wait for a change.
	MaxLongPoll = 20 * time.Second
)

// HeartbeatRequest registers a node and reports its condition. Its size is independent of the volume count.
type HeartbeatRequest struct {
	Node  cluster.Node `cbor:"Node"`
	Disks []DiskReport `cbor:"Disks"`
	// Build is the program that the node runs.
	Build cluster.Build `cbor:"Build"`
	// PeerGeneration is the generation of the other site that the sender accepts. It is nil before any substitution.
	PeerGeneration *cluster.SiteGeneration `cbor:"PeerGeneration,omitempty"`
	// Cursor is the latest that the node has from this directory, which must not be behind it. It may come from a disk.
	Cursor metadata.Cursor `cbor:"Cursor"`
	// IsWitness is set if Cursor covers a HeartbeatResponse.Mark, and the process has run without a pause since.
	IsWitness bool `cbor:"IsWitness,omitempty"`
	// Table is that of the last response. IsWitness is cleared if the process has been paused since.
	Table       TableWitness   `cbor:"Table,omitzero"`
	TableRanges RangeWitnesses `cbor:"TableRanges,omitzero"`
	// Peers has this node's observations of other stores since its previous heartbeat.
	Peers   []PeerReport  `cbor:"Peers"`
	Jobs    []JobProgress `cbor:"Jobs"`
	Traffic TrafficReport `cbor:"Traffic"`
	// HotVolumes lists up to MaxHotVolumes of the store's most read replicas. It may be sent only every few
	// seconds; the directory remembers an entry for a minute.
	HotVolumes []VolumeReadRate `cbor:"HotVolumes"`
	// IsBusy is set while requests wait for the CPU for long enough to make the node look slow, and IsOverloaded
	// while they wait for so long that heartbeats may be late too.
	IsBusy       bool `cbor:"IsBusy"`
	IsOverloaded bool `cbor:"IsOverloaded"`
	// WasPaused is set if the process has not run for some 100 ms since the previous heartbeat.
	WasPaused bool `cbor:"WasPaused"`
	// Problem, if set, says why the node should get no new volumes.
	Problem string `cbor:"Problem,omitempty"`
	// RefusedDisks lists the configured disks that the store does not use.
	RefusedDisks []RefusedDisk `cbor:"RefusedDisks,omitempty"`
	// IsCutOff is set while the node's probes of the other site fail.
	IsCutOff bool `cbor:"IsCutOff,omitempty"`
	// IsIsolated is set while the node has reached too few stores of its own site for about 10 s.
	IsIsolated bool `cbor:"IsIsolated,omitempty"`
	// Warnings lack their Node.
	Warnings []Warning `cbor:"Warnings,omitempty"`
	// UnixMilli is the node's wall clock.
	UnixMilli int64 `cbor:"UnixMilli"`
	// Count is the elapsed time as the node has continued it.
	Count sitetime.Count `cbor:"Count,omitzero"`
	// ReplayedRestoreUnix is the last HeartbeatResponse.SkippedRestoreUnix for which the gateway has replayed its logs.
	ReplayedRestoreUnix int64 `cbor:"ReplayedRestoreUnix,omitempty"`
	// DisabledLogEndUnix follows every entry in the logs of a node without a gateway. It is zero without such logs.
	DisabledLogEndUnix int64 `cbor:"DisabledLogEndUnix,omitempty"`
}

// MaxHotVolumes bounds HeartbeatRequest.HotVolumes.
const MaxHotVolumes = 32

// VolumeReadRate is the recent rate at which one store served a volume. A busy volume stays replicated.
type VolumeReadRate struct {
	Volume         cluster.VolumeID `cbor:"Volume"`
	ReadsPerSecond float32          `cbor:"ReadsPerSecond"`
}

// DiskReport is the condition of one mounted disk.
type DiskReport struct {
	Disk          cluster.DiskID `cbor:"Disk"`
	Path          string         `cbor:"Path"`
	IsFlash       bool           `cbor:"IsFlash,omitempty"`
	CapacityBytes int64          `cbor:"CapacityBytes"`
	// FreeBytes excludes the store's reserve and the reservations of running jobs.
	FreeBytes int64 `cbor:"FreeBytes"`
	// Failed is set once the disk takes no more writes because of I/O errors.
	Failed bool `cbor:"Failed"`
	// SyncLatency is the least of the last three write-and-sync times. An idle disk is probed.
	SyncLatency time.Duration `cbor:"SyncLatency"`
	// OldestPending is the age of the oldest unfinished foreground operation.
	OldestPending time.Duration `cbor:"OldestPending"`
	// IsIdle is set while the disk has no foreground work.
	IsIdle bool `cbor:"IsIdle"`
	// ClaimedID is the ID in the disk's identity file, if another disk has it too and Disk is derived from it.
	ClaimedID cluster.DiskID `cbor:"ClaimedID,omitempty"`
	// Problem, if set, says why the disk should get no new volumes.
	Problem string `cbor:"Problem,omitempty"`
	// ReserveBytes is the unused part of the reserve, which a shard may take if it replaces one on the same disk.
	ReserveBytes int64 `cbor:"ReserveBytes"`
	// BuildBytes is the sum of the reservations of running jobs.
	BuildBytes int64 `cbor:"BuildBytes,omitempty"`
	// OpenBytes is the size of the open write replicas, which the directory's records lack.
	OpenBytes int64 `cbor:"OpenBytes,omitempty"`
	// ReadLatencySum is the time that clients' reads have spent in the disk and its queue since it was opened.
	ReadLatencySum time.Duration `cbor:"ReadLatencySum,omitempty"`
	// AppendedBytes counts the uploads that the disk has stored since it was opened.
	AppendedBytes int64 `cbor:"AppendedBytes,omitempty"`
	// ImageReadCounts counts the images that clients have read from the disk, by cluster.VolumeID.GetReadSite. It halves daily.
	ImageReadCounts [2]int64 `cbor:"ImageReadCounts"`
}

// RefusedDisk is a configured directory that a store could not open.
type RefusedDisk struct {
	Path   string `cbor:"Path"`
	Reason string `cbor:"Reason"`
}

// PeerReport summarizes one node's recent calls to a store, which may be in either site.
type PeerReport struct {
	Site cluster.Site `cbor:"Site"`
	Node string       `cbor:"Node"`
	// SlowCount of the CallCount calls failed or were overdue while comparable calls to other stores were not.
	CallCount uint32 `cbor:"CallCount"`
	SlowCount uint32 `cbor:"SlowCount"`
}

// TrafficReport is a gateway's traffic since its previous heartbeat, for status displays.
type TrafficReport struct {
	Interval  time.Duration `cbor:"Interval"`
	Reads     uint32        `cbor:"Reads"`
	Uploads   uint32        `cbor:"Uploads"`
	Deletes   uint32        `cbor:"Deletes"`
	Errors    uint32        `cbor:"Errors"`
	ReadP99   time.Duration `cbor:"ReadP99"`
	UploadP99 time.Duration `cbor:"UploadP99"`
}

// HeartbeatResponse carries the directory's orders.
type HeartbeatResponse struct {
	Site           SiteCondition   `cbor:"Site"`
	ClusterVersion cluster.Version `cbor:"ClusterVersion"`
	// Mark is the directory's position, or zero while its history is unverified.
	Mark        metadata.Cursor `cbor:"Mark"`
	Table       TableWitness    `cbor:"Table,omitzero"`
	TableRanges RangeWitnesses  `cbor:"TableRanges,omitzero"`
	// HasGarbage asks a gateway to call TakeGarbage and TakeDueTimers for the first range, and GarbageRanges for those with these first keys.
	HasGarbage    bool     `cbor:"HasGarbage,omitempty"`
	GarbageRanges [][]byte `cbor:"GarbageRanges,omitempty"`
	// AwaitsDiskConfirmation is set while the site needs the other site or ConfirmDisks to serve.
	AwaitsDiskConfirmation bool `cbor:"AwaitsDiskConfirmation,omitempty"`
	// FullTenants have too many retry records.
	FullTenants []cluster.TenantID `cbor:"FullTenants,omitempty"`
	// IsAtPeak is set while scrubs should wait, because the site's hard disks are at their peak.
	IsAtPeak bool `cbor:"IsAtPeak,omitempty"`
	// InventoryNeeded lists the disks whose inventory from this process is not committed. They get no new shards.
	InventoryNeeded []cluster.DiskID `cbor:"InventoryNeeded"`
	// ClonedDisks lists the disks whose ID another disk has too. They are read, but not changed.
	ClonedDisks []cluster.DiskID `cbor:"ClonedDisks"`
	Time        sitetime.Reading `cbor:"Time,omitzero"`
	// PredecessorUnix is until when an earlier gateway of the node's name may have run, or zero. It is nil before the import.
	PredecessorUnix *int64 `cbor:"PredecessorUnix,omitempty"`
	// PredecessorMark, unless zero, replaces Mark as the position of the directory at which that gateway was gone.
	PredecessorMark metadata.Cursor `cbor:"PredecessorMark,omitzero"`
	// IsRegistrationLogged is set once a gateway of the other site has logged the registration of this gateway process.
	IsRegistrationLogged bool `cbor:"IsRegistrationLogged,omitempty"`
	// SkippedRestoreUnix is set if a restore did not read the node's logs. It is no earlier than that restore.
	SkippedRestoreUnix int64 `cbor:"SkippedRestoreUnix,omitempty"`
	// ReplayStartUnix, unless zero, precedes that restore's backup.
	ReplayStartUnix int64 `cbor:"ReplayStartUnix,omitempty"`
	// RebuiltUnix is when the directory replaced an earlier one, or zero. It is nil before the import.
	RebuiltUnix *int64 `cbor:"RebuiltUnix,omitempty"`
}

// ReportShardsRequest reports shards on one disk: all of them once per mount, and afterwards those that were
// closed to appends or found damaged. The reply means that the consequences are committed.
type ReportShardsRequest struct {
	Node    string            `cbor:"Node"`
	Process cluster.ProcessID `cbor:"Process"`
	Disk    cluster.DiskID    `cbor:"Disk"`
	// Inventory means that Shards is complete, so that every other shard assigned to the disk is lost.
	Inventory bool `cbor:"Inventory"`
	// Unchanged lists the buckets that an inventory omits because they equal the answer of DigestInventory.
	Unchanged metadata.BucketSet     `cbor:"Unchanged"`
	Shards    []metadata.ShardReport `cbor:"Copies"`
}

// AllocateVolumeRequest asks for a new volume on two or three machines of each site.
type AllocateVolumeRequest struct {
	WriterNode    string            `cbor:"WriterNode"`
	WriterProcess cluster.ProcessID `cbor:"WriterProcess"`
	// Spare marks a volume that mostly takes hedged appends. Any other prefers the writer's own store.
	Spare bool `cbor:"Spare"`
	// ForImages marks a volume that takes many small appends.
	ForImages bool `cbor:"ForImages"`
	// RemoteNode, unless empty, is the preferred store in the other site.
	RemoteNode string `cbor:"RemoteNode"`
	// RelayNode, unless empty, is the preferred store for a third write replica in the other site, or else for any on a fast disk.
	RelayNode string `cbor:"RelayNode,omitempty"`
	// Avoid lists node names by site, most important first. Trailing names are ignored if too few others remain.
	Avoid [2][]string `cbor:"Avoid"`
	// FailingCounts leading names of Avoid are stores that are late or have failed for this writer.
	FailingCounts [2]int `cbor:"FailingCounts"`
	// ExpiresUnix and CommitsManifests are those of cluster.Volume.
	ExpiresUnix      uint32 `cbor:"ExpiresUnix,omitempty"`
	CommitsManifests bool   `cbor:"CommitsManifests,omitempty"`
}

// AllocateVolumeResponse is sent once both directories have committed the volume and its key.
type AllocateVolumeResponse struct {
	Volume cluster.Volume `cbor:"Volume"`
	Key    cluster.Key    `cbor:"Key"`
	// Endpoints parallels Volume.ListWriteReplicas.
	Endpoints [2][]cluster.Endpoint `cbor:"Endpoints"`
	// MaxBytes is the size at which the writer closes the volume.
	MaxBytes int64 `cbor:"MaxBytes"`
}

// SealVolumeRequest is the writer's length: it has acknowledged no needle from NeedleCount on, and never will.
// The directory refuses a request without a count, or from another process than the volume's writer.
type SealVolumeRequest struct {
	Volume        cluster.VolumeID  `cbor:"Volume"`
	WriterProcess cluster.ProcessID `cbor:"WriterProcess"`
	NeedleCount   *cluster.Sequence `cbor:"NeedleCount"`
	// AppendedCount also includes the needles that were in flight, which the writer deletes.
	AppendedCount cluster.Sequence `cbor:"AppendedCount,omitempty"`
	// SentCount is AppendedCount even if the writer could not delete those needles. A build of cluster version 5 omits it.
	SentCount *cluster.Sequence `cbor:"SentCount,omitempty"`
}

// MaxDeleteBatch bounds DeleteNeedlesRequest.Needles.
const MaxDeleteBatch = 1 << 17

// DeleteNeedlesRequest commits tombstones as one record. It succeeds once both directories have committed them,
// which takes a round trip over the link even for a repeat. A throttled request gets errcode.Overloaded.
type DeleteNeedlesRequest struct {
	Needles []cluster.NeedleKey `cbor:"Needles"`
	// Requests has the objects among Needles that clients have deleted, for the delete history.
	Requests []metadata.DeleteRequest `cbor:"Requests,omitempty"`
	// Discards has those of Needles that no client has deleted. The directory adds their discard marks.
	Discards []cluster.NeedleKey `cbor:"Discards,omitempty"`
	// IsFromStore marks tombstones that a directory may have lost, together with their history.
	IsFromStore bool `cbor:"IsFromStore,omitempty"`
	// CopyLinks, up to MaxCopyLinkBatch, take the place of Needles, except in a takedown. Before cluster version 3 they get errcode.Invalid.
	CopyLinks []metadata.CopyLink `cbor:"CopyLinks,omitempty"`
	// WriterCounts, up to MaxWriterCounts, make the request conditional on the volumes' records having no greater count.
	WriterCounts []WriterCount `cbor:"WriterCounts,omitempty"`
	// Gateway and Process name the caller if its delete log gets any of Needles. A removed one gets errcode.Conflict.
	Gateway string            `cbor:"Gateway,omitempty"`
	Process cluster.ProcessID `cbor:"Process,omitempty"`
	// IsLowPriority marks batch traffic, which no other delete waits behind.
	IsLowPriority bool `cbor:"IsLowPriority,omitempty"`
}

// DeleteNeedlesResponse paces the caller.
type DeleteNeedlesResponse struct {
	// CallInterval is the least time between the starts of two calls. It is zero unless the leader gets too many.
	CallInterval time.Duration `cbor:"CallInterval,omitempty"`
	// GreaterCounts has the recorded counts that exceed the request's WriterCounts. Nothing is committed unless it is empty.
	GreaterCounts []WriterCount `cbor:"GreaterCounts,omitempty"`
}

// FollowRoutesRequest asks for the changes after Cursor, and waits up to Wait if there are none.
type FollowRoutesRequest struct {
	Cursor metadata.Cursor `cbor:"Cursor"`
	Wait   time.Duration   `cbor:"Wait"`
}

// FollowRoutesResponse is one page with the latest value of each record that changed.
type FollowRoutesResponse struct {
	Cursor metadata.Cursor `cbor:"Cursor"`
	// More is set if further changes are ready.
	More   bool                  `cbor:"More"`
	Keys   []cluster.Key         `cbor:"Keys"`
	Nodes  []metadata.NodeRecord `cbor:"Nodes"`
	Routes []cluster.Route       `cbor:"Routes"`
	// Dropped has volumes that will never need a route again.
	Dropped []metadata.VolumeSet `cbor:"Dropped,omitempty"`
	// RebuiltUnix is when the directory replaced an earlier one, or zero.
	RebuiltUnix int64 `cbor:"RebuiltUnix,omitempty"`
}

// LookupNeedleResponse is read from the member's applied state, so it needs no quorum: a tombstone is final,
// and a route is a hint.
type LookupNeedleResponse struct {
	Deleted bool `cbor:"Deleted"`
	// Route has no disks if the member does not know the volume.
	Route cluster.Route `cbor:"Route"`
	// Nodes are the holders of Route.Disks.
	Nodes []metadata.NodeRecord `cbor:"Nodes"`
}

// GetKeysResponse comes from a linearizable read, so no ID was issued under a key that it lacks.
type GetKeysResponse struct {
	Keys []cluster.Key `cbor:"Keys"`
	// LostKeys are exceptions: stores have shards of their volumes.
	LostKeys []cluster.Incarnation `cbor:"LostKeys,omitempty"`
	// MayLackEarlierKeys is set by a directory that began empty, and may have replaced one whose stores are still stopped.
	MayLackEarlierKeys bool `cbor:"MayLackEarlierKeys,omitempty"`
	// HasSkippedStores is set while a store that a restore skipped may have volumes with a later key.
	HasSkippedStores bool `cbor:"HasSkippedStores,omitempty"`
}

// SampleNodesRequest asks for up to Count random healthy nodes, gateways first, on distinct machines if possible.
type SampleNodesRequest struct {
	Count int `cbor:"Count"`
}

// SampleNodesResponse gives a gateway its peers in the other site.
type SampleNodesResponse struct {
	Nodes []cluster.Node `cbor:"Nodes"`
	// PreferredCount is the number of nodes whose health and role equal the first one's. Older builds leave it zero.
	PreferredCount int `cbor:"PreferredCount,omitempty"`
}

// RenewLeaseRequest advances a store's session with one directory member of either site. A session is the
// member's in-memory set of subscribed volumes. After a failure the store either repeats the request unchanged,
// or starts a new session and subscribes again with its cursors.
type RenewLeaseRequest struct {
	// Session is chosen at random by the store. Step is 0 in the request that creates it and then counts up;
	// an unknown session or an unexpected step gets errcode.Conflict. A repeat of the latest step gets the response
	// of its only execution. Step 0 must not be repeated, because a delayed copy could recreate an ended session.
	Session     uint64             `cbor:"Session"`
	Step        uint64             `cbor:"Step"`
	Subscribe   []Subscription     `cbor:"Subscribe"`
	Unsubscribe []cluster.VolumeID `cbor:"Unsubscribe"`
}

// Subscription names a volume and the tombstones that the store has already applied.
type Subscription struct {
	_      struct{} `cbor:",toarray"`
	Volume cluster.VolumeID
	Cursor metadata.Cursor
}

// RenewLeaseResponse follows a linearizable read that began after the step was first sent.
type RenewLeaseResponse struct {
	Updates []TombstoneUpdate `cbor:"Updates"`
	// Granted means that, with Updates applied, every subscribed volume has all tombstones committed before
	// that read. Otherwise further updates are pending and the store renews again at once.
	Granted bool `cbor:"Granted"`
	// Cursor is a position that every subscribed volume has reached. It is zero without Granted, or if unknown.
	Cursor metadata.Cursor `cbor:"Cursor"`
	// PeerCursor is the same in the other site's directory, so that a move there fetches only what has changed.
	PeerCursor metadata.Cursor `cbor:"PeerCursor"`
}

// TombstoneUpdate adds tombstones to a volume.
type TombstoneUpdate struct {
	_      struct{} `cbor:",toarray"`
	Volume cluster.VolumeID
	Cursor metadata.Cursor
	// Bitmap is a set of sequence numbers in the portable Roaring format.
	Bitmap []byte
}

// AwaitTombstonesRequest waits, for at most MaxLongPoll, until the session has updates to fetch.
type AwaitTombstonesRequest struct {
	Session uint64 `cbor:"Session"`
}

// AwaitTombstonesResponse tells a change from a timeout.
type AwaitTombstonesResponse struct {
	Changed bool `cbor:"Changed"`
	// Updates, if any, are the change, so that it calls for no renewal. They move no cursor, and the session's next
	// step repeats them.
	Updates []TombstoneUpdate `cbor:"Updates,omitempty"`
}

// GetMembers is served by any member that knows a leader.
var GetMembers = NewDirectoryMethod[Empty, MemberAddresses]("GetMembers", AllowAll)

// AnnounceMembers tells a member of the other site the addresses of the sender's directory. That site could otherwise not
// find a directory whose members have all moved while it was dark.
var AnnounceMembers = NewDirectoryMethod[[]string, Empty]("AnnounceMembers", AllowRemoteDirectory)

// MemberAddresses lists the members of both directories.
type MemberAddresses struct {
	// Sites has the committed membership for the sender's own site, and what the sender has discovered for the other.
	Sites [2][]string `cbor:"Sites"`
	// PeerGeneration is the generation of the other site that the sender accepts. It is nil before any substitution.
	PeerGeneration *cluster.SiteGeneration `cbor:"PeerGeneration,omitempty"`
	// ClusterVersion is set only in a node's file, from the commit of version 6.
	ClusterVersion cluster.Version `cbor:"ClusterVersion,omitempty" since:"6"`
}
