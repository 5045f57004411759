package protocol

import (
	"strings"

	"github.com/mipic/haystore/internal/cluster"
)

// ObjectNamePrefix precedes BUCKET/KEY where an administrative request names an object by its S3 key.
const ObjectNamePrefix = "s3://"

// IsObjectName tells such a name from an object ID.
func IsObjectName(text string) bool { return strings.HasPrefix(text, ObjectNamePrefix) }

// DeletedContentPrefix starts the detail of a pending name whose content both sites have deleted. Its IDs follow.
const DeletedContentPrefix = "the content "

// KeySelection is the key s3://BUCKET/KEY, or with IsRecursive all keys under s3://BUCKET/PREFIX, which ends in a slash.
type KeySelection struct {
	Name        string `json:"name"`
	IsRecursive bool   `json:"recursive,omitempty"`
	// Cursor is the Next of the previous page.
	Cursor []byte `json:"cursor,omitempty"`
}

// KeyErasurePage is the result for one page of a KeySelection. It is the last one if Next is empty.
type KeyErasurePage struct {
	// Outcome is that of the first key or version that is not erased, or else ObjectErased.
	Outcome ObjectOutcome `json:"outcome"`
	// Count is the number of keys and uploads that the page has deleted, or of versions that are erased.
	Count int    `json:"count"`
	Next  []byte `json:"next,omitempty"`
}

// VersionSearch selects the objects that writes have removed from keys. An empty Name selects all buckets, and a zero filter all writes.
type VersionSearch struct {
	KeySelection
	SinceUnixMilli  int64         `json:"since_unix_milli,omitempty"`
	BeforeUnixMilli int64         `json:"before_unix_milli,omitempty"`
	TokenName       string        `json:"token_name,omitempty"`
	Tenant          string        `json:"tenant,omitempty"`
	Site            *cluster.Site `json:"site,omitempty"`
}

// VersionPage is ordered by name, and then by time. It is the last one if Next is empty.
type VersionPage struct {
	Versions []FoundVersion `json:"versions"`
	Next     []byte         `json:"next,omitempty"`
}

// FoundVersion was overwritten unless IsDelete is set.
type FoundVersion struct {
	Name     string `json:"name"`
	Position []byte `json:"position"`
	Tenant   string `json:"tenant"`
	IsDelete bool   `json:"is_delete,omitempty"`
}

// KeyRecovery writes a FoundVersion again. Unless ReplacesNewer is set, a key that was written since gives ObjectLive.
// A version that is taken down gives ObjectDeleted.
type KeyRecovery struct {
	Name          string `json:"name"`
	Position      []byte `json:"position"`
	ReplacesNewer bool   `json:"replace,omitempty"`
}
