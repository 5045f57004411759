package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls through which a node of either site administers a directory, after it has checked the admin token.
// Each concerns the called site only. An unknown node, member or volume gets errcode.Invalid.
var (
	// GetMemberStatus needs no quorum, so it also explains a directory without a leader.
	GetMemberStatus = NewDirectoryMethod[Empty, MemberStatus]("GetMemberStatus", AllowAll)
	GetSiteStatus   = NewDirectoryMethod[SiteStatusRequest, SiteStatus]("GetSiteStatus", AllowAll|LeaderOnly)
	// StartOperation is idempotent for an ID. An operation lives in the leader's memory: after a change of leader
	// GetOperation answers errcode.Conflict, and the caller starts it again, which repeats no finished work.
	StartOperation = NewDirectoryMethod[StartOperationRequest, Operation]("StartOperation", AllowNodes|LeaderOnly)
	GetOperation   = NewDirectoryMethod[OperationID, Operation]("GetOperation", AllowNodes|LeaderOnly)
	// DrainNode's progress is NodeStatus.ShardCount, which falls to zero.
	DrainNode = NewDirectoryMethod[DrainNodeRequest, Empty]("DrainNode", AllowNodes|LeaderOnly)
	// RemoveNode answers errcode.Conflict for a node that runs and holds shards, or that may hold a last shard. A new
	// process may register under the name again.
	RemoveNode   = NewDirectoryMethod[RemoveNodeRequest, Empty]("RemoveNode", AllowNodes|LeaderOnly)
	CheckRestart = NewDirectoryMethod[CheckRestartRequest, CheckRestartResponse]("CheckRestart", AllowNodes|LeaderOnly)
	AuditVolumes = NewDirectoryMethod[PageRequest, AuditVolumesResponse]("AuditVolumes", AllowNodes|LeaderOnly)
	ListVolumes  = NewDirectoryMethod[ListVolumesRequest, ListVolumesResponse]("ListVolumes", AllowAll|LeaderOnly)
	// AddDirectoryMember admits a new name. A member that keeps its name needs no call, even with an empty disk.
	AddDirectoryMember    = NewDirectoryMethod[AddDirectoryMemberRequest, Empty]("AddDirectoryMember", AllowNodes|LeaderOnly)
	RemoveDirectoryMember = NewDirectoryMethod[NameRequest, Empty]("RemoveDirectoryMember", AllowNodes|LeaderOnly)
)

// MemberStatus is one directory member's view of its group.
type MemberStatus struct {
	Site cluster.Site `cbor:"Site"`
	Name string       `cbor:"Name"`
	// Leader is empty if none is known.
	Leader string `cbor:"Leader"`
	Term   uint64 `cbor:"Term"`
	// Recovering is set until enough other members have reported to this one after its start.
	Recovering bool `cbor:"Recovering"`
	// StuckIndex is that of a committed command that this member cannot apply, or zero.
	StuckIndex uint64 `cbor:"StuckIndex"`
	// IsStalled is set while the member's Raft loop is blocked, as on a hung disk.
	IsStalled bool `cbor:"IsStalled,omitempty"`
	// AwaitsDiskConfirmation is set while the member needs the other site or ConfirmDisks to grant leases.
	AwaitsDiskConfirmation bool `cbor:"AwaitsDiskConfirmation,omitempty"`
	// Imported is set once the directory has the other site's state. Until then it serves nothing.
	Imported    bool                `cbor:"Imported"`
	Incarnation cluster.Incarnation `cbor:"Incarnation"`
	Members     []DirectoryMember   `cbor:"Members"`
	// Table describes the name table's member in the same process. It is nil until that has started.
	Table *TableStatus `cbor:"Table,omitempty"`
}

// DirectoryMember is one member of a group.
type DirectoryMember struct {
	Name         string `cbor:"Name"`
	Address      string `cbor:"Address"`
	Voter        bool   `cbor:"Voter"`
	Live         bool   `cbor:"Live"`
	Stuck        bool   `cbor:"Stuck"`
	AppliedIndex uint64 `cbor:"AppliedIndex"`
	// Build is zero if the member has not answered the leader.
	Build cluster.Build `cbor:"Build"`
}

