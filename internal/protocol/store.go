package protocol

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// Calls that a node serves. A read returns its bytes as the reply's payload, and the caller verifies them.
var (
	// Ping is served by every node, whatever its roles.
	Ping = NewNodeMethod[Empty, Empty]("Ping", AllowAll)
	// ReadNeedle reads from any shard on the store, under a lease. errcode.Deleted is evidence of a tombstone.
	ReadNeedle = NewNodeMethod[ReadRequest, ReadResponse]("ReadNeedle", AllowNodes|BulkData)
	// DecodeNeedle asks a parity holder to reconstruct the range from the other fragments, under its lease.
	DecodeNeedle = NewNodeMethod[DecodeRequest, ReadResponse]("DecodeNeedle", AllowLocalNode|BulkData)
	// ReadFromSite asks a gateway to read the range from the holders in its own site only.
	ReadFromSite = NewNodeMethod[SiteReadRequest, ReadResponse]("ReadFromSite", AllowNodes|BulkData)
	// ReadHotNeedle asks a gateway of the same site for a whole needle, which it reads through its cache. The reply is
	// no evidence that the needle is live.
	ReadHotNeedle = NewNodeMethod[SiteReadRequest, ReadResponse]("ReadHotNeedle", AllowLocalNode|BulkData)
	// ReportBadNeedle asks a store to verify a needle that failed a reader's check, and to repair it.
	ReportBadNeedle = NewNodeMethod[cluster.NeedleKey, Empty]("ReportBadNeedle", AllowNodes)
	// FenceShard permanently ends appends to a write replica, and prevents its creation if it does not exist yet.
	FenceShard = NewNodeMethod[FenceRequest, FenceResponse]("FenceCopy", AllowDirectories)
	// RunJob makes the store coordinate a job until it ends or the caller disconnects.
	RunJob = NewNodeMethod[Job, JobResult]("RunJob", AllowLocalDirectory)
	// ScrubDisks verifies every shard on the store at once, and replies when it has finished.
	ScrubDisks = NewNodeMethod[Empty, ScrubResult]("ScrubDisks", AllowLocalDirectory)
)

// IdleDiskLatency is the MaxWait that an idle hard disk accepts, and that one with a queue refuses.
const IdleDiskLatency = 18 * time.Millisecond

// ReadRequest names a byte range of a needle's record, with offset 0 at its header. A Length of zero checks the
// lease and the tombstone without reading the disk.
type ReadRequest struct {
	Needle cluster.NeedleKey `cbor:"Needle"`
	Offset int               `cbor:"Offset"`
	Length int               `cbor:"Length"`
	// MaxWait, unless zero, is the longest acceptable time for the queue and the seek. Beyond it the answer is a BusyError.
	MaxWait time.Duration `cbor:"MaxWait"`
	// RefuseIfHot asks for errcode.Hot instead of the bytes of a hot needle, which the caller can get from another gateway.
	RefuseIfHot bool `cbor:"RefuseIfHot,omitempty" since:"2"`
}

// SiteReadRequest names fields of a needle rather than a byte range, so that the serving gateway can verify them
// and fail over between its holders. The reply is the shortest range of the record that verifies those fields.
type SiteReadRequest struct {
	Needle cluster.NeedleKey `cbor:"Needle"`
	Layout needle.Layout     `cbor:"Layout"`
	// Checksum is the CRC32C of the whole content, if HasChecksum is set.
	Checksum    uint32 `cbor:"Checksum"`
	HasChecksum bool   `cbor:"HasChecksum"`
	// Content is read if WithContent is set. Without either flag, only the lease and the tombstone are checked.
	Content       needle.Span `cbor:"Content"`
	WithContent   bool        `cbor:"WithContent"`
	WithMediaType bool        `cbor:"WithMediaType"`
	// WithHeader adds the needle's header, if that adjoins the other fields or there are none.
	WithHeader bool `cbor:"WithHeader,omitempty"`
	// MaxWait is as in ReadRequest.
	MaxWait time.Duration `cbor:"MaxWait"`
}

// DecodeRequest is a degraded read.
type DecodeRequest struct {
	Read ReadRequest `cbor:"Read"`
	// Layout lets the parity holder verify the range, and decode from other fragments on a mismatch. It is optional.
	Layout *needle.Layout `cbor:"Layout"`
	// Holders lists the stores of the fragments, with an empty address for one that is lost.
	Holders []cluster.Endpoint `cbor:"Holders"`
	// IsImpaired marks the holders to ask last.
	IsImpaired []bool `cbor:"IsImpaired"`
}

