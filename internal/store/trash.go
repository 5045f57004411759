package store

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/index"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// readDeletedNeedle serves protocol.ReadDeletedNeedle.
func (s *Store) readDeletedNeedle(ctx context.Context, request protocol.ReadRequest) (data buffer.Ref, isHot bool, err error) {
	held := s.catalog.findVolume(request.Needle.Volume)
	if held == nil {
		return data, false, errcode.ErrNotHeld
	}
	data, err = s.ReadForReply(ctx, request.Needle.Volume, request.Length, request.MaxWait, func() (buffer.Ref, error) {
		return held.readShards(request, func(c *Shard, request protocol.ReadRequest) (buffer.Ref, error) { return c.readFromDisk(ctx, request) })
	})
	return data, false, err
}

// findStoredNeedles serves protocol.FindStoredNeedles. A damaged needle counts, since most of its bytes are still there.
func (s *Store) findStoredNeedles(ctx context.Context, request protocol.FindStoredNeedlesRequest) (response protocol.StoredNeedles, _ error) {
	stored, garbage := roaring.New(), request.Garbage.ToBitmap()
	parts, objects, duplicates, hasTornTail := roaring.New(), roaring.New(), roaring.New(), false
	isGarbage := func(sequence cluster.Sequence) bool {
		return garbage.Contains(uint32(sequence)) || s.IsDeleted(cluster.NeedleKey{Volume: request.Volume, Sequence: sequence})
	}
	for _, shard := range s.ListShards(request.Volume) {
		indexes := []*index.Index{shard.GetIndex()}
		largeNeedles, hasKinds := shard.ListPartsAndManifests()
		if shard.GetInfo().Form == cluster.ParityFragment {
			stripeIndexes, err := shard.LoadStripeIndexes()
			if err != nil {
				continue
			}
			indexes, hasKinds = stripeIndexes[:], false
		}
		if shard.GetState().IsIncomplete {
			continue // the caller takes a shard that is not listed to have every needle
		}
		response.Shards = append(response.Shards, shard.GetInfo().Shard)
		response.Contents = append(response.Contents, shard.findDeletedContents(ctx, request.Contents, isGarbage, duplicates)...)
		if shard.HasTornTail() { // it may have bytes of any later needle
			stored.AddRange(uint64(shard.GetState().End), cluster.MaxNeedleCount)
			response.Contents, hasTornTail = append(response.Contents, request.Contents...), true
		}
		purged := shard.ListPurgedNeedles()
		for _, needles := range indexes {
			for sequence, extent := range needles.IterateFrom(0) {
				if extent.Length == 0 || purged.Contains(uint32(sequence)) {
					continue
				}
				stored.Add(uint32(sequence))
				switch _, isListed := slices.BinarySearch(largeNeedles, sequence); {
				case !isGarbage(sequence):
				case isListed || !hasKinds:
					parts.Add(uint32(sequence))
				default:
					objects.Add(uint32(sequence))
				}
			}
		}
	}
	if response.HasDeletedParts = hasTornTail || !parts.IsEmpty(); !hasTornTail {
		response.DeletedParts = metadata.NewNeedleSet(parts)
	}
	response.DeletedObjects, response.Duplicates = metadata.NewNeedleSet(objects), metadata.NewNeedleSet(duplicates)
	response.Needles = metadata.NewNeedleSet(roaring.And(stored, request.Needles.ToBitmap()))
	return response, nil
}

// findDeletedContents reads the header of each deleted needle that has the length of one of contents. It adds
// those that match to duplicates.
func (s *Shard) findDeletedContents(ctx context.Context, contents []protocol.ContentKey, isGarbage func(cluster.Sequence) bool, duplicates *roaring.Bitmap) (found []protocol.ContentKey) {
	info, purged := s.GetInfo(), s.ListPurgedNeedles()
	for sequence, extent := range s.GetIndex().IterateFrom(0) {
		if !isGarbage(sequence) || purged.Contains(uint32(sequence)) {
			continue
		}
		for _, content := range contents {
			if !content.MatchesLength(extent.Length) {
				continue
			}
			encoded, _ := s.readRecordStart(ctx, sequence, needle.HeaderSize) // an unread header fails to parse
			if header, err := needle.ParseHeader(encoded, info.Salt); err != nil || header.ObjectChecksum == content.Checksum {
				if found = append(found, content); err == nil {
					duplicates.Add(uint32(sequence))
				}
			}
		}
	}
	return found
}
