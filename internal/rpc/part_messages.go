package rpc

import "github.com/mipic/haystore/internal/cluster"

// Calls about the parts of large objects.
var (
	// ConfirmParts asks a store, under its lease, which of the parts it holds without a tombstone or an upload fence.
	ConfirmParts = NewNodeMethod[PartList, ConfirmPartsResponse]("ConfirmParts", AllowNodes)
)

// PartList names parts.
type PartList struct {
	Parts []cluster.NeedleKey `cbor:"Parts"`
}

// ConfirmPartsResponse is a store's confirmation.
type ConfirmPartsResponse struct {
	// Shards parallels the request's parts. Each element is the replica that holds the part, or zero.
	Shards []cluster.CopyID `cbor:"Shards"`
}
