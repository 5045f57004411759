package trash

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// searchTimeout replaces storeTimeout for a holder that reads headers.
const searchTimeout = 15 * time.Second

// contentSearch selects deleted needles that have no link to an object, but may be its duplicates or parts.
type contentSearch struct {
	contents   []protocol.ContentKey
	partGroups []uint32
}

// storedCopies is what both sites still have of one volume.
type storedCopies struct {
	volume          cluster.VolumeID
	deleted, stored *roaring.Bitmap
	// garbage also has the marks, and the needles beyond the volume's exact length. purgeable is the part of it that is not trash.
	garbage, purgeable *roaring.Bitmap
	copyLinks          []metadata.CopyLink
	namesAttempts      bool
	// settledCount is the lesser of the two directories'.
	settledCount cluster.Sequence
	// matches, contents and hasDeletedParts are the result of a contentSearch.
	matches         *roaring.Bitmap
	contents        []protocol.ContentKey
	hasDeletedParts bool
	// shards has those that their holders have confirmed.
	shards          []protocol.JobSource
	hasSilentHolder bool
	// blocker describes a file that could not be examined, and so may have any needle.
	blocker string
}

func (r storedCopies) hasMark(mark cluster.NeedleKey) bool {
	return r.garbage.Contains(uint32(mark.Sequence))
}

// findStoredCopies asks every holder. Parity comes last, because only the other shards can tell which needles do not match search.
func (s *Service) findStoredCopies(ctx context.Context, volume cluster.VolumeID, sequences *roaring.Bitmap, search contentSearch) (storedCopies, error) {
	located, err := s.locateDeleted(ctx, volume, roaring.Or(sequences, roaring.AddOffset(sequences, uint32(cluster.RecoveryKey))))
	found := storedCopies{
		volume: volume, deleted: located.Deleted.ToBitmap(), stored: roaring.New(), garbage: located.Garbage.ToBitmap(), purgeable: located.Purgeable.ToBitmap(),
		copyLinks: located.CopyLinks, namesAttempts: located.NamesAttempts, settledCount: located.SettledCount, matches: roaring.New(), blocker: located.Blocker,
	}
	request := protocol.FindStoredNeedlesRequest{
		Volume: volume, Needles: metadata.NewNeedleSet(sequences), Contents: search.contents, PartGroups: search.partGroups, Garbage: located.Garbage,
	}
	parts, wholeObjects := roaring.New(), roaring.New()
	for _, isParity := range []bool{false, true} {
		shards := slices.DeleteFunc(slices.Clone(located.Shards), func(shard protocol.JobSource) bool {
			return (shard.Report.Info.Form == cluster.ParityFragment) != isParity
		})
		for index, stored := range s.askHolders(ctx, shards, request) {
			shard := shards[index]
			if !slices.Contains(stored.Shards, shard.Report.Info.Shard) {
				found.hasSilentHolder = true
				found.blocker = fmt.Sprintf("store %s in site %s did not confirm copy %s: wait for it, or remove its node or disk", shard.Endpoint.Address, shard.Endpoint.Site, shard.Report.Info.Shard)
				continue
			}
			found.shards, found.contents = append(found.shards, shard), append(found.contents, stored.Contents...)
			found.hasDeletedParts = found.hasDeletedParts || stored.HasDeletedParts && stored.DeletedParts.IsZero()
			found.stored.Or(stored.Needles.ToBitmap())
			found.matches.Or(stored.Duplicates.Union(stored.Unidentified).ToBitmap())
			parts.Or(stored.DeletedParts.ToBitmap())
			wholeObjects.Or(stored.DeletedObjects.ToBitmap())
			request.Mismatches = request.Mismatches.Union(stored.Mismatches).Union(stored.Duplicates) // parity would report a match for every content of that length
		}
	}
	if parts.AndNot(wholeObjects); len(search.partGroups) > 0 { // parity knows no needle's kind
		found.matches, found.hasDeletedParts = parts, found.hasDeletedParts || !parts.IsEmpty()
	}
	return found, err
}

// askHolders returns an answer for each of shards, which is empty if its holder is silent.
func (s *Service) askHolders(ctx context.Context, shards []protocol.JobSource, request protocol.FindStoredNeedlesRequest) []protocol.StoredNeedles {
	timeout := storeTimeout
	if len(request.Contents)+len(request.PartGroups) > 0 {
		timeout = searchTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make([]protocol.StoredNeedles, len(shards))
	var calls sync.WaitGroup
	for index, shard := range shards {
		calls.Go(func() {
			answers[index], _ = rpc.Call(ctx, s.Directory.Client, shard.Endpoint, protocol.FindStoredNeedles, request)
		})
	}
	calls.Wait()
	return answers
}