// NewDecodeRequest returns a request in which every fragment of stripe is lost.
func NewDecodeRequest(read ReadRequest, layout *needle.Layout, stripe cluster.Stripe) DecodeRequest {
	return DecodeRequest{Read: read, Layout: layout, Holders: make([]cluster.Endpoint, stripe.CountFragments()), IsImpaired: make([]bool, stripe.CountFragments())}
}

// FenceRequest names one write replica.
type FenceRequest struct {
	Volume       cluster.VolumeID     `cbor:"Volume"`
	WriteReplica cluster.WriteReplica `cbor:"Original"`
}

// LengthSource is how far a fenced write replica's needle count can be trusted.
type LengthSource uint8

// The kinds of fence result.
const (
	// DiskAbsent means that the store does not have the write replica's disk.
	DiskAbsent LengthSource = iota
	// PartlyRead means that the file may have further needles, in a part that cannot be read at present.
	PartlyRead
	// Restarted means that the count is that of the file, which may have been rolled back, or zero without a file.
	Restarted
	// Authoritative means that WriteReplica.Process still runs, so the count covers every append that the replica has confirmed.
	Authoritative
)

// FenceResponse is a write replica's fence result. The store acknowledges no needle beyond NeedleCount afterwards.
type FenceResponse struct {
	LengthSource LengthSource     `cbor:"Testimony"`
	NeedleCount  cluster.Sequence `cbor:"NeedleCount"`
	// UnconfirmedCount, if LengthSource is Authoritative, is the number of further records that the store had queued.
	UnconfirmedCount cluster.Sequence `cbor:"UnconfirmedCount,omitempty"`
}

// Job is one attempt to build new shards. The directory commits its targets before it sends the job, and
// removes them if the attempt fails.
type Job struct {
	ID       cluster.JobID        `cbor:"ID"`
	Kind     metadata.JobKind     `cbor:"Kind"`
	Priority metadata.JobPriority `cbor:"Priority"`
	Volume   cluster.VolumeID     `cbor:"Volume"`
	Salt     uint32               `cbor:"Salt"`
	// ExpiresUnix and StoredWriter are those of cluster.Volume.
	ExpiresUnix  uint32            `cbor:"ExpiresUnix,omitempty"`
	StoredWriter cluster.ProcessID `cbor:"StoredWriter,omitempty"`
	// ReadQuorums has cluster.Volume.GetReadQuorum for each site. Zero means 1.
	ReadQuorums [2]int `cbor:"ReadQuorums,omitzero"`
	// NeedleCount is the volume's length, exact or provisional.
	NeedleCount cluster.Sequence `cbor:"NeedleCount"`
	Generation  uint32           `cbor:"Generation"`
	// Tombstones is the set of needles to omit, in the portable Roaring format.
	Tombstones []byte `cbor:"Tombstones"`
	// Sources lists the existing shards in order of preference, those of the other site last. The job
	// takes each live needle from whichever source has it intact.
	Sources []JobSource          `cbor:"Sources"`
	Targets []metadata.JobTarget `cbor:"Targets"`
	// MayOmit makes the job read every needle twice, and build without those that no source supplies. Otherwise
	// such a needle fails it.
	MayOmit bool `cbor:"MayOmit"`
	// Width is that of the stripe that BuildStripe builds. Zero means cluster.NarrowWidth.
	Width int `cbor:"Width,omitempty"`
	// Stripe is the stripe that RebuildFragments restores.
	Stripe cluster.JobID `cbor:"Stripe"`
	// Trash has deleted needles that are not in Tombstones. The job shards those that exist, and misses none.
	Trash metadata.NeedleSet `cbor:"Trash,omitzero"`
}

// GetWidth returns the width of the stripe that BuildStripe builds.
func (j Job) GetWidth() int { return cmp.Or(j.Width, cluster.NarrowWidth) }

// JobSource is an existing shard.
type JobSource struct {
	Endpoint cluster.Endpoint     `cbor:"Endpoint"`
	Report   metadata.ShardReport `cbor:"Report"`
}

