package store

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
)

// needleSearch is one call of protocol.FindStoredNeedles. Its bitmaps are those of protocol.StoredNeedles.
type needleSearch struct {
	request protocol.FindStoredNeedlesRequest
	// isFound parallels request.Contents.
	isFound                                              []bool
	knownMismatches                                      *roaring.Bitmap
	parts, objects, duplicates, unidentified, mismatches roaring.Bitmap
}

// findStoredNeedles serves protocol.FindStoredNeedles. A damaged needle counts, since most of its bytes are still there.
func (s *Store) findStoredNeedles(ctx context.Context, request protocol.FindStoredNeedlesRequest) (response protocol.StoredNeedles, _ error) {
	stored, garbage, hasUnreadNeedles := roaring.New(), request.Garbage.ToBitmap(), false
	search := needleSearch{request: request, isFound: make([]bool, len(request.Contents)), knownMismatches: request.Mismatches.ToBitmap()}
	for _, shard := range s.ListShards(request.Volume) {
		pending := s.listPendingDeletedNeedles(shard, request) // before the index, so that a concurrent append is in one of them
		indexes := []*index.Index{shard.GetIndex()}
		largeNeedles, hasKinds := shard.ListPartsAndManifests()
		if shard.GetInfo().Form == cluster.ParityFragment {
			stripeIndexes, err := shard.LoadStripeIndexes()
			if err != nil {
				continue
			}
			indexes, hasKinds = stripeIndexes, false
		}
		if shard.GetState().IsIncomplete || !shard.Disk.isMounted() { // the mount ends with the check of the flash cache
			continue // the caller takes a shard that is not listed to have every needle
		}
		response.Shards = append(response.Shards, shard.GetInfo().Shard)
		if shard.HasTornTail() { // it may have bytes of any later needle
			stored.AddRange(uint64(shard.GetState().End), cluster.MaxNeedleCount)
		}
		stored.Or(pending)
		hasUnreadNeedles = hasUnreadNeedles || shard.HasTornTail() || !pending.IsEmpty()
		purged := shard.ListPurgedNeedles()
		for _, needles := range indexes {
			for sequence, extent := range needles.IterateFrom(0) {
				if extent.Length == 0 || purged.Contains(uint32(sequence)) {
					continue
				}
				if stored.Add(uint32(sequence)); !garbage.Contains(uint32(sequence)) && !s.IsDeleted(cluster.NeedleKey{Volume: request.Volume, Sequence: sequence}) {
					continue
				}
				search.compareContents(ctx, shard, sequence, extent.Length)
				if _, isListed := slices.BinarySearch(largeNeedles, sequence); (isListed || !hasKinds) && shard.mayBePart(ctx, sequence, request.PartGroups) {
					search.parts.Add(uint32(sequence))
				} else {
					search.objects.Add(uint32(sequence))
				}
			}
		}
	}
	for position, content := range request.Contents {
		if hasUnreadNeedles || search.isFound[position] {
			response.Contents = append(response.Contents, content)
		}
	}
	if response.HasDeletedParts = hasUnreadNeedles || !search.parts.IsEmpty(); !hasUnreadNeedles {
		response.DeletedParts = metadata.NewNeedleSet(&search.parts)
	}
	response.DeletedObjects, response.Duplicates = metadata.NewNeedleSet(&search.objects), metadata.NewNeedleSet(&search.duplicates)
	response.Unidentified, response.Mismatches = metadata.NewNeedleSet(&search.unidentified), metadata.NewNeedleSet(&search.mismatches)
	response.Needles = metadata.NewNeedleSet(roaring.And(stored, request.Needles.ToBitmap()))
	return response, context.Cause(ctx)
}

// listPendingDeletedNeedles returns the deleted needles beyond a write replica's index, which it may have written or still write.
// The other write replicas may have confirmed and purged them meanwhile.
func (s *Store) listPendingDeletedNeedles(shard *Shard, request protocol.FindStoredNeedlesRequest) *roaring.Bitmap {
	pending := roaring.New()
	if start := shard.FindUnindexedStart(); start < cluster.MaxNeedleCount {
		pending.AddRange(uint64(start), cluster.MaxNeedleCount)
		pending.And(roaring.Or(s.leases.GetTombstones(request.Volume), roaring.And(request.Garbage.ToBitmap(), request.Needles.ToBitmap())))
	}
	return pending
}

// compareContents reads the header of a deleted needle once, if it has the length of a requested content.
func (n *needleSearch) compareContents(ctx context.Context, shard *Shard, sequence cluster.Sequence, length int64) {
	if n.knownMismatches.Contains(uint32(sequence)) || !slices.ContainsFunc(n.request.Contents, func(content protocol.ContentKey) bool { return content.MatchesLength(length) }) {
		return
	}
	header, isRead := shard.tryReadHeader(ctx, sequence)
	isMatch := false
	for position, content := range n.request.Contents {
		if content.MatchesLength(length) && (!isRead || header.ObjectChecksum == content.Checksum) {
			n.isFound[position], isMatch = true, true
		}
	}
	switch {
	case !isRead:
		n.unidentified.Add(uint32(sequence))
	case isMatch:
		n.duplicates.Add(uint32(sequence))
	default:
		n.mismatches.Add(uint32(sequence))
	}
}

// tryReadHeader fails for every needle of a parity fragment.
func (s *Shard) tryReadHeader(ctx context.Context, sequence cluster.Sequence) (_ needle.Header, isRead bool) {
	if s.GetInfo().Form == cluster.ParityFragment {
		return needle.Header{}, false
	}
	encoded, _ := s.readRecordStart(ctx, sequence, needle.HeaderSize) // an unread header fails to parse
	header, err := needle.ParseHeader(encoded, s.GetInfo().Salt)
	return header, err == nil
}

// mayBePart is false only if the record shows that the needle is a whole object, or a part of none of groups. It reads nothing without groups.
func (s *Shard) mayBePart(ctx context.Context, sequence cluster.Sequence, groups []uint32) bool {
	if len(groups) == 0 {
		return true
	}
	header, isRead := s.tryReadHeader(ctx, sequence)
	span := header.Layout.LocateAttributes()
	if !isRead || header.Kind != needle.KindPart || span.Length == 0 {
		return !isRead || header.Kind == needle.KindPart
	}
	encoded, err := s.readRecordRange(ctx, sequence, span)
	if err != nil {
		return true
	}
	attributes, err := header.Layout.VerifyAttributes(header.Key, encoded)
	group := metadata.DecodeUploadOrigin(attributes.FindValue(needle.AttributeUploadOrigin)).PartGroup
	return err != nil || group == 0 || slices.Contains(groups, group)
}
