package rpc

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// Calls through which a node of either site administers a directory, after it has checked the admin token.
// Each concerns the called site only. An unknown node, member or volume gets CodeInvalid.
var (
	// GetMemberStatus needs no quorum, so it also explains a directory without a leader.
	GetMemberStatus = NewDirectoryMethod[Empty, MemberStatus]("GetMemberStatus", AllowAll)
	GetSiteStatus   = NewDirectoryMethod[SiteStatusRequest, SiteStatus]("GetSiteStatus", AllowAll|LeaderOnly)
	// StartOperation is idempotent for an ID. An operation lives in the leader's memory: after a change of leader
	// GetOperation answers CodeConflict, and the caller starts it again, which repeats no finished work.
	StartOperation = NewDirectoryMethod[StartOperationRequest, Operation]("StartOperation", AllowNodes|LeaderOnly)
	GetOperation   = NewDirectoryMethod[OperationID, Operation]("GetOperation", AllowNodes|LeaderOnly)
	// DrainNode's progress is NodeStatus.CopyCount, which falls to zero.
	DrainNode = NewDirectoryMethod[DrainNodeRequest, Empty]("DrainNode", AllowNodes|LeaderOnly)
	// RemoveNode answers CodeConflict for a node that holds copies and is not down. A new process may register
	// under the name again.
	RemoveNode   = NewDirectoryMethod[NameRequest, Empty]("RemoveNode", AllowNodes|LeaderOnly)
	CheckRestart = NewDirectoryMethod[NameRequest, CheckRestartResponse]("CheckRestart", AllowNodes|LeaderOnly)
	AuditVolumes = NewDirectoryMethod[PageRequest, AuditVolumesResponse]("AuditVolumes", AllowNodes|LeaderOnly)
	ListVolumes  = NewDirectoryMethod[ListVolumesRequest, ListVolumesResponse]("ListVolumes", AllowAll|LeaderOnly)
	// AddDirectoryMember admits a new name. A member that keeps its name needs no call, even with an empty disk.
	AddDirectoryMember    = NewDirectoryMethod[AddDirectoryMemberRequest, Empty]("AddDirectoryMember", AllowNodes|LeaderOnly)
	RemoveDirectoryMember = NewDirectoryMethod[NameRequest, Empty]("RemoveDirectoryMember", AllowNodes|LeaderOnly)
)

// MemberStatus is one directory member's view of its group.
type MemberStatus struct {
	Site cluster.Site
	Name string
	// Leader is empty if none is known.
	Leader string
	Term   uint64
	// Recovering is set until enough other members have reported to this one after its start.
	Recovering bool
	// Imported is set once the directory has the other site's state. Until then it serves nothing.
	Imported    bool
	Incarnation cluster.Incarnation
	Members     []DirectoryMember
}

// DirectoryMember is one member of a group.
type DirectoryMember struct {
	Name, Address string
	Voter, Live   bool
	AppliedIndex  uint64
}

// SiteStatusRequest selects the detail of a SiteStatus.
type SiteStatusRequest struct {
	// Node, if set, limits SiteStatus.Nodes to that node.
	Node string
	// OmitHealthyDisks shrinks the status of a large site. The totals of each node still cover all its disks.
	OmitHealthyDisks bool
}

// SiteStatus is a site as its leader sees it.
type SiteStatus struct {
	Directory MemberStatus
	Link      LinkStatus
	// UploadProblem is empty if this site can take its part in a new volume, and otherwise says why not.
	UploadProblem string
	// MassFailure is set while so many nodes are failing that their repair is paused.
	MassFailure bool
	Volumes     VolumeCounts
	Jobs        JobSummary
	// Nodes is sorted by name and excludes removed nodes.
	Nodes []NodeStatus
}

// LinkStatus is the state of this site's pushes to the other directory.
type LinkStatus struct {
	Up        bool
	RoundTrip time.Duration
	// Silence is the time since the last confirmation, and UnconfirmedCount the number of records that await one.
	Silence          time.Duration
	UnconfirmedCount uint64
	Problem          string
}

// VolumeCounts counts volumes by stage, and those short of copies by what is left in this site.
type VolumeCounts struct {
	Unsealed, Replicated, Striped, Empty int64
	// Degraded volumes survive one more loss, AtRisk ones do not, and Unreadable ones need the other site.
	Degraded, AtRisk, Unreadable int64
	// Surveying is set while the leader is still reading volumes after a change, so that the last three may lag.
	Surveying bool
}

