package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// ReadDeleteFeed returns the deletes after a cursor. It fails with errcode.Conflict if it might skip one, and with
// errcode.Invalid for a cursor that the cluster has not issued. errcode.LinkDown means that only the other site can answer.
var ReadDeleteFeed = NewDirectoryMethod[DeleteFeedRequest, DeleteFeedPage]("ReadDeleteFeed", AllowNodes|LeaderOnly)

// RecordNameChanges is a call of a table's leader, from cluster version 6. It adds changes to the feeds, and reports
// whether the other site has confirmed that.
var RecordNameChanges = NewDirectoryMethod[[]TableChange, bool]("RecordNameChanges", AllowLocalDirectory|LeaderOnly)

// TableChange is a metadata.NameChange with the name of its tenant.
type TableChange struct {
	Kinds  metadata.ChangeKinds `cbor:"1,keyasint"`
	Tenant string               `cbor:"2,keyasint"`
	Name   []byte               `cbor:"3,keyasint"`
}

// LatestFeedCursor starts after all committed deletes.
const LatestFeedCursor = "now"

// DeleteFeedRequest starts at the oldest retained delete if Cursor is empty.
type DeleteFeedRequest struct {
	Cursor string `cbor:"Cursor"`
	// Tenant, unless nil, selects one tenant's objects.
	Tenant *cluster.TenantID `cbor:"Tenant"`
	// SelectsUploads reads the feed of uploads instead. It needs cluster version 6.
	SelectsUploads bool `cbor:"SelectsUploads,omitempty"`
}

// DeleteFeedPage has a Cursor that is valid in both sites.
type DeleteFeedPage struct {
	Deletes []FeedDelete `json:"deletes"`
	Names   []FeedName   `json:"names"`
	// Uploads is for the gateway, which replaces it by IDs.
	Uploads []metadata.UploadRange `json:"upload_ranges,omitempty"`
	Cursor  string                 `json:"cursor"`
	HasMore bool                   `json:"has_more"`
}

// FeedDelete is one delete or takedown.
type FeedDelete struct {
	ID          string `json:"id"`
	DeletedUnix int64  `json:"deleted_at"`
}

// FeedName has Name for one S3 key, or else Prefix for all keys that start with it. Both start with ObjectNamePrefix.
type FeedName struct {
	Name        string `json:"name,omitempty"`
	Prefix      string `json:"prefix,omitempty"`
	ChangedUnix int64  `json:"changed_at"`
}
