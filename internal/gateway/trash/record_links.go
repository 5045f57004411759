package trash

import (
	"context"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// recordLinks is the result of linkRecords.
type recordLinks struct {
	// links are committed, and marks has the link marks that they justify.
	links []metadata.CopyLink
	marks []cluster.NeedleKey
	// unread has the needles that a later request may be able to link.
	unread []cluster.NeedleKey
}

// linkRecords commits links from deleted needles to the earlier attempts and the parts that their records name, and their
// retry records. A purged or corrupt record gets no link mark, so that a contentSearch covers it.
func (s *Service) linkRecords(ctx context.Context, ids []objectid.ID, found storedCopies) (result recordLinks) {
	var storedKeys []cluster.NeedleKey
	ids = slices.DeleteFunc(slices.Clone(ids), func(id objectid.ID) bool { return found.hasMark(id.Needle.WithFlag(cluster.LinkMark)) })
	for _, id := range ids {
		if found.stored.Contains(uint32(id.Needle.Sequence)) {
			storedKeys = append(storedKeys, id.Needle)
		} else if len(found.shards) == 0 && found.blocker != "" {
			result.unread = append(result.unread, id.Needle)
		}
	}
	attributesByKey, err := s.readAttributes(ctx, storedKeys, found.shards)
	failure := recordLinks{unread: slices.Concat(result.unread, storedKeys)}
	if err != nil {
		return failure
	}
	var retryLinks []metadata.CopyLink
	for _, id := range ids {
		attributes, isRead := attributesByKey[id.Needle]
		if !isRead {
			continue
		}
		// Only the needle may have this record, if its gateway has crashed.
		if retry := metadata.DecodeRetry(attributes.FindValue(needle.AttributeRetry)); retry != (metadata.Retry{}) && id.Needle.Sequence >= found.settledCount {
			retryLinks = append(retryLinks, retry.NewLink(id.FormatUnsigned(), id.Checksum))
		}
		copies, err := s.listParts(ctx, id)
		if err != nil {
			if !errors.Is(err, needle.ErrCorrupt) && !errors.Is(err, errErased) && errcode.GetCode(err) != errcode.Corrupt {
				result.unread = append(result.unread, id.Needle)
			}
			continue
		}
		for _, attempt := range needle.ParseAttempts(attributes.FindValue(needle.AttributeEarlierAttempts)) {
			duplicate := id
			duplicate.Needle = attempt.Key
			copies, result.marks = append(copies, duplicate), append(result.marks, attempt.Key.WithFlag(cluster.LinkMark))
		}
		for _, copied := range copies {
			result.links = append(result.links, metadata.CopyLink{Object: id.Needle, CopyID: copied.FormatUnsigned()})
		}
		if found.namesAttempts || id.IsManifest { // the duplicate of a manifest has no content
			result.marks = append(result.marks, id.Needle.WithFlag(cluster.LinkMark))
		}
	}
	if links := slices.Concat(result.links, retryLinks); len(links) > 0 && s.Objects.Deletion.CommitLinks(ctx, links) != nil {
		return failure
	}
	return result
}

// listParts returns the parts of a deleted object, or none unless it is large.
func (s *Service) listParts(ctx context.Context, id objectid.ID) (parts []objectid.ID, _ error) {
	if !id.IsManifest {
		return nil, nil
	}
	encoded, _, err := s.readDeleted(ctx, objects.NewProbe(id))
	if err != nil {
		return nil, err
	}
	decoded, err := manifest.Decode(encoded, id.Size, id.Checksum)
	for index := range decoded.Parts {
		parts = append(parts, objects.NewPartID(decoded, index, id.Tenant, id.ExpiresUnix))
	}
	return parts, err
}

// readAttributes returns an entry for each of keys, which are of one volume, whose header and attributes are intact in one of shards.
func (s *Service) readAttributes(ctx context.Context, keys []cluster.NeedleKey, shards []protocol.JobSource) (map[cluster.NeedleKey]needle.Attributes, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	sequences := roaring.New()
	for _, key := range keys {
		sequences.Add(uint32(key.Sequence))
	}
	end := sequences.Maximum() + 1
	request := protocol.ReadHeadersRequest{Tombstones: metadata.EncodeBitmap(roaring.Flip(sequences, 0, uint64(end))), Limit: len(keys), IncludesAttributes: true}
	request.Volume = metadata.VolumeSyncRecord{
		Volume: cluster.Volume{ID: keys[0].Volume, Salt: shards[0].Report.Info.Salt}, Sealed: true, FinalLength: cluster.Sequence(end),
		AcceptedLoss: metadata.NewNeedleSet(sequences), // omits a corrupt header
	}
	for _, shard := range shards {
		request.Holders = append(request.Holders, shard.Endpoint)
	}
	attributesByKey := map[cluster.NeedleKey]needle.Attributes{}
	for hasMore := true; hasMore; {
		callCtx, cancel := context.WithTimeout(ctx, readTimeout)
		response, err := rpc.Call(callCtx, s.Directory.Client, shards[0].Endpoint, protocol.ReadHeaders, request)
		if cancel(); err != nil {
			return nil, err
		}
		for index, attributes := range response.Attributes[:min(len(response.Attributes), len(response.Headers))] {
			if header := response.Headers[index]; len(attributes) == header.Layout.AttributeLength {
				attributesByKey[header.Key] = attributes
			}
		}
		request.Start, hasMore = response.Next, response.More
	}
	return attributesByKey, nil
}
