package metadata

import (
	"github.com/mipic/haystore/internal/cluster"
)

// SyncRecords only grow, so they can be imported in any order and any number of times.
type SyncRecords struct {
	Volumes       []VolumeSyncRecord `cbor:"Volumes,omitempty" json:"Volumes"`
	Tombstones    []TombstoneSet     `cbor:"Tombstones,omitempty" json:"Tombstones"`
	SkippedStores []SkippedStore     `cbor:"SkippedStores,omitempty" json:"SkippedStores,omitempty" since:"3"`
	KnownDisks    []KnownDisk        `cbor:"KnownDisks,omitempty" json:"KnownDisks,omitempty" since:"3"`
	CopyLinks     []CopyLink         `cbor:"CopyLinks,omitempty" json:"CopyLinks,omitempty" since:"3"`
	// DeleteTimes parallels a prefix of Tombstones. See GetDeleteUnix.
	DeleteTimes []int64 `cbor:"DeleteTimes,omitempty" json:"DeleteTimes,omitempty" since:"3"`
	// ErasedVolumes has, in a scan, those of Volumes of which the sender keeps neither a live needle nor trash.
	ErasedVolumes []cluster.VolumeID `cbor:"ErasedVolumes,omitempty" json:"ErasedVolumes,omitempty" since:"3"`
	DeleteRecords []DeleteRecord     `cbor:"DeleteRecords,omitempty" json:"DeleteRecords,omitempty" since:"4"`
	Tenancy       TenancyRecords     `cbor:"Tenancy,omitzero" json:"Tenancy,omitzero" since:"4"`
	// HistoryStartUnixMilli, unless zero, says that earlier deletes may lack their DeleteRecord.
	HistoryStartUnixMilli int64 `cbor:"HistoryStartUnixMilli,omitempty" json:"HistoryStartUnixMilli,omitempty" since:"4"`
	// FeedHeads has, in a scan, the position of each site's last DeleteRecord, which may have been trimmed.
	FeedHeads [2]FeedPosition `cbor:"FeedHeads,omitzero" json:"FeedHeads,omitzero" since:"4"`
	// Usage has, in one page of a scan, the sums that the sender has published.
	Usage *ClusterUsage `cbor:"Usage,omitempty" json:"Usage,omitempty" since:"5"`
	// HistoryArchives has, in a scan or from an abandoned branch, the pointers to the archived DeleteRecords.
	HistoryArchives []HistoryArchive `cbor:"HistoryArchives,omitempty" json:"HistoryArchives,omitempty" since:"6"`
}

// IsEmpty reports whether there is no sync record.
func (r SyncRecords) IsEmpty() bool {
	return len(r.Volumes)+len(r.Tombstones)+len(r.SkippedStores)+len(r.KnownDisks)+len(r.CopyLinks)+len(r.DeleteRecords)+len(r.HistoryArchives) == 0 &&
		r.HistoryStartUnixMilli == 0 && r.Tenancy.IsEmpty() && r.Usage == nil
}

