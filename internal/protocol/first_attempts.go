package protocol

import "github.com/mipic/haystore/internal/cluster"

// Calls that find the first attempts of retried uploads. They need cluster version 6. See docs/design/upload-tokens.md.
var (
	// FindFirstAttempts has the directory of the writer's site ask the writer, or search its volumes.
	FindFirstAttempts = NewDirectoryMethod[FirstAttemptsRequest, FirstAttempts]("FindFirstAttempts", AllowRemoteDirectory|LeaderOnly)
	// ListFirstAttempts asks the writer, which afterwards acknowledges no first attempt with any of the keys.
	ListFirstAttempts = NewNodeMethod[FirstAttemptsRequest, FirstAttempts]("ListFirstAttempts", AllowLocalDirectory)
	// ClaimFirstAttempt is ListFirstAttempts for the gateway of a retry. Another gateway of the writer's site forwards it.
	ClaimFirstAttempt = NewNodeMethod[FirstAttemptClaim, FirstAttempt]("ClaimFirstAttempt", AllowNodes)
)

// FirstAttemptsRequest has at most MaxOutcomeBatch queries.
type FirstAttemptsRequest struct {
	Writer  cluster.ProcessID   `cbor:"Writer"`
	Queries []FirstAttemptQuery `cbor:"Queries"`
	// IsWriterFenced is set once Writer has been gone for so long that it acknowledges none of these attempts any more.
	IsWriterFenced bool `cbor:"IsWriterFenced,omitempty"`
}

// FirstAttemptQuery has fields of a metadata.Retry.
type FirstAttemptQuery struct {
	Key            RegisterKey `cbor:"Key"`
	FirstUnixMilli int64       `cbor:"FirstUnixMilli"`
}

// FirstAttemptClaim names the process of an upload token.
type FirstAttemptClaim struct {
	// Node is empty in a forwarded claim, so that stale addresses cause no loop.
	Node   string            `cbor:"Node"`
	Writer cluster.ProcessID `cbor:"Writer"`
	Query  FirstAttemptQuery `cbor:"Query"`
	// CallerUnixMilli reveals a writer that has resumed from a snapshot, and has yet to notice that.
	CallerUnixMilli int64 `cbor:"CallerUnixMilli"`
}

// FirstAttempts answers a FirstAttemptsRequest.
type FirstAttempts struct {
	// Results parallels the queries, unless IsWriterGone is set.
	Results []FirstAttempt `cbor:"Results,omitempty"`
	// IsWriterGone asks for a repeat, in the end with IsWriterFenced.
	IsWriterGone bool `cbor:"IsWriterGone,omitempty"`
}

// FirstAttempt is zero if only a search of the writer's volumes can decide the attempt.
type FirstAttempt struct {
	// IsComplete means that UnsignedIDs has each needle that the attempt has acknowledged or ever will.
	IsComplete  bool     `cbor:"IsComplete,omitempty"`
	UnsignedIDs []string `cbor:"UnsignedIDs,omitempty"`
	// Attributes is set by the writer, whose only ID is certainly acknowledged.
	Attributes UploadAttributes `cbor:"Attributes,omitzero"`
}

// UploadAttributes has the checksums by which a register compares an upload with its repeat, besides the content.
type UploadAttributes struct {
	// TypeChecksum covers the media type and the TTL, and HeaderChecksum the stored headers.
	TypeChecksum   uint32 `cbor:"TypeChecksum"`
	HeaderChecksum uint32 `cbor:"HeaderChecksum"`
}
