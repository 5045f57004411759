package resumable

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
)

const (
	// maxTokenCount bounds State.PendingChunks.
	maxTokenCount = 32
	// overflowToken replaces the tokens beyond maxTokenCount, and is never removed. Random tokens are odd.
	overflowToken = 0
)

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

func (s *State) hasUnrecordedChunks() bool {
	return len(s.PendingChunks)+len(s.Version3UnusedChunks) > 0
}

// hasSameChunks reports whether the links for other also cover s.
func (s *State) hasSameChunks(other State) bool {
	return s.LastChunk == other.LastChunk && s.hasUnrecordedChunks() == other.hasUnrecordedChunks() && s.HasChunkOrigins == other.HasChunkOrigins
}

// listUnrecordedChunks returns the copy of the object id that stands for the chunks outside the chain, if there may be any.
func (u *Upload) listUnrecordedChunks(id objectid.ID) []objectid.ID {
	switch {
	case !u.hasUnrecordedChunks():
		return nil
	case u.HasChunkOrigins:
		return []objectid.ID{objects.NewChunkGroupID(u.getOwner())}
	}
	return []objectid.ID{objects.NewUnknownChunksID(id, time.Unix(u.ExpiresUnix, 0))}
}
