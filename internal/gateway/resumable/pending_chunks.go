package resumable

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
)

const (
	// maxListedChunks bounds State.UnusedChunks, and maxTokenCount bounds State.PendingChunks.
	maxListedChunks, maxTokenCount = 8, 32
	// overflowToken replaces the tokens beyond maxTokenCount, and is never removed.
	overflowToken = 0
	// movedChunksToken stands for the chunks of moveUnusedChunks. Random tokens are odd.
	movedChunksToken = 2
)

var errMovedChunksUnknown = errors.New("the directory has no link to the moved chunks")

// announceChunk must precede the append of a chunk, so that the completion knows of it even after a crash.
func (u *Upload) announceChunk(ctx context.Context, token uint64) error {
	return u.updateState(ctx, func(state *State) error {
		if state.ObjectID != "" || slices.Contains(state.PendingChunks, token) {
			return nil
		}
		if len(state.PendingChunks) >= maxTokenCount {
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
	if err == nil && slices.Contains(u.PendingChunks, token) {
		if err = u.moveUnusedChunks(ctx); err == nil {
			return u.settleChunk(ctx, token, chunk)
		}
	}
	if err != nil || !slices.Contains(u.UnusedChunks, own) {
		return false, err
	}
	u.discardUnusedChunk(ctx, chunk)
	return true, nil
}

// moveUnusedChunks shortens a full State.UnusedChunks to its first chunk, to which it links the others in the directories.
func (u *Upload) moveUnusedChunks(ctx context.Context) error {
	chunks, err := parseChunks(u.UnusedChunks)
	if err != nil {
		return err
	}
	if err = u.objects.Deletion.CommitCopies(ctx, chunks[0].Needle, chunks[1:]...); err != nil {
		return err
	}
	moved := u.UnusedChunks[1:]
	return u.updateState(ctx, func(state *State) error {
		state.UnusedChunks = slices.DeleteFunc(state.UnusedChunks, func(unused string) bool { return slices.Contains(moved, unused) })
		if !slices.Contains(state.PendingChunks, movedChunksToken) {
			state.PendingChunks = append(state.PendingChunks, movedChunksToken)
		}
		return nil
	})
}

func parseChunks(unsignedIDs []string) (chunks []objectid.ID, _ error) {
	for _, unsigned := range unsignedIDs {
		chunk, err := objectid.Parse(unsigned)
		if err != nil {
			return chunks, err
		}
		chunks = append(chunks, chunk)
	}
	return chunks, nil
}

// listUnusedChunks includes those of moveUnusedChunks. After an error it returns part of them.
func (u *Upload) listUnusedChunks(ctx context.Context) ([]objectid.ID, error) {
	chunks, err := parseChunks(u.UnusedChunks)
	if err != nil || len(chunks) == 0 || !slices.Contains(u.PendingChunks, movedChunksToken) {
		return chunks, err
	}
	movedIDs, err := u.objects.Deletion.ListCopies(ctx, chunks[0].Needle)
	if len(movedIDs) == 0 {
		return chunks, cmp.Or(err, errMovedChunksUnknown)
	}
	moved, err := parseChunks(movedIDs)
	return append(chunks, moved...), err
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
	copies, err := u.listUnusedChunks(ctx)
	if err != nil || slices.ContainsFunc(u.PendingChunks, func(token uint64) bool { return token != movedChunksToken }) {
		copies = append(copies, objects.NewUnknownChunksID(id, time.Unix(u.ExpiresUnix, 0)))
	}
	u.objects.Deletion.LinkCopies(ctx, id.Needle, copies...)
}