// JobSummary is the site's background work. The maps are keyed by JobStatus.Purpose.
type JobSummary struct {
	RunningCounts map[string]int
	// BacklogCounts covers the jobs that wait for capacity or for a retry.
	BacklogCounts map[string]int
	// CompletedCount and FailedCount cover this leader's term.
	CompletedCount, FailedCount int64
	// Running lists at most 100 jobs, oldest first.
	Running     []JobStatus
	LastFailure string
}

// JobStatus is a running job.
type JobStatus struct {
	ID     cluster.JobID
	Volume cluster.VolumeID
	// Purpose is "repair", "drain", "convert", "compact" or "rebalance".
	Purpose string
	// Targets has node names. The first coordinates the job.
	Targets               []string
	Age                   time.Duration
	DoneBytes, TotalBytes int64
}

// NodeStatus is one node and its latest heartbeat.
type NodeStatus struct {
	Node cluster.Node
	Verdict
	Draining bool
	// HeartbeatAge counts from the start of the leader's term if the node has not reported since.
	HeartbeatAge time.Duration
	Traffic      TrafficReport
	Usage
	Disks []DiskStatus
}

// Verdict is the detector's judgement of a node or disk.
type Verdict struct {
	Health cluster.Health
	// Evidence explains the latest change of Health, which happened HealthAge ago.
	Evidence  string
	HealthAge time.Duration
	RepairDue bool
}

// Usage is the content of a disk or node. CapacityBytes and FreeBytes are zero until it has reported to the leader.
type Usage struct {
	CopyCount, StoredBytes, CapacityBytes, FreeBytes int64
}

// DiskStatus is a disk of a node, or one that the node has lost while it still held copies.
type DiskStatus struct {
	Disk cluster.DiskID
	Path string
	Verdict
	Usage
	Missing, Inventoried bool
	SyncLatency          time.Duration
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
)

// StartOperationRequest names one volume or, if Volume is nil, all that exist.
type StartOperationRequest struct {
	ID     OperationID
	Kind   OperationKind
	Volume *cluster.VolumeID
}

// Operation is the progress of an operation. It is kept for ten minutes after its end.
type Operation struct {
	ID   OperationID
	Kind OperationKind
	// TotalCount grows until all volumes are enumerated. DoneCount includes those that needed no work.
	TotalCount, DoneCount, SkippedCount, FailedCount int
	Finished                                         bool
	// Problems explains the first few that were skipped or failed.
	Problems []string
	Scrub    ScrubResult
}

// NameRequest names a node or directory member.
type NameRequest struct {
	Name string
}

// DrainNodeRequest starts or stops moving a node's copies away.
type DrainNodeRequest struct {
	Name     string
	Draining bool
}

// CheckRestartResponse says whether the site keeps all reads, uploads and its directory's quorum without the
// named node or member.
type CheckRestartResponse struct {
	Safe bool
	// Reasons explains the first few obstacles.
	Reasons []string
}

// PageRequest asks for volumes from Start on, in the order of their IDs. Limit is at most, and by default, 1,000.
type PageRequest struct {
	Start cluster.VolumeID
	Limit int
}

// PageEnd says where the next page starts, if More is set.
type PageEnd struct {
	Next cluster.VolumeID
	More bool
}

// AuditVolumesResponse lists volumes that are short of copies in this site.
type AuditVolumesResponse struct {
	Volumes []Shortfall
	PageEnd
}

// Shortfall describes a volume with fewer readable copies than it should have.
type Shortfall struct {
	Volume cluster.VolumeID
	// ReadableCount of NominalCount copies are readable, and reading every needle takes RequiredCount.
	ReadableCount, RequiredCount, NominalCount int
	Reason                                     string
	// Repair is "running", "queued", why the last attempt failed, or empty while no repair is due.
	Repair string
}

// ListVolumesRequest asks for a page of volumes from a linearizable read.
type ListVolumesRequest struct {
	PageRequest
	IncludeTombstones bool
}

// ListVolumesResponse may have fewer volumes than the limit even if More is set.
type ListVolumesResponse struct {
	Volumes []VolumeStatus
	PageEnd
}

// VolumeStatus is a volume and its copies in this site.
type VolumeStatus struct {
	VolumeFact
	// Stage is "unsealed", "replicated", "striped" or "empty".
	Stage        string
	Copies       []CopyStatus
	DeletedCount uint64
	// Tombstones is in the portable Roaring format.
	Tombstones []byte
}

// CopyStatus is a copy and its holder, whose fields are empty if no node has the disk.
type CopyStatus struct {
	CopyReport
	Node, Machine string
	Endpoint      cluster.Endpoint
}

// AddDirectoryMemberRequest names a new member and its internal address.
type AddDirectoryMemberRequest struct {
	Name, Address string
}
