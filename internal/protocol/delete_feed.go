package protocol

import "github.com/mipic/haystore/internal/cluster"

// ReadDeleteFeed returns the deletes after a cursor. It fails with errcode.Conflict if it might skip one, and with
// errcode.Invalid for a cursor that the cluster has not issued. errcode.LinkDown means that only the other site can answer.
var ReadDeleteFeed = NewDirectoryMethod[DeleteFeedRequest, DeleteFeedPage]("ReadDeleteFeed", AllowNodes|LeaderOnly)

// LatestFeedCursor starts after all committed deletes.
const LatestFeedCursor = "now"

// DeleteFeedRequest starts at the oldest retained delete if Cursor is empty.
type DeleteFeedRequest struct {
	Cursor string `cbor:"Cursor"`
	// Tenant, unless nil, selects one tenant's objects.
	Tenant *cluster.TenantID `cbor:"Tenant"`
}

// DeleteFeedPage has a Cursor that is valid in both sites.
type DeleteFeedPage struct {
	Deletes []FeedDelete `json:"deletes"`
	Cursor  string       `json:"cursor"`
	HasMore bool         `json:"has_more"`
}

// FeedDelete is one delete or takedown.
type FeedDelete struct {
	ID          string `json:"id"`
	DeletedUnix int64  `json:"deleted_at"`
}