// SiteStatusRequest selects the detail of a SiteStatus.
type SiteStatusRequest struct {
	// Node, if set, limits SiteStatus.Nodes to that node.
	Node string `cbor:"Node"`
	// OmitHealthyDisks shrinks the status of a large site. The totals of each node still cover all its disks.
	OmitHealthyDisks bool `cbor:"OmitHealthyDisks"`
}

// SiteStatus is a site as its leader sees it.
type SiteStatus struct {
	Directory MemberStatus `cbor:"Directory"`
	Link      LinkStatus   `cbor:"Link"`
	Versions  SiteVersions `cbor:"Versions"`
	// UploadProblem is empty if this site can take its part in a new volume, and otherwise says why not.
	UploadProblem string `cbor:"UploadProblem"`
	// MassFailure is set while so many nodes are failing that their repair is paused.
	MassFailure bool         `cbor:"MassFailure"`
	Volumes     VolumeCounts `cbor:"Volumes"`
	Jobs        JobSummary   `cbor:"Jobs"`
	// Nodes is sorted by name and excludes removed nodes.
	Nodes    []NodeStatus `cbor:"Nodes"`
	Warnings []Warning    `cbor:"Warnings"`
	// Operations has the running and recent ones, including drains.
	Operations []Operation `cbor:"Operations"`
	// UnreadableVolumes has the first IDs, in order, of the volumes that Volumes.Unreadable counts.
	UnreadableVolumes []cluster.VolumeID `cbor:"UnreadableVolumes,omitempty"`
	// LeaderAge is the time since the start of the leader's term. A build of cluster version 2 leaves it zero.
	LeaderAge time.Duration `cbor:"LeaderAge,omitempty"`
	// UnregisteredNodes names the nodes that this directory knows only as a store that a restore has skipped, or by an
	// undestroyed disk of an earlier directory.
	UnregisteredNodes []string `cbor:"UnregisteredNodes,omitempty"`
	// RebuiltUnix is when the directory replaced an earlier one, or zero.
	RebuiltUnix int64 `cbor:"RebuiltUnix,omitempty"`
	// Cursor is the directory's position. It is zero in the status of one node, and from a build of cluster version 4.
	Cursor metadata.Cursor `cbor:"Cursor,omitzero"`
	// PeerCursor, unless zero, is a position that the other site's directory has reached.
	PeerCursor metadata.Cursor `cbor:"PeerCursor,omitzero"`
	// UsedShare is stored / (stored + free) bytes of the hard disks in service. It is nil until one has reported.
	UsedShare *float64 `cbor:"UsedShare,omitempty"`
	// Resync is nil unless the site has volumes left to copy from the other one.
	Resync *ResyncStatus `cbor:"Resync,omitempty"`
}

// LinkStatus is the state of this site's pushes to the other directory.
type LinkStatus struct {
	Up        bool          `cbor:"Up"`
	RoundTrip time.Duration `cbor:"RoundTrip"`
	// Silence is the time since the last confirmation, and UnconfirmedCount the number of records that await one.
	Silence          time.Duration `cbor:"Silence"`
	UnconfirmedCount uint64        `cbor:"UnconfirmedCount"`
	Problem          string        `cbor:"Problem"`
}

// VolumeCounts counts volumes by stage, and those short of shards by what is left in this site.
type VolumeCounts struct {
	Unsealed   int64 `cbor:"Unsealed"`
	Replicated int64 `cbor:"Replicated"`
	Striped    int64 `cbor:"Striped"`
	Empty      int64 `cbor:"Empty"`
	// Wide is the part of Striped that has wide stripes.
	Wide int64 `cbor:"Wide,omitempty"`
	// Degraded volumes survive one more loss, AtRisk ones do not, and Unreadable ones need the other site.
	Degraded   int64 `cbor:"Degraded"`
	AtRisk     int64 `cbor:"AtRisk"`
	Unreadable int64 `cbor:"Unreadable"`
	// IsCounting is set if no fresh audit has confirmed the counts of problems, which are then lower bounds.
	IsCounting bool `cbor:"Surveying"`
	// Incomplete volumes have missing needles. Unconfirmed ones may be longer than any shard that has answered.
	Incomplete  int64 `cbor:"Incomplete"`
	Unconfirmed int64 `cbor:"Unconfirmed"`
	// RackViolations counts the volumes whose shards could be spread over more racks.
	RackViolations int64 `cbor:"RackViolations"`
}

