package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls between the directories of the two sites.
var (
	// PushSyncRecords succeeds once the receiver has committed the request. An empty one probes the link.
	PushSyncRecords = NewDirectoryMethod[metadata.SyncBatch, PushSyncRecordsResponse]("PushFacts", AllowRemoteDirectory|LeaderOnly)
	// PlaceWriteReplicas chooses the receiver's write replicas for a new volume and commits nothing.
	PlaceWriteReplicas = NewDirectoryMethod[PlaceWriteReplicasRequest, PlaceWriteReplicasResponse]("PlaceOriginals", AllowRemoteDirectory|LeaderOnly)
	// DescribeVolume is read from the member's applied state, so its answer may be stale unless IsLinearizable is set.
	DescribeVolume = NewDirectoryMethod[DescribeVolumeRequest, DescribeVolumeResponse]("DescribeVolume", AllowRemoteDirectory)
	// DescribeDirectory is read from the member's applied state, so it needs no quorum. The request names the caller.
	DescribeDirectory = NewDirectoryMethod[cluster.Incarnation, DescribeDirectoryResponse]("DescribeDirectory", AllowRemoteDirectory|PrefersLeader)
	// ForwardPeerReports passes on what the caller's nodes have observed of the receiver's stores.
	ForwardPeerReports = NewDirectoryMethod[ForwardPeerReportsRequest, Empty]("ForwardPeerReports", AllowRemoteDirectory|LeaderOnly)
)

// DescribeDirectoryResponse is what one member knows.
type DescribeDirectoryResponse struct {
	Identity metadata.PeerIdentity `cbor:"Identity"`
	// Confirmed is a position up to which the caller has committed the receiver's tombstones, or will have once its
	// import is complete. It may be zero.
	Confirmed metadata.Cursor `cbor:"Confirmed"`
	// IsLeaderless is set if the member knows no leader, so that nobody may push its outbox.
	IsLeaderless bool `cbor:"IsLeaderless,omitempty"`
	// IsUnverified is set while the member has yet to check its own history.
	IsUnverified bool `cbor:"IsUnverified,omitempty"`
	// HasFoundRollback is set if a rollback has begun the incarnation that the member has yet to verify, and
	// HasCheckedAllNodes if it has checked the mark of each node of its site.
	HasFoundRollback   bool `cbor:"HasFoundRollback,omitempty"`
	HasCheckedAllNodes bool `cbor:"HasCheckedAllNodes,omitempty"`
}

// PushSyncRecordsResponse tells the sender which directory committed the request.
type PushSyncRecordsResponse struct {
	Receiver metadata.PeerIdentity `cbor:"Receiver"`
	// Imported is how far the receiver has imported a full scan of the other site.
	Imported metadata.ScanPosition `cbor:"Imported"`
	// PlacementProblem says why the receiver cannot place write replicas.
	PlacementProblem string `cbor:"PlacementProblem,omitempty"`
	// IsDeleteBacklogFull asks the sender to hold deletes back until the receiver has counted earlier ones.
	IsDeleteBacklogFull bool `cbor:"IsDeleteBacklogFull,omitempty"`
}

// PlaceWriteReplicasRequest is the receiver's part of an AllocateVolumeRequest.
type PlaceWriteReplicasRequest struct {
	// ImageWriter identifies the gateway if this is its primary volume for images.
	ImageWriter string `cbor:"ImageWriter"`
	// PreferredNode may be empty.
	PreferredNode string `cbor:"PreferredNode"`
	// AllowsThirdReplica is set from cluster version 6 on. RelayNode is that of AllocateVolumeRequest.
	AllowsThirdReplica bool   `cbor:"AllowsThirdReplica,omitempty"`
	RelayNode          string `cbor:"RelayNode,omitempty"`

	Spare        bool     `cbor:"Spare"`
	Avoid        []string `cbor:"Avoid"`
	FailingCount int      `cbor:"FailingCount,omitempty"`
}

// PlaceWriteReplicasResponse names two or three disks on distinct machines.
type PlaceWriteReplicasResponse struct {
	WriteReplicas []cluster.WriteReplica `cbor:"Originals"`
	Endpoints     []cluster.Endpoint     `cbor:"Endpoints"`
	// IsFallback is set if a replica may be on a hard disk although the site has a flash tier.
	IsFallback bool `cbor:"IsFallback,omitempty"`
}

// DescribeVolumeRequest names a volume and its write replicas.
type DescribeVolumeRequest struct {
	cluster.Volume
	IsLinearizable bool `cbor:"IsLinearizable,omitempty"`
}

// DescribeVolumeResponse locates a volume's shards in the receiver's site.
type DescribeVolumeResponse struct {
	// Claimants has the nodes that have each write replica's disk. There are several while the disk has clones.
	Claimants [][]cluster.Endpoint `cbor:"Claimants"`
	// IsGivenUp is set for a write replica whose disk is not expected back.
	IsGivenUp []bool      `cbor:"IsGivenUp"`
	Sources   []JobSource `cbor:"Sources"`
	// HasDetachedShard is set if Sources lacks a recorded shard, because no node has its disk.
	HasDetachedShard bool `cbor:"HasDetachedCopy"`
}

// ForwardPeerReportsRequest holds the reports since the previous request, by the name of the reporting node.
type ForwardPeerReportsRequest struct {
	Reports map[string][]PeerReport `cbor:"Reports"`
}
