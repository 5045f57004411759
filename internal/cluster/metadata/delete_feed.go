package metadata

import "github.com/mipic/haystore/internal/cluster"

// FeedPosition identifies a record among those that one site has committed, as an index and a term do in Raft.
type FeedPosition struct {
	_ struct{} `cbor:",toarray"`
	// Sequence counts the site's records from 1. A rollback or a rebuild may use a number again, but with another Epoch.
	Sequence uint64 `json:"Sequence"`
	Epoch    uint64 `json:"Epoch"`
}

// ChangeKinds says which feeds report a write of the name table. The values are stored.
type ChangeKinds uint8

// The kinds.
const (
	// NameOutdated means that an earlier response for the name may no longer hold.
	NameOutdated ChangeKinds = 1 << iota
	NameUploaded
)

// NameChange is a write of an S3 key or of a bucket's settings.
type NameChange struct {
	_      struct{}         `cbor:",toarray"`
	Kinds  ChangeKinds      `json:"Kinds"`
	Tenant cluster.TenantID `json:"Tenant"`
	// Name is BUCKET/KEY. Without KEY it stands for all keys of the bucket, and if it is empty for all of Tenant.
	Name []byte `json:"Name"`
}

// UploadRange has the needles of Volume from Start up to, and excluding, End. Their headers have the IDs.
type UploadRange struct {
	_      struct{}         `cbor:",toarray"`
	Volume cluster.VolumeID `json:"Volume"`
	Start  cluster.Sequence `json:"Start"`
	End    cluster.Sequence `json:"End"`
	// Tenants has the owners of the objects.
	Tenants []cluster.TenantID `json:"Tenants"`
}
