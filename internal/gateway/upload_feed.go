package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/headers"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	uploadFeedTimeout   = 25 * time.Second
	maxConcurrentRanges = 32
)

// UploadFeedPage has a Cursor that is valid in both sites.
type UploadFeedPage struct {
	Uploads []FeedUpload        `json:"uploads"`
	Names   []protocol.FeedName `json:"names"`
	Cursor  string              `json:"cursor"`
	HasMore bool                `json:"has_more"`
}

// FeedUpload is an object that was stored under an ID.
type FeedUpload struct {
	ID           string `json:"id"`
	Size         int64  `json:"size"`
	UploadedUnix int64  `json:"uploaded_at"`
}

// ReadUploadFeed returns the uploads after cursor of the objects that grant may access. The directory has only their
// ranges of needles, whose headers have the IDs.
func (s *Service) ReadUploadFeed(ctx context.Context, grant auth.Grant, cursor string) (none UploadFeedPage, _ error) {
	if s.Objects.GetClusterVersion() < cluster.Version6 {
		return none, errcode.Errorf(errcode.UpgradePending, "the feed of uploads needs cluster version %d", cluster.Version6)
	}
	request := newFeedRequest(grant, cursor)
	request.SelectsUploads = true
	page, err := s.readFeed(ctx, request)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, uploadFeedTimeout)
	defer cancel()
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentRanges)
	reader, uploads := &headers.Reader{PeerDirectory: s.PeerDirectory}, make([][]FeedUpload, len(page.Uploads))
	for index, needles := range page.Uploads {
		reads.Go(func() (err error) {
			if uploads[index], err = s.listRangeUploads(ctx, reader, needles, request.Tenant); err != nil { // its code is not that of the feed
				return errcode.Errorf(errcode.Unavailable, "read the uploads in volume %s: %v", needles.Volume, err)
			}
			return nil
		})
	}
	err = reads.Wait()
	return UploadFeedPage{Uploads: append([]FeedUpload{}, slices.Concat(uploads...)...), Names: page.Names, Cursor: page.Cursor, HasMore: page.HasMore}, err
}

// listRangeUploads omits deleted and expired objects, those of S3 keys, parts, chunks and markers.
func (s *Service) listRangeUploads(ctx context.Context, reader *headers.Reader, needles metadata.UploadRange, tenant *cluster.TenantID) (uploads []FeedUpload, _ error) {
	listed, err := rpc.CallDirectory(ctx, s.Directory, protocol.ListVolumes,
		protocol.ListVolumesRequest{PageRequest: protocol.PageRequest{Start: needles.Volume, Limit: 1}, IncludeTombstones: true})
	if err != nil {
		return nil, err
	} else if len(listed.Volumes) == 0 || listed.Volumes[0].Volume.ID != needles.Volume {
		return nil, errors.New("the directory does not know the volume")
	}
	volume := listed.Volumes[0]
	tombstones, err := metadata.DecodeBitmap(volume.Tombstones)
	if err != nil {
		return nil, fmt.Errorf("decode tombstones: %w", err)
	}
	// Those needles may have no holder, which would block the feed for good.
	tombstones.Or(volume.AcceptedLoss.ToBitmap())
	if volume.Tombstones = metadata.EncodeBitmap(tombstones); volume.IsLengthConfirmed() {
		needles.End = min(needles.End, volume.FinalLength)
	}
	volume.MinLength = max(volume.MinLength, needles.End) // a holder with fewer needles fails, in place of omitting them
	if isExpired, _ := s.Objects.ExpiryClock.IsExpired(objectid.ID{ExpiresUnix: volume.Volume.ExpiresUnix}); isExpired {
		return nil, nil
	}
	for start := needles.Start; start < needles.End; {
		liveCount := int(needles.End-start) - int(tombstones.CardinalityInRange(uint64(start), uint64(needles.End)))
		if liveCount == 0 {
			break
		}
		response, err := reader.ReadHeaders(ctx, volume, protocol.ReadHeadersRequest{Start: start, Limit: liveCount, IncludesAttributes: true})
		if err != nil {
			return nil, err
		}
		key, err := s.Routes.FindKey(needles.Volume)
		if err != nil {
			return nil, err
		}
		for index, header := range response.Headers {
			id, origin := objectid.FromHeader(header), metadata.DecodeUploadOrigin(response.Attributes[index].FindValue(needle.AttributeUploadOrigin))
			if isExpired, _ := s.Objects.ExpiryClock.IsExpired(id); !isExpired && header.Kind != needle.KindPart && origin.IsObject() && !id.IsNamed() && (tenant == nil || *tenant == id.Tenant) {
				uploads = append(uploads, FeedUpload{ID: key.Signer.Sign(id).String(), Size: id.Size, UploadedUnix: header.UploadUnixMilli / 1000})
			}
		}
		if start = response.Next; !response.More {
			break
		}
	}
	return uploads, nil
}
