package metadata

import (
	"cmp"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// DeleteRequest says who has asked for the delete of some objects. Its keys are short, because a directory stores millions.
type DeleteRequest struct {
	TokenName  string `cbor:"t,omitempty" json:"TokenName,omitempty"`
	IsTakedown bool   `cbor:"k,omitempty" json:"IsTakedown,omitempty"`
	// IDs is in the format of objectid.AppendUnsigned.
	IDs []byte `cbor:"i" json:"IDs"`
	// Names and Uploads are only for the feeds, which share the history's positions and archives.
	Names   []NameChange  `cbor:"n,omitempty" json:"Names,omitempty" since:"6"`
	Uploads []UploadRange `cbor:"w,omitempty" json:"Uploads,omitempty" since:"6"`
}

// EstimateByteCount returns about the encoded size of the request's entries. It is zero without any.
func (r DeleteRequest) EstimateByteCount() int {
	const nameOverheadBytes, rangeBytes = 8, 24
	byteCount := len(r.IDs) + rangeBytes*len(r.Uploads)
	for _, change := range r.Names {
		byteCount += nameOverheadBytes + len(change.Name)
	}
	return byteCount
}

// MergeDeleteRequests returns merged with one element for each token and kind. It copies the IDs of added.
func MergeDeleteRequests(merged []DeleteRequest, added ...DeleteRequest) []DeleteRequest {
	for _, request := range added {
		index := slices.IndexFunc(merged, func(other DeleteRequest) bool {
			return other.TokenName == request.TokenName && other.IsTakedown == request.IsTakedown
		})
		if index < 0 {
			index, merged = len(merged), append(merged, DeleteRequest{TokenName: request.TokenName, IsTakedown: request.IsTakedown})
		}
		merged[index].IDs = append(merged[index].IDs, request.IDs...)
		merged[index].Names = append(merged[index].Names, request.Names...)
	}
	return merged
}

// DeleteRecord is an entry of the delete history. The directory of Site has committed it with the tombstones.
type DeleteRecord struct {
	Request DeleteRequest `cbor:"r" json:"Request"`
	Site    cluster.Site  `cbor:"s" json:"Site"`
	// The commit was at LatestUnixMilli, or up to UncertaintyMillis earlier.
	LatestUnixMilli   int64        `cbor:"l" json:"LatestUnixMilli"`
	UncertaintyMillis int64        `cbor:"u,omitempty" json:"UncertaintyMillis,omitempty"`
	Position          FeedPosition `cbor:"p" json:"Position"`
}

// MarkHistoryGap moves the start of the delete history to now if the sender may lack the records of some deletes. That
// holds below cluster version 4, and for the scan of a restore or of a directory that has lost its own state too.
func (b *SyncBatch) MarkHistoryGap(now time.Time) {
	hasTombstones := len(b.SyncRecords.Tombstones) > 0
	isNewCluster := !hasTombstones && len(b.SyncRecords.Volumes) == 0 && cmp.Or(b.Sender.Origin, b.Sender.Incarnation) == b.Sender.Incarnation
	if hasTombstones && b.ClusterVersion < cluster.Version4 || b.Page != nil && !b.Sender.IsImported && !isNewCluster {
		b.SyncRecords.HistoryStartUnixMilli = max(b.SyncRecords.HistoryStartUnixMilli, now.UnixMilli()+1)
		b.FeedLossUnixMilli = nil
	}
}

// GetFeedLossUnixMilli returns the time before which the sender's feed of deletes may lack one, or zero.
func (b *SyncBatch) GetFeedLossUnixMilli() int64 {
	if b.FeedLossUnixMilli == nil {
		return b.SyncRecords.HistoryStartUnixMilli
	}
	return *b.FeedLossUnixMilli
}
