package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
)

// A reused disk comes from an earlier generation of the site, or from the other site. Its shards are unverified, and count
// in no audit, until this generation has read them in full. It does so in descending order of the volume IDs.

const (
	// verificationFileName holds the site generation, and the volume ID below which that generation has verified nothing.
	verificationFileName = "verified"
	verificationFormat   = "haystore verified 1 %d %x"
	allUnverified        = cluster.VolumeID(math.MaxUint64)
)

func encodeVerificationMark(generation cluster.SiteGeneration, unverifiedEnd cluster.VolumeID) []byte {
	text := fmt.Appendf(nil, verificationFormat, generation, uint64(unverifiedEnd))
	return fmt.Appendf(text, " %08x\n", needle.UpdateChecksum(0, text))
}

// loadUnverifiedEnd returns the volume ID below which the shards of the disk at path are unverified.
func loadUnverifiedEnd(fileSystem vfs.FS, path string, owner identity.Identity) cluster.VolumeID {
	encoded, err := vfs.ReadFile(fileSystem, filepath.Join(path, verificationFileName))
	if errors.Is(err, fs.ErrNotExist) && owner.Generation == 0 {
		return 0
	}
	var generation, end uint64
	_, _ = fmt.Sscanf(string(encoded), verificationFormat, &generation, &end)
	if !bytes.Equal(encoded, encodeVerificationMark(owner.Generation, cluster.VolumeID(end))) {
		return allUnverified
	}
	return cluster.VolumeID(end)
}

// IsReused reports whether the disk may have had unverified shards at its mount.
func (d *Disk) IsReused() bool { return d.unverifiedEnd != 0 }

// HasSentInventory reports whether a directory has committed an inventory of the disk from this process.
func (d *Disk) HasSentInventory() bool {
	d.reporter.mutex.Lock()
	defer d.reporter.mutex.Unlock()
	return d.reporter.hasSentInventory
}

// ListUnverifiedShards returns them in the order of their verification.
func (d *Disk) ListUnverifiedShards() []*Shard {
	shards := slices.DeleteFunc(d.ListShards(), func(shard *Shard) bool { return !shard.isUnverified.Load() })
	slices.SortFunc(shards, func(left, right *Shard) int {
		return cmp.Or(cmp.Compare(right.GetInfo().Volume, left.GetInfo().Volume), cmp.Compare(left.GetInfo().Shard, right.GetInfo().Shard))
	})
	return shards
}

// SaveVerificationMark lets the next process resume the verification.
func (d *Disk) SaveVerificationMark() error {
	var end cluster.VolumeID
	if shards := d.ListUnverifiedShards(); len(shards) > 0 {
		end = shards[0].GetInfo().Volume + 1
	}
	generation := d.store.directory.Client.GetIdentity().Generation
	return vfs.WriteFileAtomically(d.FS, filepath.Join(d.Path, verificationFileName), encodeVerificationMark(generation, end))
}

// MarkVerified follows a complete read of the shard, and the repair or the marking of all its damage.
func (s *Shard) MarkVerified() {
	if s.isUnverified.Swap(false) {
		s.Disk.reporter.queueChange(s)
	}
}