// JobResult parallels Job.Targets. Each shard is durable, read back, verified and mounted.
type JobResult struct {
	Shards []metadata.ShardReport `cbor:"Copies"`
	// SuspectedTail has the missing needles that lie beyond every write replica that answered, if those include a read quorum.
	SuspectedTail metadata.NeedleSet `cbor:"SuspectedTail,omitzero"`
}

// JobProgress is a running job as its coordinator reports it.
type JobProgress struct {
	ID         cluster.JobID `cbor:"ID"`
	DoneBytes  int64         `cbor:"DoneBytes"`
	TotalBytes int64         `cbor:"TotalBytes"`
	// PrecedingBytes is zero unless the job waits for a slot. It is then the sum of DoneBytes of the jobs that hold the slots.
	PrecedingBytes int64 `cbor:"PrecedingBytes,omitempty"`
}

// ScrubResult counts the work of one pass over a store's shards.
type ScrubResult struct {
	VerifiedBytes   int64 `cbor:"VerifiedBytes"`
	RepairedNeedles int   `cbor:"RepairedNeedles"`
	DamagedShards   int   `cbor:"DamagedCopies"`
}

// OpenAppendRequest creates a write replica shard.
type OpenAppendRequest struct {
	Volume       cluster.VolumeID     `cbor:"Volume"`
	Salt         uint32               `cbor:"Salt"`
	WriteReplica cluster.WriteReplica `cbor:"Original"`
	// ExpiresUnix and StoredWriter are those of cluster.Volume.
	ExpiresUnix  uint32            `cbor:"ExpiresUnix,omitempty"`
	StoredWriter cluster.ProcessID `cbor:"StoredWriter,omitempty"`
	// NewVolumeBytes is the free space that a successor's replica would need. Zero rules out ErrSealRequested.
	NewVolumeBytes int64 `cbor:"NewVolumeBytes,omitempty"`
}

// MaxNewVolumeBytes bounds the free space that a new write replica needs. A disk that fills up only ends the volume early.
const MaxNewVolumeBytes = 1 << 30

// AppendSink takes the records of one volume in sequence order, from one goroutine.
type AppendSink interface {
	// Append queues whole padded records, which share a sync, and takes over their references. It never blocks:
	// the writer bounds the unacknowledged bytes, and a sink whose queue exceeds MaxAppendBacklog fails.
	// isQueued is false once the sink has stopped.
	Append(records ...buffer.Ref) (isQueued bool)
	// Close permanently ends the appends. It does not block and may be repeated.
	Close()
}

// MaxAppendBacklog bounds the unacknowledged bytes of one volume.
const MaxAppendBacklog = 128 << 20

// ErrSealRequested accompanies a valid count, and does not end the sink. The store asks the writer to continue in a new volume.
var ErrSealRequested = errors.New("store requests the seal of the volume")

// AppendObserver receives the number of needles that a sink has verified and synced, with nil or ErrSealRequested, or its terminal error.
// Calls are serialized, never come from within Append or Close, and must not block for long.
type AppendObserver func(durableCount cluster.Sequence, err error)

// LocalStore is the store in the caller's own process, reached without a socket.
type LocalStore interface {
	// OpenAppend creates a write replica shard, at most once and only in the process that the request names.
	OpenAppend(ctx context.Context, request OpenAppendRequest, observe AppendObserver) (AppendSink, error)
	// ReadNeedle is the ReadNeedle call. It may block on the disk whatever ctx says.
	ReadNeedle(ctx context.Context, request ReadRequest) (buffer.Ref, error)
	// TryReadNeedle is ReadNeedle without blocking. It returns ErrWouldBlock if the range is not in memory,
	// and ErrNotHeld if the store has no shard that covers the needle.
	TryReadNeedle(request ReadRequest) (buffer.Ref, error)
	// ReportBadNeedle is the ReportBadNeedle call. It does not block.
	ReportBadNeedle(needle cluster.NeedleKey)
}

// ReadResponse is what a store knows and a gateway of a large site cannot: its queue, and what is popular.
type ReadResponse struct {
	// RefusedLatency, unless zero, is the predicted latency of a read that was refused for exceeding MaxWait.
	RefusedLatency time.Duration `cbor:"RefusedLatency,omitempty"`
	// IsHot asks the gateway to cache the needle.
	IsHot bool `cbor:"IsHot,omitempty"`
}
