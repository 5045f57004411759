package admin

import (
	"context"
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func searchDeleteHistory(r *http.Request, directory *rpc.DirectoryClient) (any, error) {
	search, err := decodeBody[protocol.HistorySearch](r)
	if err != nil {
		return nil, err
	}
	if search.BeforeUnixMilli <= search.SinceUnixMilli {
		return nil, errcode.Errorf(errcode.Invalid, "before_unix_milli is %d, expected more than since_unix_milli (%d)", search.BeforeUnixMilli, search.SinceUnixMilli)
	}
	return rpc.CallDirectory(r.Context(), directory, protocol.SearchDeleteHistory, search)
}

// SearchDeleteHistory returns a page of the delete history in one site's directory.
func (c *Client) SearchDeleteHistory(ctx context.Context, site cluster.Site, search protocol.HistorySearch) (protocol.HistoryPage, error) {
	return sendToSite[protocol.HistoryPage](ctx, c, site, http.MethodPost, "/delete-searches", search)
}
