package metadata

import "github.com/mipic/haystore/internal/cluster"

// HistoryArchive points to an expiring object with DeleteRecords that a directory has moved out of its state. Those have
// consecutive positions of one site and one epoch.
type HistoryArchive struct {
	// ObjectID is in the format of objectid.ID.FormatUnsigned. The object's content is an ArchivedHistory.
	ObjectID string       `cbor:"ObjectID" json:"ObjectID"`
	Site     cluster.Site `cbor:"Site" json:"Site"`
	Epoch    uint64       `cbor:"Epoch" json:"Epoch"`
	// The feed takes the positions from FirstSequence up to, and excluding, EndSequence. The object may have later ones.
	FirstSequence uint64 `cbor:"FirstSequence" json:"FirstSequence"`
	EndSequence   uint64 `cbor:"EndSequence" json:"EndSequence"`
	// EarliestUnixMilli and LatestUnixMilli bound the times of the deletes.
	EarliestUnixMilli int64 `cbor:"EarliestUnixMilli" json:"EarliestUnixMilli"`
	LatestUnixMilli   int64 `cbor:"LatestUnixMilli" json:"LatestUnixMilli"`
	// Tenants has a number for each feed of a tenant, or of all tenants, with an entry, in the format of EncodeBitmap.
	Tenants []byte `cbor:"Tenants" json:"Tenants"`
}

// ArchivedHistory is the content of an archive, in CBOR. Readers skip unknown fields, so it can gain indexes.
type ArchivedHistory struct {
	Records []DeleteRecord `cbor:"Records"`
}
