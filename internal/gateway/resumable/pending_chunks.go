package resumable

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
)

const (
	// maxListedChunks bounds State.PendingChunks and State.UnusedChunks.
	maxListedChunks = 8
	// overflowToken replaces the tokens beyond maxListedChunks, and is never removed.
	overflowToken = 0
	// maxVolumeExpiryDelay is how long a volume may outlast its expiring objects.
	maxVolumeExpiryDelay = 12 * 24 * time.Hour
)

// announceChunk must precede the append of a chunk, so that the completion knows of it even after a crash.
func (u *Upload) announceChunk(ctx context.Context, token uint64) error {
	return u.updateState(ctx, func(state *State) error {
		if state.ObjectID != "" || slices.Contains(state.PendingChunks, token) {
			return nil
		}
		if len(state.PendingChunks) >= maxListedChunks {
			state.PendingChunks = []uint64{overflowToken}
		}
		state.PendingChunks = append(state.PendingChunks, token)
		return nil
	})
}

func (s *State) removeToken(token uint64) {
	s.PendingChunks = slices.DeleteFunc(s.PendingChunks, func(pending uint64) bool { return pending == token })
}

// settleChunk discards chunk if the state still has its token, which the change that records a chunk removes. The
// request that stored chunk must have stopped trying to record it.
func (u *Upload) settleChunk(ctx context.Context, token uint64, chunk objectid.ID) (isDiscarded bool, _ error) {
	own := chunk.FormatUnsigned()
	err := u.updateState(ctx, func(state *State) error {
		if slices.Contains(state.PendingChunks, token) && len(state.UnusedChunks) < maxListedChunks {
			state.removeToken(token)
			state.UnusedChunks = append(state.UnusedChunks, own)
		}
		return nil
	})
	if err != nil || !slices.Contains(u.UnusedChunks, own) {
		return false, err
	}
	u.discardUnusedChunk(ctx, chunk)
	return true, nil
}

func (u *Upload) discardUnusedChunk(ctx context.Context, chunk objectid.ID) {
	if u.Object != nil {
		u.objects.Deletion.LinkCopies(ctx, u.Object.Needle, chunk)
	}
	u.objects.Deletion.DiscardNeedles(chunk.Needle)
}

// queueSettlement repeats settleChunk in the background until the register answers.
func (u *Upload) queueSettlement(token uint64, chunk objectid.ID) {
	background := *u
	background.register = new(*u.register)
	u.objects.Settler.QueueChunk(chunk.Needle, func(ctx context.Context) error {
		if _, err := background.settleChunk(ctx, token, chunk); !errors.Is(err, ErrNotFound) && !errors.Is(err, register.ErrMayBeLost) {
			return err
		}
		return nil // the chunk expires
	})
}

// linkUnrecordedChunks makes the erasure check of the object id cover the chunks outside the chain. For those with
// unknown IDs, it links the object to its own needle, with the time by which their volumes have expired.
func (u *Upload) linkUnrecordedChunks(ctx context.Context, id objectid.ID) {
	var copies []objectid.ID
	for _, unused := range u.UnusedChunks {
		if chunk, err := objectid.Parse(unused); err == nil {
			copies = append(copies, chunk)
		}
	}
	if marker := id; len(u.PendingChunks) > 0 {
		// A directory keeps the link to a manifest even after that volume has expired.
		marker.IsManifest, marker.ExpiresUnix = true, uint32(time.Unix(u.ExpiresUnix, 0).Add(maxVolumeExpiryDelay).Unix())
		copies = append(copies, marker)
	}
	u.objects.Deletion.LinkCopies(ctx, id.Needle, copies...)
}