// VolumeSyncRecord says that a volume exists and, if Sealed is set, how many needles it has. Merge combines two.
type VolumeSyncRecord struct {
	Volume      cluster.Volume   `json:"Volume"`
	Spare       bool             `json:"Spare"`
	Sealed      bool             `json:"Sealed"`
	FinalLength cluster.Sequence `json:"FinalLength"`
	// IsExact is set if no needle from FinalLength on was acknowledged. Otherwise the length is provisional.
	IsExact bool `json:"IsExact,omitempty" since:"2"`
	// MinLength is the most needles that the writer has reported as durable. FinalLength covers them until the volume expires.
	MinLength cluster.Sequence `json:"MinLength,omitempty" since:"3"`
	// TracksOutcomes is set if the writer reports SettledCount. Each object below that count was acknowledged, has lost
	// to a hedge, or is linked to its UploadOrigin.GetGroupKey.
	TracksOutcomes bool             `json:"TracksOutcomes,omitempty" since:"4"`
	SettledCount   cluster.Sequence `json:"SettledCount,omitempty" since:"4"`
	// ReportedCount is the part of SettledCount that the writer has reported. A leader skips needles that it cannot read.
	ReportedCount cluster.Sequence `json:"ReportedCount,omitempty" since:"4"`
	// MayHaveTail is set by every seal but that of a writer whose appends have all completed.
	MayHaveTail bool `json:"MayHaveTail,omitempty" since:"4"`
	// SentCount, if HasSentCount is set, is the number of records that the writer had sent when it closed the volume.
	HasSentCount bool             `json:"HasSentCount,omitempty" since:"6"`
	SentCount    cluster.Sequence `json:"SentCount,omitempty" since:"6"`
	// Unanswered has the write replicas that may still raise a provisional length.
	Unanswered WriteReplicaSet `json:"Unanswered,omitempty" since:"2"`
	// Tail says whether a process has vouched for a provisional length.
	Tail TailState `json:"Tail,omitempty" since:"4"`
	// Unacknowledged has the needles that both sites lack, and that lay beyond every write replica that answered.
	Unacknowledged NeedleSet `json:"Unacknowledged,omitzero" since:"2"`
	// AcceptedLoss has the needles that an administrator has given up.
	AcceptedLoss NeedleSet `json:"AcceptedLoss,omitzero" since:"2"`
	// LossEpoch rises when restored needles leave those two sets, so that a second loss raises an alarm.
	LossEpoch uint32 `json:"LossEpoch,omitempty" since:"2"`
	// ExpiryVotes has one bit for each site that has seen Volume.ExpiresUnix pass.
	ExpiryVotes uint8 `json:"ExpiryVotes,omitempty" since:"2"`
	// IsSummary is set once a site has dropped the volume. Its length is then exact, each of its needles is deleted, and
	// Volume has only ID, Salt, WriterProcess and CreatedUnix. Merge never changes it.
	IsSummary bool `json:"IsSummary,omitempty" since:"2"`
}

// TombstoneSet is a set of deleted needles of one volume, in the portable Roaring format.
type TombstoneSet struct {
	_      struct{}         `cbor:",toarray"`
	Volume cluster.VolumeID `json:"Volume"`
	Bitmap []byte           `json:"Bitmap"`
}

// ScanPosition is a position in a full scan, which covers the delete history, the known disks, the copy links, the volumes and then the tombstones.
type ScanPosition struct {
	InTombstones bool             `cbor:"InTombstones"`
	NextVolume   cluster.VolumeID `cbor:"NextVolume"`
	Complete     bool             `cbor:"Complete"`
	// NextKey, unless empty, is the hexadecimal key of the next delete record, known disk or copy link.
	NextKey string `cbor:"NextKey,omitempty" since:"3"`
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

// SyncBatch is imported atomically. A sender that the receiver knows to be replaced gets errcode.Conflict.
type SyncBatch struct {
	Sender      PeerIdentity `cbor:"Sender"`
	SyncRecords SyncRecords  `cbor:"Facts"`
	Page        *ScanPage    `cbor:"Page"`
	// ClusterVersion is the sender's. The receiver commits it first, because the sync records may need it.
	ClusterVersion cluster.Version `cbor:"ClusterVersion,omitempty" since:"2"`
	// IsRepair marks tombstones that the receiver should have already, and that are sent because digests differ.
	IsRepair bool `cbor:"IsRepair,omitempty" since:"2"`
	// FollowsUnconfirmed is set while an earlier push is unconfirmed, so that a missing delete record may still arrive.
	FollowsUnconfirmed bool `cbor:"FollowsUnconfirmed,omitempty" since:"5"`
	// WallUnix is set by the receiver. It dates all but the tombstones, for which the command has the elapsed time.
	WallUnix int64 `cbor:"WallUnix,omitempty" since:"5"`
	// FeedLossUnixMilli is the latest loss in the sender's feed of deletes, which the receiver adopts so that each accepts
	// the other's cursors. If it is nil, SyncRecords.HistoryStartUnixMilli counts as a loss, although a trim also moves it.
	FeedLossUnixMilli *int64 `cbor:"FeedLossUnixMilli,omitempty" since:"5"`
}
