package admin

import (
	"context"
	"net/http"

	"github.com/mipic/haystore/internal/protocol"
)

// DeletePrefix deletes one page of the keys and uploads under a prefix.
func (c *Client) DeletePrefix(ctx context.Context, selection protocol.KeySelection) (protocol.KeyErasurePage, error) {
	return send[protocol.KeyErasurePage](ctx, c, c.groups, request{http.MethodPost, "/prefix-deletions", purgeTimeout, selection})
}

// EraseKeys erases one page of the versions of deleted keys. It may be repeated.
func (c *Client) EraseKeys(ctx context.Context, selection protocol.KeySelection) (protocol.KeyErasurePage, error) {
	return send[protocol.KeyErasurePage](ctx, c, c.groups, request{http.MethodPost, "/key-erasures", purgeTimeout, selection})
}

// CheckKeyErasure is EraseKeys without any effect.
func (c *Client) CheckKeyErasure(ctx context.Context, selection protocol.KeySelection) (protocol.KeyErasurePage, error) {
	return send[protocol.KeyErasurePage](ctx, c, c.groups, request{http.MethodPost, "/key-erasure-checks", purgeTimeout, selection})
}

// SearchVersions returns one page of the objects that were deleted from keys, or overwritten.
func (c *Client) SearchVersions(ctx context.Context, search protocol.VersionSearch) (protocol.VersionPage, error) {
	return send[protocol.VersionPage](ctx, c, c.groups, request{http.MethodPost, "/version-searches", listTimeout, search})
}

// RecoverKey writes a result of SearchVersions again. A repeat changes no content.
func (c *Client) RecoverKey(ctx context.Context, recovery protocol.KeyRecovery) (protocol.ObjectOutcome, error) {
	return send[protocol.ObjectOutcome](ctx, c, c.groups, request{http.MethodPost, "/key-recoveries", recoverTimeout, recovery})
}
