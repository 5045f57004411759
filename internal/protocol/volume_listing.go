package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
)

// Calls with which an operator's tools read what only the stores know.
var (
	// ReadHeaders reads needle headers in the background, from whichever of the holders has them intact.
	ReadHeaders = NewNodeMethod[ReadHeadersRequest, ReadHeadersResponse]("ReadHeaders", AllowNodes|AllowLocalDirectory)
	// ListStoreVolumes serves the restore of a backup. It fences every shard that it reports.
	ListStoreVolumes = NewNodeMethod[PageRequest, ListStoreVolumesResponse]("SurveyStore", AllowDirectories)
)

// ReadHeadersRequest asks for up to Limit headers of one volume, from Start on.
type ReadHeadersRequest struct {
	Volume  metadata.VolumeSyncRecord `cbor:"Volume"`
	Holders []cluster.Endpoint        `cbor:"Holders"`
	// Tombstones is the set of needles to omit, in the portable Roaring format.
	Tombstones []byte           `cbor:"Tombstones"`
	Start      cluster.Sequence `cbor:"Start"`
	Limit      int              `cbor:"Limit"`
	// IncludesAttributes selects ReadHeadersResponse.Attributes.
	IncludesAttributes bool `cbor:"IncludesAttributes,omitempty"`
}

// ReadHeadersResponse may have fewer headers than the limit even if More is set.
type ReadHeadersResponse struct {
	Headers []needle.Header  `cbor:"Headers"`
	Next    cluster.Sequence `cbor:"Next"`
	More    bool             `cbor:"More"`
	// Attributes parallels Headers. Those that are corrupt in every shard are empty.
	Attributes []needle.Attributes `cbor:"Attributes,omitempty"`
}

// ListStoreVolumesResponse is a page of the volumes that a store holds.
type ListStoreVolumesResponse struct {
	Volumes []ListedVolume `cbor:"Volumes"`
	PageEnd
	// Node is the store's name.
	Node string `cbor:"Node,omitempty"`
	// RefusedDisks may hold further volumes.
	RefusedDisks []RefusedDisk `cbor:"RefusedDisks,omitempty"`
}

// ListedVolume is what a store knows of one volume.
type ListedVolume struct {
	ID cluster.VolumeID `cbor:"ID"`
	// IsRemoved is set if the store has only tombstones, and no shard.
	IsRemoved bool `cbor:"IsRemoved"`
	// IsIntact is false if all the store's shards are damaged. NeedleCount is zero then, and Salt if none has it.
	IsIntact bool   `cbor:"IsIntact"`
	Salt     uint32 `cbor:"Salt"`
	// ExpiresUnix and StoredWriter are those of cluster.Volume, or zero if no superblock is left.
	ExpiresUnix  uint32            `cbor:"ExpiresUnix,omitempty"`
	StoredWriter cluster.ProcessID `cbor:"StoredWriter,omitempty"`
	// NeedleCount covers every needle that the store has acknowledged or will acknowledge.
	NeedleCount cluster.Sequence `cbor:"NeedleCount"`
	// Tombstones are all that the store knows, in the portable Roaring format.
	Tombstones []byte `cbor:"Tombstones"`
}
