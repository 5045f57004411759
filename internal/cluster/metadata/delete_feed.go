package metadata

// FeedPosition identifies a record among those that one site has committed, as an index and a term do in Raft.
type FeedPosition struct {
	_ struct{} `cbor:",toarray"`
	// Sequence counts the site's records from 1. A rollback or a rebuild may use a number again, but with another Epoch.
	Sequence uint64 `json:"Sequence"`
	Epoch    uint64 `json:"Epoch"`
}