// JobSummary is the site's background work. The maps are keyed by JobStatus.Purpose.
type JobSummary struct {
	RunningCounts map[string]int `cbor:"RunningCounts"`
	// BacklogCounts covers the jobs that wait for capacity or for a retry.
	BacklogCounts map[string]int `cbor:"BacklogCounts"`
	// NoSpaceCounts is the part of BacklogCounts that waits for disk space.
	NoSpaceCounts map[string]int `cbor:"NoSpaceCounts,omitempty"`
	// IsYielding is set while the jobs without a near deadline wait for the end of a peak.
	IsYielding bool `cbor:"IsYielding,omitempty"`
	// CompletedCount and FailedCount cover this leader's term.
	CompletedCount int64 `cbor:"CompletedCount"`
	FailedCount    int64 `cbor:"FailedCount"`
	// Running lists at most 100 jobs, oldest first.
	Running     []JobStatus `cbor:"Running"`
	LastFailure string      `cbor:"LastFailure"`
}

// JobStatus is a running job.
type JobStatus struct {
	ID     cluster.JobID    `cbor:"ID"`
	Volume cluster.VolumeID `cbor:"Volume"`
	// Purpose is a planner.Purpose.
	Purpose string `cbor:"Purpose"`
	// Targets has node names. The first coordinates the job.
	Targets    []string      `cbor:"Targets"`
	Age        time.Duration `cbor:"Age"`
	DoneBytes  int64         `cbor:"DoneBytes"`
	TotalBytes int64         `cbor:"TotalBytes"`
}

// NodeStatus is one node and its latest heartbeat.
type NodeStatus struct {
	// Build is zero if the node has not reported to this leader.
	Build cluster.Build `cbor:"Build"`

	Node cluster.Node `cbor:"Node"`
	HealthStatus
	Draining bool `cbor:"Draining"`
	// HeartbeatAge counts from the start of the leader's term if the node has not reported since.
	HeartbeatAge time.Duration `cbor:"HeartbeatAge"`
	Traffic      TrafficReport `cbor:"Traffic"`
	Usage
	Disks []DiskStatus `cbor:"Disks"`
	// Reserved is set while the node is reserved for a restart.
	Reserved bool `cbor:"Reserved"`
	// HasRegistersToTransfer is set while other nodes have yet to take over the registers of a draining node.
	HasRegistersToTransfer bool `cbor:"HasRegistersToTransfer,omitempty"`
	// IsCutOff is set while the node's probes of the other site keep failing.
	IsCutOff bool `cbor:"IsCutOff,omitempty"`
}

// HealthStatus is the detector's judgement of a node or disk.
type HealthStatus struct {
	Health cluster.Health `cbor:"Health"`
	// Evidence explains the latest change of Health, which happened HealthAge ago.
	Evidence  string        `cbor:"Evidence"`
	HealthAge time.Duration `cbor:"HealthAge"`
	RepairDue bool          `cbor:"RepairDue"`
	// RepairDelay is the time until RepairDue, or zero if none is counting down.
	RepairDelay time.Duration `cbor:"RepairDelay,omitempty"`
}

// Usage is the content of a disk or node. CapacityBytes and FreeBytes are zero until it has reported to the leader.
type Usage struct {
	ShardCount    int64 `cbor:"CopyCount"`
	StoredBytes   int64 `cbor:"StoredBytes"`
	CapacityBytes int64 `cbor:"CapacityBytes"`
	FreeBytes     int64 `cbor:"FreeBytes"`
}

// DiskStatus is a disk of a node, or one that the node has lost while it still held shards.
type DiskStatus struct {
	Disk cluster.DiskID `cbor:"Disk"`
	Path string         `cbor:"Path"`
	HealthStatus
	Usage
	Missing     bool          `cbor:"Missing"`
	IsFlash     bool          `cbor:"IsFlash,omitempty"`
	Inventoried bool          `cbor:"Inventoried"`
	SyncLatency time.Duration `cbor:"SyncLatency"`
	Draining    bool          `cbor:"Draining"`
}

// OperationID is chosen at random by the caller.
type OperationID uint64

