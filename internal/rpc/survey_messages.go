package rpc

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/needle"
)

// Calls with which an operator's tools read what only the stores know.
var (
	// ReadHeaders reads needle headers in the background, from whichever of the holders has them intact.
	ReadHeaders = NewNodeMethod[ReadHeadersRequest, ReadHeadersResponse]("ReadHeaders", AllowNodes)
	// SurveyStore serves the restore of a backup. It fences every copy that it reports.
	SurveyStore = NewNodeMethod[PageRequest, SurveyStoreResponse]("SurveyStore", AllowDirectories)
)

// ReadHeadersRequest asks for up to Limit headers of one volume, from Start on.
type ReadHeadersRequest struct {
	Volume  VolumeFact
	Holders []cluster.Endpoint
	// Tombstones is the set of needles to omit, in the portable Roaring format.
	Tombstones []byte
	Start      cluster.Sequence
	Limit      int
}

// ReadHeadersResponse may have fewer headers than the limit even if More is set.
type ReadHeadersResponse struct {
	Headers []needle.Header
	Next    cluster.Sequence
	More    bool
}

// SurveyStoreResponse is a page of the volumes that a store holds.
type SurveyStoreResponse struct {
	Volumes []SurveyedVolume
	PageEnd
}

// SurveyedVolume is what a store knows of one volume.
type SurveyedVolume struct {
	ID cluster.VolumeID
	// IsRemoved is set if the store has only tombstones, and no copy.
	IsRemoved bool
	// IsIntact is false if all the store's copies are damaged. Salt and NeedleCount are zero then.
	IsIntact bool
	Salt     uint32
	// NeedleCount covers every needle that the store has acknowledged or will acknowledge.
	NeedleCount cluster.Sequence
	// Tombstones are all that the store knows, in the portable Roaring format.
	Tombstones []byte
}
