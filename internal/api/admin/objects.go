package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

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
	maxPageObjects = 1000
	// A page ends after pageDuration, however few objects it has.
	pageDuration   = 3 * time.Second
	listTimeout    = 30 * time.Second
	volumesPerCall = 16
	// maxClockSkew is how far the clocks of gateways and directories may disagree before a time filter skips a
	// volume that has matching objects.
	maxClockSkew = time.Hour
)

// ObjectFilter selects objects by their upload time, from Since up to, and excluding, Before. Zero is no bound.
type ObjectFilter struct {
	Since, Before time.Time
	// IsNamed selects the objects that were stored for S3 keys, in place of the others.
	IsNamed bool
}

// Object is a live object.
type Object struct {
	ID         string    `json:"id"`
	Size       int64     `json:"size"`
	UploadedAt time.Time `json:"uploaded_at"`
	Tenant     string    `json:"tenant"`
}

// ObjectPage lists objects in the order of their volumes. Next is empty on the last page; any page may be empty.
type ObjectPage struct {
	Objects []Object `json:"objects"`
	Next    string   `json:"next,omitempty"`
}

// lister builds one page. The directory supplies the volumes and their tombstones, and the stores the headers,
// which hold every field of an ID but its MAC.
type lister struct {
	*server
	ObjectFilter
	limit int
	// isSingleVolume ends the listing with the volume at which it starts.
	isSingleVolume bool
	signers        map[cluster.Incarnation]*objectid.Signer
	headers        *headers.Reader
	objects        []Object
	tenantNames    map[cluster.TenantID]string
}

func (s *server) serveObjects(r *http.Request) (any, error) {
	l := &lister{server: s, limit: maxPageObjects, headers: &headers.Reader{PeerDirectory: s.PeerDirectory}, objects: []Object{}}
	position, err := l.parseQuery(r.URL.Query())
	if err != nil {
		return nil, err
	}
	if isForeign, err := s.isCursorForeign(r.Context(), position); err != nil {
		return nil, err
	} else if isForeign {
		return nil, errcode.Errorf(errcode.Invalid, "cursor %q is from another cluster", FormatPosition(position))
	}
	if text := r.PathValue("volume"); text != "" {
		volume, err := parseVolume(text)
		if err != nil || position.Volume != 0 && position.Volume != volume {
			return nil, errcode.Errorf(errcode.Invalid, "volume is %q, expected a volume ID that matches the cursor", text)
		}
		position.Volume, l.isSingleVolume = volume, true
	}
	next, err := l.fillPage(r.Context(), position)
	if err != nil {
		// The code of a store's error says nothing about this request.
		return nil, errcode.Errorf(errcode.Unavailable, "%v", err)
	}
	page := ObjectPage{Objects: l.objects}
	if next != nil {
		page.Next = FormatPosition(*next)
	}
	return page, nil
}

// FormatPosition returns the cursor of a listing that continues at position.
func FormatPosition(position cluster.NeedleKey) string {
	return fmt.Sprintf("%s.%d", position.Volume, position.Sequence)
}

// ParsePosition is the inverse of FormatPosition. A volume ID alone means the start of that volume.
func ParsePosition(cursor string) (cluster.NeedleKey, error) {
	volumeText, sequenceText, hasSequence := strings.Cut(cursor, ".")
	if !hasSequence {
		sequenceText = "0"
	}
	volume, volumeErr := parseVolume(volumeText)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 32)
	return cluster.NeedleKey{Volume: volume, Sequence: cluster.Sequence(sequence)}, errors.Join(volumeErr, sequenceErr)
}

func (l *lister) parseQuery(query url.Values) (position cluster.NeedleKey, err error) {
	for key := range query {
		value, expected := query.Get(key), "a time in RFC 3339"
		switch key {
		case "since":
			l.Since, err = time.Parse(time.RFC3339, value)
		case "before":
			l.Before, err = time.Parse(time.RFC3339, value)
		case "s3_objects":
			expected = "true or false"
			l.IsNamed, err = strconv.ParseBool(value)
		case "limit":
			expected = fmt.Sprint("1 to ", maxPageObjects)
			if l.limit, err = strconv.Atoi(value); l.limit < 1 || l.limit > maxPageObjects {
				err = strconv.ErrRange
			}
		case "cursor":
			expected = `the "next" of a page`
			position, err = ParsePosition(value)
		default:
			return position, errcode.Errorf(errcode.Invalid, "parameter %q is unknown, expected since, before, s3_objects, limit or cursor", key)
		}
		if err != nil {
			return position, errcode.Errorf(errcode.Invalid, "%s is %q, expected %s", key, value, expected)
		}
	}
	return position, nil
}

// fillPage returns where the next page starts, or nil after the last volume. Each page makes some progress.
func (l *lister) fillPage(ctx context.Context, position cluster.NeedleKey) (*cluster.NeedleKey, error) {
	for start := time.Now(); ; {
		page, err := l.listVolumes(ctx, position.Volume)
		if err != nil {
			return nil, err
		}
		for volumes := page.Volumes; len(volumes) > 0; {
			if id := volumes[0].Volume.ID; id != position.Volume {
				position = cluster.NeedleKey{Volume: id}
			}
			next, hasMore, err := l.addObjects(ctx, volumes[0], position.Sequence)
			if err != nil {
				return nil, fmt.Errorf("volume %s: %w", position.Volume, err)
			}
			if position.Sequence = next; !hasMore {
				position, volumes = cluster.NeedleKey{Volume: position.Volume + 1}, volumes[1:]
			}
			if isLast := len(volumes) == 0 && !page.More; !isLast && (len(l.objects) >= l.limit || time.Since(start) > pageDuration) {
				return &position, nil
			}
		}
		if !page.More {
			return nil, nil
		}
	}
}