// OperationKind is what an operation does.
type OperationKind string

// The operations ignore the thresholds of age, size, read rate and garbage. Convert and compact skip unsealed
// volumes, and convert skips all in a site of fewer than seven machines.
const (
	OperationSeal    OperationKind = "seal"
	OperationConvert OperationKind = "convert"
	OperationCompact OperationKind = "compact"
	// OperationScrub verifies whole stores: all of them, or those that hold the volume. It counts stores.
	OperationScrub OperationKind = "scrub"
	// OperationAcceptLoss gives up missing needles, and those that only a silent write replica may have.
	OperationAcceptLoss OperationKind = "accept-loss"
	// OperationConfirmTails is an operator's statement that the write replicas did not all come from old disks. It gives nothing up.
	OperationConfirmTails OperationKind = "confirm-tails"
	// OperationDrain occurs only in a SiteStatus. It counts shards.
	OperationDrain OperationKind = "drain"
)

// StartOperationRequest names one volume or, if Volume is nil, all that exist.
type StartOperationRequest struct {
	ID     OperationID       `cbor:"ID"`
	Kind   OperationKind     `cbor:"Kind"`
	Volume *cluster.VolumeID `cbor:"Volume"`
	// IsForced is that of the CollectionPass that precedes a compaction of all volumes.
	IsForced bool `cbor:"IsForced,omitempty"`
	// KeepsTrash applies to a compaction. A leader of cluster version 5 ignores it.
	KeepsTrash bool `cbor:"KeepsTrash,omitempty"`
}

// Operation is the progress of an operation. It is kept for ten minutes after its end, or for a day if it failed.
type Operation struct {
	ID   OperationID   `cbor:"ID"`
	Kind OperationKind `cbor:"Kind"`
	// TotalCount grows until all volumes are enumerated. DoneCount includes those that needed no work.
	TotalCount   int  `cbor:"TotalCount"`
	DoneCount    int  `cbor:"DoneCount"`
	SkippedCount int  `cbor:"SkippedCount"`
	FailedCount  int  `cbor:"FailedCount"`
	Finished     bool `cbor:"Finished"`
	// Problems explains the first few that were skipped or failed.
	Problems []string    `cbor:"Problems"`
	Scrub    ScrubResult `cbor:"Scrub"`
	// Subject names the volume, node or disk, and is empty for all volumes. Age counts from the start.
	Subject   string        `cbor:"Subject"`
	Age       time.Duration `cbor:"Age"`
	Cancelled bool          `cbor:"Cancelled"`
}

// NameRequest names a node or directory member.
type NameRequest struct {
	Name string `cbor:"Name"`
}

// DrainNodeRequest starts or stops moving a node's shards away.
type DrainNodeRequest struct {
	Name     string `cbor:"Name"`
	Draining bool   `cbor:"Draining"`
	// Force allows a drain that leaves the site too few machines.
	Force bool `cbor:"Force"`
	// Rack, if set, selects its nodes instead of Name.
	Rack string `cbor:"Rack"`
	// BaseRevision, unless nil, is a result of GetMaintenanceRevision. The request replaces no later setting.
	BaseRevision *uint64 `cbor:"BaseRevision,omitempty"`
}

// CheckRestartResponse says whether the site keeps all reads, uploads and its directory's quorum without the
// named node or member.
type CheckRestartResponse struct {
	Safe bool `cbor:"Safe"`
	// Reasons explains the first few blockers.
	Reasons []string `cbor:"Reasons"`
	// RequiresSequentialRestart is set if no wait lets the rack's nodes stop together.
	RequiresSequentialRestart bool `cbor:"RequiresSequentialRestart,omitempty"`
}

// PageRequest asks for volumes from Start on, in the order of their IDs. Limit is at most, and by default, 1,000.
type PageRequest struct {
	Start cluster.VolumeID `cbor:"Start"`
	Limit int              `cbor:"Limit"`
}

// PageEnd says where the next page starts, if More is set.
type PageEnd struct {
	Next cluster.VolumeID `cbor:"Next"`
	More bool             `cbor:"More"`
}

