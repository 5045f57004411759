package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
)

// LatestCursor makes ListDeletes or ListUploads start after all entries so far.
const LatestCursor = "now"

// ErrFeedGap means that entries after a cursor may be missing. Start again from LatestCursor, then purge or list everything.
var ErrFeedGap = errors.New("the feed has a gap")

// DeletePage may be empty although HasMore is set.
type DeletePage struct {
	Deletes []DeletedObject `json:"deletes"`
	// Names has the S3 keys that were deleted, overwritten, updated or taken down, and the prefixes whose access has changed.
	Names []ChangedName `json:"names"`
	// Cursor continues the feed at any gateway of either site.
	Cursor  string `json:"cursor"`
	HasMore bool   `json:"has_more"`
}

// DeletedObject is a delete or a takedown.
type DeletedObject struct {
	ID          ID    `json:"id"`
	DeletedUnix int64 `json:"deleted_at"`
}

// ChangedName has either Name, which is s3://BUCKET/KEY, or Prefix, which stands for every name that starts with it.
type ChangedName struct {
	Name        string `json:"name"`
	Prefix      string `json:"prefix"`
	ChangedUnix int64  `json:"changed_at"`
}

// UploadPage may be empty although HasMore is set.
type UploadPage struct {
	Uploads []UploadedObject `json:"uploads"`
	// Names has the S3 keys that were written.
	Names []ChangedName `json:"names"`
	// Cursor continues the feed at any gateway of either site.
	Cursor  string `json:"cursor"`
	HasMore bool   `json:"has_more"`
}

// UploadedObject may be an attempt whose ID has reached no client, or may still reach one.
type UploadedObject struct {
	ID           ID    `json:"id"`
	Size         int64 `json:"size"`
	UploadedUnix int64 `json:"uploaded_at"`
}

// ListUploads is ListDeletes for the tenant's uploads. It omits the IDs that are deleted by then.
func (c *Client) ListUploads(ctx context.Context, cursor string) (UploadPage, error) {
	return readFeed[UploadPage](ctx, c, "/v1/uploads", cursor)
}

// ListDeletes returns the tenant's deletes after cursor, or the oldest retained ones if that is empty. Each delete appears
// at least once, unless the call fails with ErrFeedGap. It needs a token with the scope "read".
func (c *Client) ListDeletes(ctx context.Context, cursor string) (DeletePage, error) {
	return readFeed[DeletePage](ctx, c, "/v1/deletes", cursor)
}

func readFeed[Page any](ctx context.Context, c *Client, path, cursor string) (page Page, _ error) {
	call, get := &call{client: c}, request{method: http.MethodGet, path: path + "?cursor=" + url.QueryEscape(cursor)}
	err := call.retry(ctx, func(ctx context.Context, gateway gateway) error {
		page = *new(Page)
		return call.recordOutcome(gateway, c.fetchJSON(ctx, gateway, get, &page))
	})
	if status, isStatus := errors.AsType[*StatusError](err); isStatus && status.Code == "feed_gap" {
		err = fmt.Errorf("%w: %w", ErrFeedGap, err)
	}
	return page, err
}