// listVolumes also loads the keys, afterwards, so that it has the key of every volume that it returns.
func (l *lister) listVolumes(ctx context.Context, start cluster.VolumeID) (protocol.ListVolumesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := protocol.ListVolumesRequest{PageRequest: protocol.PageRequest{Start: start, Limit: volumesPerCall}, IncludeTombstones: true, OmitDropped: true}
	if l.isSingleVolume {
		request.Limit = 1
	}
	page, err := rpc.CallDirectory(ctx, l.Directory, protocol.ListVolumes, request)
	if err != nil {
		return page, err
	}
	if l.isSingleVolume {
		page.Volumes, page.More = slices.DeleteFunc(page.Volumes, func(volume protocol.VolumeStatus) bool { return volume.Volume.ID != start }), false
	}
	response, err := rpc.CallDirectory(ctx, l.Directory, protocol.GetKeys, protocol.Empty{})
	l.signers = map[cluster.Incarnation]*objectid.Signer{}
	for _, key := range response.Keys {
		l.signers[key.GetIncarnation()] = objectid.NewSigner(key)
	}
	return page, err
}

// addObjects adds some of the volume's objects from start on.
func (l *lister) addObjects(ctx context.Context, volume protocol.VolumeStatus, start cluster.Sequence) (next cluster.Sequence, hasMore bool, err error) {
	signer := l.signers[volume.Volume.ID.GetIncarnation()]
	if signer == nil {
		return 0, false, nil // no ID of this volume is valid
	}
	if start == 0 {
		if mayMatch, err := l.mayMatchVolume(ctx, volume); !mayMatch {
			return 0, false, err
		}
	}
	response, err := l.headers.ReadHeaders(ctx, volume, protocol.ReadHeadersRequest{Start: start, Limit: l.limit - len(l.objects)})
	for _, header := range response.Headers {
		uploadedAt := time.UnixMilli(header.UploadUnixMilli).UTC()
		isExpired, clockErr := l.isExpired(header.ExpiresUnix)
		if clockErr != nil {
			return 0, false, clockErr
		}
		if header.Kind == needle.KindPart || (header.MediaCode == objectid.NamedMediaCode) != l.IsNamed || isExpired || uploadedAt.Before(l.Since) || !l.Before.IsZero() && !uploadedAt.Before(l.Before) {
			continue
		}
		id := signer.Sign(objectid.FromHeader(header))
		tenantName, err := l.findTenantName(ctx, id.Tenant)
		if err != nil {
			return 0, false, err
		}
		l.objects = append(l.objects, Object{ID: id.String(), Size: id.Size, UploadedAt: uploadedAt, Tenant: tenantName})
	}
	return response.Next, response.More, err
}

// findTenantName returns "#ID" for a tenant whose record is lost.
func (l *lister) findTenantName(ctx context.Context, id cluster.TenantID) (string, error) {
	if id == cluster.DefaultTenant {
		return cluster.DefaultTenantName, nil
	}
	if l.tenantNames == nil {
		response, err := rpc.CallDirectory(ctx, l.Directory, protocol.ListTenants, protocol.Empty{})
		if err != nil {
			return "", err
		}
		l.tenantNames = map[cluster.TenantID]string{}
		for _, tenant := range response.Tenants {
			l.tenantNames[tenant.ID] = tenant.Name
		}
	}
	return cmp.Or(l.tenantNames[id], fmt.Sprint("#", id)), nil
}

// isExpired fails if only this node's clock says so, or only the site's time.
func (l *lister) isExpired(expiresUnix uint32) (bool, error) {
	if expiresUnix == 0 || int64(expiresUnix) > l.GetLatestTime().Unix() {
		return false, nil
	}
	_, err := l.GetRemainingLifetime(objectid.ID{ExpiresUnix: expiresUnix})
	if errors.Is(err, errcode.ErrDeleted) {
		return true, nil
	}
	return false, err
}

// mayMatchVolume rules a volume out by its creation time and its last live needle, at the cost of at most one read.
func (l *lister) mayMatchVolume(ctx context.Context, volume protocol.VolumeStatus) (bool, error) {
	createdAt := time.Unix(volume.Volume.CreatedUnix, 0)
	if !l.Before.IsZero() && createdAt.After(l.Before.Add(maxClockSkew)) {
		return false, nil
	}
	if !volume.IsLengthConfirmed() {
		return true, nil
	}
	tombstones, err := metadata.DecodeBitmap(volume.Tombstones)
	if err != nil {
		return false, fmt.Errorf("decode tombstones: %w", err)
	}
	live := roaring.New()
	live.AddRange(0, uint64(volume.FinalLength))
	if live.AndNot(tombstones); live.IsEmpty() || !createdAt.Before(l.Since) {
		return !live.IsEmpty(), nil
	}
	last, err := l.headers.ReadHeaders(ctx, volume, protocol.ReadHeadersRequest{Start: cluster.Sequence(live.Maximum()), Limit: 1})
	if err != nil || len(last.Headers) == 0 {
		return err == nil, err
	}
	return !time.UnixMilli(last.Headers[0].UploadUnixMilli).Before(l.Since.Add(-maxClockSkew)), nil
}
