package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

// SearchDeleteHistory returns a page of a directory's delete history.
var SearchDeleteHistory = NewDirectoryMethod[HistorySearch, HistoryPage]("SearchDeleteHistory", AllowNodes|LeaderOnly)

// The methods by which a directory's leader uses a gateway for its archives, from cluster version 6.
var (
	// StoreHistoryArchive returns the unsigned ID once the content is durable in both sites.
	StoreHistoryArchive = NewNodeMethod[StoreHistoryArchiveRequest, string]("StoreHistoryArchive", AllowLocalDirectory)
	// ReadHistoryArchive returns the content for such an ID, or errcode.Deleted after its expiry.
	ReadHistoryArchive = NewNodeMethod[string, []byte]("ReadHistoryArchive", AllowLocalDirectory)
)

// StoreHistoryArchiveRequest has an encoded metadata.ArchivedHistory.
type StoreHistoryArchiveRequest struct {
	Content []byte        `cbor:"Content"`
	TTL     time.Duration `cbor:"TTL"`
}

// HistorySearch selects the deletes from SinceUnixMilli up to, and excluding, BeforeUnixMilli.
type HistorySearch struct {
	SinceUnixMilli  int64 `json:"since_unix_milli"`
	BeforeUnixMilli int64 `json:"before_unix_milli"`
	// TokenName, unless empty, selects the deletes by one token.
	TokenName string `json:"token_name"`
	// Site, unless nil, selects the deletes through the gateways of one site.
	Site *cluster.Site `json:"site,omitempty"`
	// ListsConflicts selects instead the other deletes that exclude an object from the selection.
	ListsConflicts bool   `json:"lists_conflicts,omitempty"`
	Cursor         string `json:"cursor"`
}

// HistoryPage is the last one if Next is empty.
type HistoryPage struct {
	IDs []string `json:"ids"`
	// Excluded has objects that are not part of the selection, even if IDs of any page has them.
	Excluded map[Exclusion][]string `json:"excluded"`
	Next     string                 `json:"next"`
	// Problem, unless empty, says why the history may lack deletes that affect the selection.
	Problem string `json:"problem,omitempty"`
}

// Exclusion says why a search does not select an object.
type Exclusion string

// The values of Exclusion.
const (
	DeletedEarlier      Exclusion = "deleted_earlier"
	DeletedByOtherToken Exclusion = "deleted_by_other_token"
	TakenDown           Exclusion = "taken_down"
	// DeleteTimeUncertain means that the delete may lie within the time range or outside it.
	DeleteTimeUncertain Exclusion = "time_uncertain"
)