// AuditVolumesResponse lists volumes that are short of shards in this site.
type AuditVolumesResponse struct {
	Volumes []UnderReplicatedVolume `cbor:"Volumes"`
	// UnverifiedTails has the first of the UnverifiedTailCount volumes whose length no process has vouched for. Both
	// are set only if the audit has no Volumes.
	UnverifiedTails     []cluster.VolumeID `cbor:"UnverifiedTails,omitempty"`
	UnverifiedTailCount int                `cbor:"UnverifiedTailCount,omitempty"`
	PageEnd
}

// UnderReplicatedVolume describes a volume with fewer readable shards than it should have.
type UnderReplicatedVolume struct {
	Volume cluster.VolumeID `cbor:"Volume"`
	// ReadableCount of NominalCount shards are readable, and reading every needle takes RequiredCount.
	ReadableCount int    `cbor:"ReadableCount"`
	RequiredCount int    `cbor:"RequiredCount"`
	NominalCount  int    `cbor:"NominalCount"`
	Reason        string `cbor:"Reason"`
	// Repair is "running", "queued", why the last attempt failed, or empty while no repair is due.
	Repair string `cbor:"Repair"`
	// MissingCount counts the needles that may have been acknowledged, and for which no job found a source.
	MissingCount int `cbor:"MissingCount"`
	// IsUnconfirmed is set while a write replica that has not answered may hold needles beyond the volume's length.
	IsUnconfirmed bool `cbor:"IsUnconfirmed"`
	// ViolatesRackSpread is set if the shards could be spread over more racks.
	ViolatesRackSpread bool `cbor:"ViolatesRackSpread"`
}

// ListVolumesRequest asks for a page of volumes from a linearizable read.
type ListVolumesRequest struct {
	PageRequest
	IncludeTombstones bool `cbor:"IncludeTombstones"`
	// OmitDropped omits the volumes of which only a summary and tombstones are left. A backup needs those.
	OmitDropped bool `cbor:"OmitDropped,omitempty"`
	// WrittenDuring, if set, omits the empty volumes and those that were not open during that period.
	WrittenDuring *Period `cbor:"WrittenDuring,omitempty"`
}

// Period includes both of its ends.
type Period struct {
	StartUnix int64 `cbor:"StartUnix"`
	EndUnix   int64 `cbor:"EndUnix"`
}

// ListVolumesResponse may have fewer volumes than the limit even if More is set.
type ListVolumesResponse struct {
	Volumes []VolumeStatus `cbor:"Volumes"`
	PageEnd
	// HasTenants is set once "admin tenant" or "admin key" has changed anything.
	HasTenants bool `cbor:"HasTenants,omitempty"`
	// DiskCount counts the disks of the site's nodes. It is set only with WrittenDuring.
	DiskCount int `cbor:"DiskCount,omitempty"`
}

// VolumeStatus is a volume and its shards in this site.
type VolumeStatus struct {
	metadata.VolumeSyncRecord
	// Stage is "unsealed", "replicated", "striped" or "empty".
	Stage        string        `cbor:"Stage"`
	Shards       []ShardStatus `cbor:"Copies"`
	DeletedCount uint64        `cbor:"DeletedCount"`
	// Tombstones is in the portable Roaring format.
	Tombstones []byte `cbor:"Tombstones"`
}

// ShardStatus is a shard and its holder, whose fields are empty if no node has the disk.
type ShardStatus struct {
	metadata.ShardReport
	Node     string           `cbor:"Node"`
	Machine  string           `cbor:"Machine"`
	Endpoint cluster.Endpoint `cbor:"Endpoint"`
	// Retired is set for a surplus shard that awaits its removal.
	Retired bool `cbor:"Retired"`
}

// AddDirectoryMemberRequest names a new member and its internal address.
type AddDirectoryMemberRequest struct {
	Name    string `cbor:"Name"`
	Address string `cbor:"Address"`
}

// RemoveNodeRequest names a node. Force gives up any last shards on it.
type RemoveNodeRequest struct {
	Name  string `cbor:"Name"`
	Force bool   `cbor:"Force"`
}

// Warning is a condition that needs an operator, but does not keep its node or disk from being used.
type Warning struct {
	Node string `cbor:"Node"`
	// Path is empty unless the warning concerns one disk.
	Path string `cbor:"Path"`
	Text string `cbor:"Text"`
}
