package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

// LatestCursor makes ListDeletes start after all deletes so far.
const LatestCursor = "now"

// ErrFeedGap means that deletes after a cursor may be missing. Start again from LatestCursor, then purge everything.
var ErrFeedGap = errors.New("the feed of deletes has a gap")

// DeletePage may be empty although HasMore is set.
type DeletePage struct {
	Deletes []DeletedObject `json:"deletes"`
	// Cursor continues the feed at any gateway of either site.
	Cursor  string `json:"cursor"`
	HasMore bool   `json:"has_more"`
}

// DeletedObject is a delete or a takedown.
type DeletedObject struct {
	ID          ID    `json:"id"`
	DeletedUnix int64 `json:"deleted_at"`
}

// ListDeletes returns the tenant's deletes after cursor, or the oldest retained ones if that is empty. Each delete appears
// at least once, unless the call fails with ErrFeedGap. It needs a token with the scope "read".
func (c *Client) ListDeletes(ctx context.Context, cursor string) (page DeletePage, _ error) {
	call, get := &call{client: c}, request{method: http.MethodGet, path: "/v1/deletes?cursor=" + url.QueryEscape(cursor)}
	err := call.retry(ctx, func(ctx context.Context, gateway gateway) error {
		page = DeletePage{}
		return call.recordOutcome(gateway, c.fetchJSON(ctx, gateway, get, &page))
	})
	if status, isStatus := errors.AsType[*StatusError](err); isStatus && status.Code == "feed_gap" {
		err = fmt.Errorf("%w: %w", ErrFeedGap, err)
	}
	return page, err
}
