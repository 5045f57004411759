package rpc

import (
	"github.com/mipic/haystore/internal/cluster"
)

// Calls between the directories of the two sites.
var (
	// PushFacts succeeds once the receiver has committed the request. An empty one probes the link.
	PushFacts = NewDirectoryMethod[PushFactsRequest, PushFactsResponse]("PushFacts", AllowRemoteDirectory|LeaderOnly)
	// PlaceOriginals chooses the receiver's pair of originals for a new volume and commits nothing.
	PlaceOriginals = NewDirectoryMethod[PlaceOriginalsRequest, PlaceOriginalsResponse]("PlaceOriginals", AllowRemoteDirectory|LeaderOnly)
	// DescribeVolume is read from the member's applied state, so its answer may be stale.
	DescribeVolume = NewDirectoryMethod[cluster.Volume, DescribeVolumeResponse]("DescribeVolume", AllowRemoteDirectory)
	// DescribeDirectory is read from the member's applied state, so it needs no quorum. The request names the caller.
	DescribeDirectory = NewDirectoryMethod[cluster.Incarnation, DescribeDirectoryResponse]("DescribeDirectory", AllowRemoteDirectory|PrefersLeader)
	// ForwardPeerReports passes on what the caller's nodes have observed of the receiver's stores.
	ForwardPeerReports = NewDirectoryMethod[ForwardPeerReportsRequest, Empty]("ForwardPeerReports", AllowRemoteDirectory|LeaderOnly)
)

// Facts only grow, so they can be imported in any order and any number of times.
type Facts struct {
	Volumes    []VolumeFact   `cbor:"Volumes,omitempty" json:"Volumes"`
	Tombstones []TombstoneSet `cbor:"Tombstones,omitempty" json:"Tombstones"`
}

// IsEmpty reports whether there is no fact.
func (f Facts) IsEmpty() bool { return len(f.Volumes)+len(f.Tombstones) == 0 }

// VolumeFact says that a volume exists and, if Sealed is set, how many needles it has. Merge combines two.
type VolumeFact struct {
	Volume      cluster.Volume   `json:"Volume"`
	Spare       bool             `json:"Spare"`
	Sealed      bool             `json:"Sealed"`
	FinalLength cluster.Sequence `json:"FinalLength"`
	// IsExact is set if no needle from FinalLength on was acknowledged. Otherwise the length is provisional.
	IsExact bool `json:"IsExact,omitempty" since:"2"`
	// Unanswered has the write replicas that may still raise a provisional length.
	Unanswered WriteReplicaSet `json:"Unanswered,omitempty" since:"2"`
	// Unacknowledged has the needles that both sites lack, and that lay beyond every write replica that answered.
	Unacknowledged NeedleSet `json:"Unacknowledged,omitzero" since:"2"`
	// AcceptedLoss has the needles that an administrator has given up.
	AcceptedLoss NeedleSet `json:"AcceptedLoss,omitzero" since:"2"`
	// LossEpoch rises when restored needles leave those two sets, so that a second loss raises an alarm.
	LossEpoch uint32 `json:"LossEpoch,omitempty" since:"2"`
	// ExpiryVotes has one bit for each site that has seen Volume.ExpiresUnix pass.
	ExpiryVotes uint8 `json:"ExpiryVotes,omitempty" since:"2"`
}

// TombstoneSet is a set of deleted needles of one volume, in the portable Roaring format.
type TombstoneSet struct {
	_      struct{}         `cbor:",toarray"`
	Volume cluster.VolumeID `json:"Volume"`
	Bitmap []byte           `json:"Bitmap"`
}

// ScanPosition is a position in a full scan, which covers all volumes and then all tombstones.
type ScanPosition struct {
	InTombstones bool             `cbor:"InTombstones"`
	NextVolume   cluster.VolumeID `cbor:"NextVolume"`
	Complete     bool             `cbor:"Complete"`
}

// ScanPage says which part of a full scan a request carries.
type ScanPage struct {
	// Receiver is the directory for which the scan began. Any other ignores the page.
	Receiver cluster.Incarnation `cbor:"Receiver"`
	Start    ScanPosition        `cbor:"Start"`
	End      ScanPosition        `cbor:"End"`
}

