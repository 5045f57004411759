package admin

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const timeGapPath = "/time-gap"

// TimeGap is protocol.TimeGap.
type TimeGap struct {
	ElapsedUnixMilli    int64         `json:"elapsed_unix_ms"`
	WallUnixMilli       int64         `json:"wall_unix_ms"`
	Gap                 time.Duration `json:"gap_ns"`
	ExpiringVolumeCount int64         `json:"expiring_volumes"`
	ExpiringBytes       int64         `json:"expiring_bytes"`
	IsCountPartial      bool          `json:"partial"`
}

func describeTimeGap(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	gap, err := rpc.CallDirectory(r.Context(), directory, protocol.DescribeTimeGap, protocol.Empty{})
	return TimeGap(gap), err
}

func confirmTime(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	text := r.URL.Query().Get("gap")
	expectedGap, err := time.ParseDuration(text)
	if err != nil {
		return nil, errcode.Errorf(errcode.Invalid, "gap is %q, expected the current gap as a duration such as 2h5m3s", text)
	}
	return rpc.CallDirectory(r.Context(), directory, protocol.ConfirmTime, expectedGap)
}

// DescribeTimeGap compares a site's elapsed time with its wall clocks.
func (c *Client) DescribeTimeGap(ctx context.Context, site cluster.Site) (TimeGap, error) {
	return sendAudited[TimeGap](ctx, c, site, http.MethodGet, timeGapPath)
}

// ConfirmTime sets a site's elapsed time to its wall clocks, provided that they are expectedGap ahead of it.
func (c *Client) ConfirmTime(ctx context.Context, site cluster.Site, expectedGap time.Duration) error {
	return c.sendChange(ctx, site, http.MethodDelete, timeGapPath+"?"+url.Values{"gap": {expectedGap.String()}}.Encode(), nil)
}
