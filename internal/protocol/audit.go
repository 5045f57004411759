package protocol

import (
	"math"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Calls with which a directory's leader gathers fresh evidence of redundancy.
var (
	// ConfirmShards asks a store which shards its disks hold now. Without disks it only shows that the address
	// leads to the process; any other process answers errcode.Conflict.
	ConfirmShards = NewNodeMethod[ConfirmShardsRequest, ConfirmShardsResponse]("ConfirmShards", AllowLocalDirectory)
	// ConfirmVolumes audits the called site, and returns those of the volumes that it can read in full.
	ConfirmVolumes = NewDirectoryMethod[VolumeList, VolumeList]("ConfirmVolumes", AllowRemoteDirectory|LeaderOnly)
)

const (
	// DiskConfirmationTimeout is how long one disk may delay the answer to ConfirmShards.
	DiskConfirmationTimeout = 2 * time.Second
	// StallTimeout is the age of a pending operation from which its disk counts as unresponsive.
	StallTimeout = 2 * time.Second
	// MaxNamedFiles bounds the examples in a report of unexplained files.
	MaxNamedFiles = 3
)

// ConfirmShardsRequest names a store process and its disks.
type ConfirmShardsRequest struct {
	Process cluster.ProcessID `cbor:"Process"`
	Disks   []RecordedDisk    `cbor:"Disks"`
}

// RecordedDisk summarizes the shards that the directory records on a disk.
type RecordedDisk struct {
	Disk cluster.DiskID `cbor:"Disk"`
	// HashSum is the sum of HashShard over the shards. It applies if Digest is nil.
	HashSum uint64                    `cbor:"HashSum"`
	Digest  *metadata.InventoryDigest `cbor:"Digest,omitempty"`
}

// ConfirmShardsResponse parallels ConfirmShardsRequest.Disks.
type ConfirmShardsResponse struct {
	Disks []DiskConfirmation `cbor:"Disks"`
}

// DiskConfirmation is a disk's current inventory. Its zero value confirms nothing.
type DiskConfirmation struct {
	// Problem, if set, says why none of the disk's shards is confirmed.
	Problem string `cbor:"Problem"`
	// NeedsDigest is set if the request had none, and its HashSum differs.
	NeedsDigest bool `cbor:"NeedsDigest"`
	// Shards omits the buckets in Unchanged, which equal those of the request's digest.
	Unchanged metadata.BucketSet     `cbor:"Unchanged"`
	Shards    []metadata.ShardReport `cbor:"Copies"`
	// OtherFiles names the first few of the OtherFileCount entries that are neither shards nor the store's metadata.
	OtherFiles     []string `cbor:"OtherFiles"`
	OtherFileCount int      `cbor:"OtherFileCount"`
}

// NewDiskConfirmation reduces a complete inventory to its difference from the records.
func NewDiskConfirmation(inventory []metadata.ShardReport, recorded RecordedDisk, otherFiles []string) DiskConfirmation {
	confirmation := DiskConfirmation{OtherFileCount: len(otherFiles)}
	var hashSum uint64
	for _, report := range inventory {
		hashSum += metadata.HashShard(report)
	}
	switch {
	case recorded.Digest != nil:
		difference := ReportShardsRequest{Shards: inventory}.OmitCommitted(*recorded.Digest)
		confirmation.Unchanged, confirmation.Shards = difference.Unchanged, difference.Shards
	case hashSum == recorded.HashSum:
		confirmation.Unchanged = math.MaxUint64
	default:
		confirmation.NeedsDigest = true
	}
	for _, name := range otherFiles[:min(len(otherFiles), MaxNamedFiles)] {
		confirmation.OtherFiles = append(confirmation.OtherFiles, strings.ToValidUTF8(name, "?")) // CBOR text must be UTF-8
	}
	return confirmation
}

// VolumeList is a set of volumes.
type VolumeList struct {
	Volumes []cluster.VolumeID `cbor:"Volumes"`
}

// IsUnreadable reports whether the site has too few shards to read the volume.
func (s UnderReplicatedVolume) IsUnreadable() bool { return s.ReadableCount < s.RequiredCount }

// LacksNeedles reports whether the site cannot read some needle of the volume.
func (s UnderReplicatedVolume) LacksNeedles() bool { return s.IsUnreadable() || s.MissingCount > 0 }

// AddUnderReplication counts a volume under each of its problems.
func (c *VolumeCounts) AddUnderReplication(underReplication UnderReplicatedVolume) {
	switch {
	case underReplication.IsUnreadable():
		c.Unreadable++
	case underReplication.ReadableCount == underReplication.RequiredCount:
		c.AtRisk++
	case underReplication.ReadableCount < underReplication.NominalCount:
		c.Degraded++
	}
	if underReplication.MissingCount > 0 {
		c.Incomplete++
	}
	if underReplication.IsUnconfirmed {
		c.Unconfirmed++
	}
	if underReplication.ViolatesRackSpread {
		c.RackViolations++
	}
}
