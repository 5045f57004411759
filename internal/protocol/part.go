package protocol

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls about the parts of large objects.
var (
	// ConfirmParts asks a store, under its lease, which of the parts it holds without a tombstone or an upload fence.
	ConfirmParts = NewNodeMethod[PartList, ConfirmPartsResponse]("ConfirmParts", AllowNodes)
	// RelayConfirmParts has a node call ConfirmParts at a store of its own site.
	RelayConfirmParts = NewNodeMethod[RelayConfirmPartsRequest, ConfirmPartsResponse]("RelayConfirmParts", AllowNodes)
	// CommitManifest returns once both directories have raised a volume's minimum length to cover a manifest.
	CommitManifest = NewDirectoryMethod[metadata.DurableCount, Empty]("CommitManifest", AllowLocalNode|LeaderOnly)
	// ReportDurableCounts raises the minimum lengths of a writer's volumes, without waiting for the other site.
	ReportDurableCounts = NewDirectoryMethod[[]metadata.DurableCount, Empty]("ReportDurableCounts", AllowLocalNode|LeaderOnly)
	// ScanParts asks a store which needles of a volume are parts, and which parts its manifests name.
	ScanParts = NewNodeMethod[ScanPartsRequest, ScanPartsResponse]("ScanParts", AllowDirectories|AllowLocalNode)
	// ListPartsInUse asks a gateway for the parts of its uploads in progress. It waits for their appends in flight.
	ListPartsInUse = NewNodeMethod[Empty, PartsInUse]("ListPartsInUse", AllowLocalDirectory)
	// CollectParts returns the progress of the given pass of the collector. For an unknown one it requests a new pass.
	CollectParts = NewDirectoryMethod[CollectionPass, CollectionPass]("CollectParts", AllowRemoteDirectory|LeaderOnly)
)

// MaxDurableCounts bounds a request of ReportDurableCounts.
const MaxDurableCounts = 256

// PartList names parts.
type PartList struct {
	Parts []cluster.NeedleKey `cbor:"Parts"`
}

// RelayConfirmPartsRequest is a call of ConfirmParts and its destination.
type RelayConfirmPartsRequest struct {
	Store    cluster.Endpoint `cbor:"Store"`
	PartList PartList         `cbor:"PartList"`
}

// ConfirmPartsResponse is a store's confirmation.
type ConfirmPartsResponse struct {
	// Shards parallels the request's parts. Each element is the replica that holds the part, or zero.
	Shards []cluster.ShardID `cbor:"Shards"`
	// Fragments is empty in the answer of an earlier build.
	Fragments []ConfirmingFragment `cbor:"Fragments,omitempty"`
}

// ConfirmingFragment is an intact fragment of a part's volume. If its range includes the part, it holds the part.
type ConfirmingFragment struct {
	// PartIndex is an index in the request's parts.
	PartIndex int           `cbor:"PartIndex"`
	Stripe    cluster.JobID `cbor:"Stripe"`
	Fragment  uint8         `cbor:"Fragment"`
	// Width is that of the stripe. Zero means cluster.NarrowWidth.
	Width int `cbor:"Width,omitempty"`
}

// ScanPartsRequest names the needles to examine.
type ScanPartsRequest struct {
	Volume        cluster.VolumeID       `cbor:"Volume"`
	WriteReplicas []cluster.WriteReplica `cbor:"Originals"`
	// Needles is a set of sequence numbers in the portable Roaring format.
	Needles []byte `cbor:"Needles"`
}

// ScanPartsResponse covers some of the requested needles, and at least one if the store can read any.
type ScanPartsResponse struct {
	// Examined is the set of needles that Parts and NamedParts account for.
	Examined   []byte              `cbor:"Examined"`
	Parts      []cluster.Sequence  `cbor:"Parts"`
	NamedParts []cluster.NeedleKey `cbor:"NamedParts"`
	// NamingManifests parallels NamedParts.
	NamingManifests []cluster.Sequence `cbor:"NamingManifests,omitempty"`
	// AcknowledgedEnd is set by a write replica whose process has run since the volume's creation. It has confirmed no
	// needle from there on before the call.
	AcknowledgedEnd *cluster.Sequence `cbor:"AcknowledgedEnd"`
}

// PartsInUse is the answer of one gateway process.
type PartsInUse struct {
	Process cluster.ProcessID   `cbor:"Process"`
	Parts   []cluster.NeedleKey `cbor:"Parts"`
}

// CollectionPass is one search of a site's volumes for abandoned parts.
type CollectionPass struct {
	Number     uint64 `cbor:"Number"`
	IsFinished bool   `cbor:"IsFinished"`
	// IsForced requests a pass that also relies on provisional lengths and accepted losses.
	IsForced bool `cbor:"IsForced,omitempty"`
	// Problem says why a finished pass left some volumes out.
	Problem string `cbor:"Problem"`
}
