package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/engine/iosched"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
)

// confirmParts serves protocol.ConfirmParts.
func (s *Store) confirmParts(ctx context.Context, request protocol.PartList) (protocol.ConfirmPartsResponse, error) {
	response := protocol.ConfirmPartsResponse{Shards: make([]cluster.ShardID, len(request.Parts))}
	for index, part := range request.Parts {
		if s.CheckLease(ctx, part) != nil || s.CheckLease(ctx, part.WithFlag(cluster.UploadFence)) != nil {
			continue
		}
		for _, shard := range s.ListShards(part.Volume) {
			switch info := shard.GetInfo(); {
			case shard.IsDamaged() || shard.Disk.checkWritable() != nil:
			case info.Form == cluster.Replica:
				if shard.hasNeedle(part.Sequence) {
					response.Shards[index] = info.Shard
				}
			case info.MissingCount == 0 && (int(info.Fragment) != info.Stripe.FindFragment(part.Sequence) || shard.hasNeedle(part.Sequence)):
				response.Fragments = append(response.Fragments, protocol.ConfirmingFragment{PartIndex: index, Stripe: info.Stripe.ID, Fragment: info.Fragment, Width: info.Stripe.GetWidth()})
			}
		}
	}
	return response, nil
}

// hasNeedle reports whether the index lists the needle as present and not bad. It does not read the disk.
func (s *Shard) hasNeedle(sequence cluster.Sequence) bool {
	_, err := s.TryReadNeedle(sequence, 0, 0)
	return err == nil
}

// scanPageDuration ends a page of protocol.ScanParts, so that a busy disk shortens pages rather than makes calls time out.
const scanPageDuration = 2 * time.Second

// scanParts serves protocol.ScanParts.
func (s *Store) scanParts(ctx context.Context, request protocol.ScanPartsRequest) (response protocol.ScanPartsResponse, _ error) {
	requested, err := metadata.DecodeBitmap(request.Needles)
	if err != nil {
		return response, errcode.Errorf(errcode.Invalid, "request has an invalid set of needles: %v", err)
	}
	response.AcknowledgedEnd = s.FindAcknowledgedEnd(request.Volume, request.WriteReplicas)
	examined, start := roaring.New(), time.Now()
	for _, shard := range s.ListShards(request.Volume) {
		// The state comes first, so that the list covers every needle before its end.
		state := shard.GetState()
		listed, hasKinds := shard.ListPartsAndManifests()
		for sequence := state.First; sequence < state.End && !requested.IsEmpty() && ctx.Err() == nil; sequence++ {
			if !requested.Contains(uint32(sequence)) || examined.Contains(uint32(sequence)) || !shard.hasNeedle(sequence) {
				continue
			}
			if _, isListed := slices.BinarySearch(listed, sequence); isListed || !hasKinds {
				if !examined.IsEmpty() && time.Since(start) > scanPageDuration || len(response.NamedParts) > protocol.MaxDeleteBatch {
					break
				}
				if err := shard.examineNeedle(ctx, sequence, &response); err != nil {
					if IsDamage(err) {
						s.ReportBadNeedle(cluster.NeedleKey{Volume: request.Volume, Sequence: sequence})
					}
					continue // another holder may have it intact
				}
			}
			examined.Add(uint32(sequence))
		}
	}
	response.Examined = metadata.EncodeBitmap(examined)
	return response, nil
}

// examineNeedle adds the needle to response if it is a part, and its parts if it is a manifest.
func (s *Shard) examineNeedle(ctx context.Context, sequence cluster.Sequence, response *protocol.ScanPartsResponse) error {
	info := s.GetInfo()
	key := cluster.NeedleKey{Volume: info.Volume, Sequence: sequence}
	encoded, err := s.readRecordStart(ctx, sequence, needle.HeaderSize)
	if err != nil {
		return err
	}
	header, err := needle.ParseHeader(encoded, info.Salt)
	switch {
	case err != nil || header.Key != key:
		return cmp.Or(err, needle.ErrCorrupt)
	case header.Kind == needle.KindPart:
		response.Parts = append(response.Parts, sequence)
	case header.Kind == needle.KindManifest:
		record, err := s.readRecordStart(ctx, sequence, header.Layout.GetUnpaddedLength())
		if err != nil {
			return err
		}
		pieces, _, err := header.Layout.VerifyContent(key, needle.Span{Length: header.Layout.ContentLength}, record[needle.HeaderSize:], nil)
		if err != nil {
			return err
		}
		decoded, err := manifest.Decode(bytes.Join(pieces, nil), header.ObjectSize, header.ObjectChecksum)
		for _, part := range decoded.Parts {
			response.NamedParts, response.NamingManifests = append(response.NamedParts, part.Needle), append(response.NamingManifests, sequence)
		}
		return err
	}
	return nil
}

// readRecordStart returns the first length bytes of a record, unverified. It reads them as background work.
func (s *Shard) readRecordStart(ctx context.Context, sequence cluster.Sequence, length int) ([]byte, error) {
	return s.readRecordRange(ctx, sequence, needle.Span{Length: length})
}

func (s *Shard) readRecordRange(ctx context.Context, sequence cluster.Sequence, span needle.Span) (copied []byte, err error) {
	err = s.Disk.Scheduler.Run(ctx, metadata.PriorityRewrite, iosched.ReadAccess, func() error {
		data, err := s.ReadNeedle(sequence, span.Offset, span.Length)
		defer data.Release()
		copied = bytes.Clone(data.Bytes)
		return err
	})
	return copied, err
}
