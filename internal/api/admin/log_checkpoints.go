package admin

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// ListLogCheckpoints returns those that a node has for entries from since on. An older build returns none.
func (c *Client) ListLogCheckpoints(ctx context.Context, site cluster.Site, node string, since time.Time) (protocol.ListDeletesResponse, error) {
	filter := protocol.ListDeletesRequest{SinceUnixMilli: since.UnixMilli(), BeforeUnixMilli: math.MaxInt64}
	return c.searchDeleteLog(ctx, site, node, withRepeatsQuery+"&checkpoints=true", filter, func(string) bool { return true })
}

// HasLogEntry reports whether a delete log has an entry at position, or position is that of a removed node of the same name.
func (c *Client) HasLogEntry(ctx context.Context, position protocol.LogPosition) (bool, error) {
	filter := protocol.ListDeletesRequest{SinceUnixMilli: position.UnixMilli, BeforeUnixMilli: position.UnixMilli + 1}
	for {
		page, err := c.getDeleteLogPage(ctx, position.Site, position.Node, withRepeatsQuery, filter)
		if page.Problem != "" {
			err = errors.New(page.Problem)
		}
		hasEntry := len(page.IDs) > 0 || position.UnixMilli < page.RejoinedUnixMilli
		if filter.Cursor = page.Next; err != nil || hasEntry || page.Next == "" {
			return hasEntry, err
		}
	}
}
