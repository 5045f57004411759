package volume

import (
	"context"
	"errors"

	"github.com/mipic/haystore/internal/cluster"
)

// NeedleStatus is the result of CheckNeedle.
type NeedleStatus uint8

// The results of CheckNeedle.
const (
	// NeedleUnread means that the shard may hold the needle: the disk did not return its bytes, or they are parity.
	NeedleUnread NeedleStatus = iota
	NeedleVerified
	// NeedleBad means that the bytes were read and fail verification, or that the file ends before them.
	NeedleBad
	// NeedleAbsent means that the needle was dropped, or is outside the shard.
	NeedleAbsent
)

// MayHold reports, without I/O, whether removing the shard could destroy an intact record of the needle or an input
// for decoding it.
func (sh *Shard) MayHold(sequence cluster.Sequence) bool {
	if sh.super.isParity() {
		return sequence < sh.super.end
	}
	contents := sh.contents.Load()
	_, err := contents.locateRecord(sequence)
	isInBounds := !sh.super.hasKnownEnd() || sh.super.getFirst() <= sequence && sequence < sh.super.end
	return err == nil || contents.unreadBytes > 0 && isInBounds || sh.super.isSaltDisputed
}

// IsSaltDisputed reports whether Disk.OpenWithSalt may index further intact needles.
func (sh *Shard) IsSaltDisputed() bool { return sh.super.isSaltDisputed }

// MayBeEmbedded reports whether the record that is indexed for sequence may be the content of an earlier, damaged needle.
// Only a reader that has the volume's salt can tell.
func (sh *Shard) MayBeEmbedded(sequence cluster.Sequence) bool {
	if !sh.super.isSaltUnproven {
		return false
	}
	contents := sh.contents.Load()
	extent, err := contents.locateRecord(sequence)
	followsBadNeedle := len(contents.badNeedles) > 0 && contents.badNeedles[0] < sequence
	// An ambiguous salt admits an embedded record directly after a real one, if the bytes between them pass for padding.
	return err == nil && (followsBadNeedle || sh.super.isSaltAmbiguous && extent.Offset > 0)
}

// CheckNeedle reads one needle from the disk, past the page cache, and verifies it.
func (sh *Shard) CheckNeedle(ctx context.Context, sequence cluster.Sequence, pace Pacer) NeedleStatus {
	contents := sh.contents.Load()
	if _, err := contents.locateRecord(sequence); err != nil {
		switch {
		case sh.MayHold(sequence):
			return NeedleUnread
		case contents.isBad(sequence):
			return NeedleBad
		}
		return NeedleAbsent
	}
	run, err := sh.ReadRun(ctx, sequence, sequence+1, 0, pace)
	if err == nil {
		_, err = run.GetRecord(sequence)
		run.Data.Release()
	}
	switch {
	case err == nil:
		return NeedleVerified
	case errors.Is(err, ErrCorrupt):
		return NeedleBad
	}
	return NeedleUnread
}
