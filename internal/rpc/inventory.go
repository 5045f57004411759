package rpc

import (
	"context"
	"encoding/binary"
	"hash/fnv"

	"github.com/mipic/haystore/internal/cluster"
)

// DigestInventory returns the digest of the copies that are committed for a disk. A store with many copies uses it
// to leave the unchanged ones out of its inventory. It answers CodeConflict unless the process is registered.
var DigestInventory = NewDirectoryMethod[DigestInventoryRequest, InventoryDigest]("DigestInventory", AllowLocalNode|LeaderOnly)

// DigestInventoryRequest names a disk and the process that has mounted it.
type DigestInventoryRequest struct {
	Process cluster.ProcessID `cbor:"Process"`
	Disk    cluster.DiskID    `cbor:"Disk"`
}

// InventoryDigest divides copies into buckets by their IDs, and holds the sum of the hashes in each bucket.
type InventoryDigest [64]uint64

// BucketSet has one bit for each bucket of an InventoryDigest.
type BucketSet uint64

func getBucket(id cluster.CopyID) int { return int(id % cluster.CopyID(len(InventoryDigest{}))) }

// ContainsCopy reports whether the copy's bucket is in the set.
func (s BucketSet) ContainsCopy(id cluster.CopyID) bool { return s>>getBucket(id)&1 != 0 }

// AddCopy adds the copy's hash to its bucket.
func (d *InventoryDigest) AddCopy(report CopyReport) {
	d[getBucket(report.Info.Copy)] += HashCopy(report)
}

// HashCopy hashes the copy's identifiers and the fields that can change. An open copy has no length yet.
// The directory stores sums of these hashes, so the function is part of its format.
func HashCopy(report CopyReport) uint64 {
	fields := [...]uint64{uint64(report.Info.Volume), uint64(report.Info.Copy), 0, 0, 0}
	if !report.Open {
		fields[2], fields[3] = uint64(report.End)+1, uint64(report.SizeBytes)
	}
	if report.Damaged {
		fields[4] = 1
	}
	encoded := make([]byte, 0, 8*len(fields))
	for _, field := range fields {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	hash := fnv.New64a()
	_, _ = hash.Write(encoded) // documented never to fail
	return hash.Sum64()
}

// omitCommitted returns a complete inventory without the buckets that equal those of committed.
func (r ReportCopiesRequest) omitCommitted(committed InventoryDigest) ReportCopiesRequest {
	var held InventoryDigest
	for _, report := range r.Copies {
		held.AddCopy(report)
	}
	for bucket := range held {
		if held[bucket] == committed[bucket] {
			r.Unchanged |= 1 << bucket
		}
	}
	all := r.Copies
	r.Copies = nil
	for _, report := range all {
		if !r.Unchanged.ContainsCopy(report.Info.Copy) {
			r.Copies = append(r.Copies, report)
		}
	}
	return r
}

// minDigestedCopies is the size of an inventory from which a digest saves more than its call costs.
const minDigestedCopies = 32

// SendCopyReport calls ReportCopies, and first shrinks a large inventory to what differs from the directory's records.
func SendCopyReport(ctx context.Context, directory *DirectoryClient, request ReportCopiesRequest) error {
	if request.Inventory && len(request.Copies) >= minDigestedCopies {
		committed, err := DigestInventory.CallDirectory(ctx, directory, DigestInventoryRequest{Process: request.Process, Disk: request.Disk})
		if err != nil {
			return err
		}
		request = request.omitCommitted(committed)
	}
	_, err := ReportCopies.CallDirectory(ctx, directory, request)
	return err
}