// PeerIdentity introduces a directory to the other site.
type PeerIdentity struct {
	Incarnation cluster.Incarnation `cbor:"Incarnation"`
	// Keys are all keys that the directory knows, including its own.
	Keys []cluster.Key `cbor:"Keys"`
	// Origin is the incarnation that the directory was bootstrapped with. Zero means Incarnation.
	Origin cluster.Incarnation `cbor:"Origin,omitempty" since:"2"`
	// Version is the directory's position, and EpochStart the first version under its current leader.
	Version    uint64 `cbor:"Version,omitempty" since:"2"`
	EpochStart uint64 `cbor:"EpochStart,omitempty" since:"2"`
	IsImported bool   `cbor:"IsImported,omitempty" since:"2"`
	// Peer, PeerOrigin and Marks are what the directory remembers of the other site's.
	Peer       cluster.Incarnation `cbor:"Peer,omitempty" since:"2"`
	PeerOrigin cluster.Incarnation `cbor:"PeerOrigin,omitempty" since:"2"`
	Marks      PeerMarks           `cbor:"Marks,omitempty" since:"2"`
}

// DescribeDirectoryResponse is what one member knows.
type DescribeDirectoryResponse struct {
	Identity PeerIdentity `cbor:"Identity"`
	// Confirmed is a position up to which the caller has committed the receiver's tombstones, or will have once its
	// import is complete. It may be zero.
	Confirmed Cursor `cbor:"Confirmed"`
}

// PushFactsRequest is imported atomically. A sender that the receiver knows to be replaced gets CodeConflict.
type PushFactsRequest struct {
	Sender PeerIdentity `cbor:"Sender"`
	Facts  Facts        `cbor:"Facts"`
	Page   *ScanPage    `cbor:"Page"`
	// ClusterVersion is the sender's. The receiver commits it first, because the facts may need it.
	ClusterVersion cluster.Version `cbor:"ClusterVersion,omitempty" since:"2"`
	// IsRepair marks tombstones that the receiver should have already, and that are sent because digests differ.
	IsRepair bool `cbor:"IsRepair,omitempty" since:"2"`
}

// PushFactsResponse tells the sender which directory committed the request.
type PushFactsResponse struct {
	Receiver PeerIdentity `cbor:"Receiver"`
	// Imported is how far the receiver has imported a full scan of the other site.
	Imported ScanPosition `cbor:"Imported"`
}

// PlaceOriginalsRequest is the receiver's part of an AllocateVolumeRequest.
type PlaceOriginalsRequest struct {
	// ImageWriter identifies the gateway if this is its primary volume for images.
	ImageWriter string `cbor:"ImageWriter"`
	// PreferredNode may be empty.
	PreferredNode string `cbor:"PreferredNode"`

	Spare bool     `cbor:"Spare"`
	Avoid []string `cbor:"Avoid"`
}

// PlaceOriginalsResponse names two disks on distinct machines.
type PlaceOriginalsResponse struct {
	Originals [cluster.ReplicasPerSite]cluster.Original `cbor:"Originals"`
	Endpoints [cluster.ReplicasPerSite]cluster.Endpoint `cbor:"Endpoints"`
	// IsFallback is set if a replica may be on a hard disk although the site has a flash tier.
	IsFallback bool `cbor:"IsFallback,omitempty"`
}

// DescribeVolumeResponse locates a volume's copies in the receiver's site.
type DescribeVolumeResponse struct {
	// Claimants has the nodes that have each write replica's disk. There are several while the disk has clones.
	Claimants [cluster.ReplicasPerSite][]cluster.Endpoint `cbor:"Claimants"`
	// IsGivenUp is set for a write replica whose disk is not expected back.
	IsGivenUp [cluster.ReplicasPerSite]bool `cbor:"IsGivenUp"`
	Sources   []JobSource                   `cbor:"Sources"`
	// HasDetachedCopy is set if Sources lacks a recorded copy, because no node has its disk.
	HasDetachedCopy bool `cbor:"HasDetachedCopy"`
}

// ForwardPeerReportsRequest holds the reports since the previous request, by the name of the reporting node.
type ForwardPeerReportsRequest struct {
	Reports map[string][]PeerReport `cbor:"Reports"`
}
