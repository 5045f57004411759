package admin

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// VolumeID is hexadecimal in JSON.
type VolumeID cluster.VolumeID

// MarshalText returns 16 digits.
func (v VolumeID) MarshalText() ([]byte, error) { return []byte(cluster.VolumeID(v).String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (v *VolumeID) UnmarshalText(text []byte) error {
	parsed, err := parseVolume(string(text))
	*v = VolumeID(parsed)
	return err
}

// VolumePage lists volumes that may have objects which match a filter. Next is zero on the last page; any page may be empty.
type VolumePage struct {
	Volumes []VolumeID `json:"volumes"`
	Next    VolumeID   `json:"next,omitempty"`
	// DiskCount, of the site, tells how many volumes are worth listing at once.
	DiskCount int `json:"disk_count"`
	// IsCursorForeign is set if the cluster lacks the key of the cursor's volume.
	IsCursorForeign bool `json:"foreign_cursor,omitempty"`
	HasTenants      bool `json:"has_tenants,omitempty"`
}

func (s *server) serveVolumes(r *http.Request) (any, error) {
	l := &lister{server: s}
	position, err := l.parseQuery(r.URL.Query())
	if err != nil {
		return nil, err
	}
	period := &protocol.Period{StartUnix: l.Since.Add(-maxClockSkew).Unix(), EndUnix: math.MaxInt64}
	if !l.Before.IsZero() {
		period.EndUnix = l.Before.Add(maxClockSkew).Unix()
	}
	request := protocol.ListVolumesRequest{PageRequest: protocol.PageRequest{Start: position.Volume, Limit: l.limit}, WrittenDuring: period}
	response, err := rpc.CallDirectory(r.Context(), s.Directory, protocol.ListVolumes, request)
	page := VolumePage{Volumes: []VolumeID{}, Next: VolumeID(response.Next), DiskCount: response.DiskCount, HasTenants: response.HasTenants}
	for _, volume := range response.Volumes {
		page.Volumes = append(page.Volumes, VolumeID(volume.Volume.ID))
	}
	if err == nil {
		page.IsCursorForeign, err = s.isCursorForeign(r.Context(), position)
	}
	return page, err
}

// isCursorForeign reports whether the cluster lacks the key of the cursor's volume.
func (s *server) isCursorForeign(ctx context.Context, position cluster.NeedleKey) (bool, error) {
	if position.Volume == 0 {
		return false, nil
	}
	known, err := rpc.CallDirectory(ctx, s.Directory, protocol.GetKeys, protocol.Empty{})
	return !slices.ContainsFunc(known.Keys, func(key cluster.Key) bool { return key.GetIncarnation() == position.Volume.GetIncarnation() }), err
}

// ListVolumes returns a page of the volumes from start on that may have objects which match filter.
func (c *Client) ListVolumes(ctx context.Context, filter ObjectFilter, start cluster.VolumeID) (VolumePage, error) {
	return fetchPage[VolumePage](ctx, c, "/volumes", filter, url.Values{"cursor": {start.String()}})
}

// ListVolumeObjects returns a page of the objects of one volume.
func (c *Client) ListVolumeObjects(ctx context.Context, filter ObjectFilter, start cluster.NeedleKey) (ObjectPage, error) {
	return fetchPage[ObjectPage](ctx, c, "/volumes/"+start.Volume.String()+"/objects", filter, url.Values{"cursor": {FormatPosition(start)}})
}

// fetchPage asks a random node, so that a parallel listing loads all of them, and retries transient errors.
func fetchPage[Page any](ctx context.Context, c *Client, path string, filter ObjectFilter, query url.Values) (page Page, err error) {
	for key, bound := range map[string]time.Time{"since": filter.Since, "before": filter.Before} {
		if !bound.IsZero() {
			query.Set(key, bound.Format(time.RFC3339Nano))
		}
	}
	if filter.IsNamed {
		query.Set("s3_objects", "true")
	}
	groups := make([]*nodeGroup, len(c.groups))
	for index, group := range c.groups {
		groups[index] = &nodeGroup{urls: group.urls}
		groups[index].preferred.Store(rand.Int32N(int32(len(group.urls))))
	}
	err = PollUntil(ctx, func() (_ bool, err error) {
		page, err = send[Page](ctx, c, groups, request{method: http.MethodGet, path: path + "?" + query.Encode(), timeout: listTimeout})
		return true, err
	})
	return page, err
}
