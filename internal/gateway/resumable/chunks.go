package resumable

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
)

// AppendBytes continues the upload at its offset with body, which must fail rather than exceed the upload's length. It
// keeps what has arrived even if body fails, and completes the object with its last byte. If another request is
// completing it, AppendBytes waits for that one until shouldStopWaiting.
func (u *Upload) AppendBytes(ctx context.Context, body io.Reader, shouldStopWaiting func() bool) error {
	for u.ObjectID == "" {
		if hasMore, err := u.appendChunk(ctx, body, shouldStopWaiting); !hasMore {
			return err
		}
	}
	return nil
}

// appendChunk receives into the spool, because only the end of the bytes tells whether they need a chunk of their own.
func (u *Upload) appendChunk(ctx context.Context, body io.Reader, shouldStopWaiting func() bool) (hasMore bool, _ error) {
	capacity := int(min(u.Length-u.Offset, manifest.PartSize))
	file, err := u.objects.Spool.CreateFile(capacity)
	if err != nil {
		return false, err
	}
	defer file.Close()
	bodyErr := file.FillFrom(body)
	end := u.Offset + int64(file.GetSize())
	switch {
	case end == u.Length:
		if _, err := io.Copy(io.Discard, body); err != nil {
			return false, err
		}
		return false, u.completeObject(ctx, file, shouldStopWaiting)
	case end == u.Offset:
		return false, bodyErr
	case u.ChunkCount >= maxChunkCount:
		return false, ErrTooManyChunks
	}
	if err = u.skipRecordedBytes(ctx, file); err == nil && u.Offset < end {
		err = u.storeChunk(ctx, file, end)
	}
	if err == nil || errors.Is(err, ErrOverlap) {
		err = cmp.Or(bodyErr, err)
	}
	return err == nil && file.GetSize() == capacity, err
}

// skipRecordedBytes advances received and the upload's state past the chunks that other requests have recorded meanwhile,
// as a stalled one does after its client has resumed. Those chunks must match the start of received.
func (u *Upload) skipRecordedBytes(ctx context.Context, received io.Reader) error {
	offset, previous := u.Offset, u.LastChunk
	if err := u.reloadState(ctx); err != nil || u.ObjectID != "" {
		return err
	}
	chunks, err := u.listChunks(ctx, u.LastChunk, previous)
	if err != nil {
		return err
	}
	for _, chunk := range chunks {
		checksum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
		count, err := io.Copy(checksum, io.LimitReader(received, chunk.Size))
		if offset += count; err != nil || checksum.Sum32() != chunk.Checksum {
			return cmp.Or(err, ErrOverlap)
		}
	}
	if offset != u.Offset {
		return ErrOverlap
	}
	return nil
}

// storeChunk stores the bytes from the upload's offset to end. It deletes the chunk unless that extends the recorded chain.
func (u *Upload) storeChunk(ctx context.Context, received io.Reader, end int64) error {
	previous, size, token := u.LastChunk, end-u.Offset, rand.Uint64()|1
	if err := u.verifyAccess(); err != nil {
		return err
	}
	if err := u.announceChunk(ctx, token); err != nil || u.ObjectID != "" {
		return err
	}
	chunk, err := u.storeObject(ctx, size, objects.Content{
		Body: received, MediaType: chunkTypePrefix + previous, ExpiresUnix: uint32(u.ExpiresUnix),
		VerifyBody: func(uint32) error { return nil }, IsAbandoned: func() bool { return false },
	}, nil)
	if err != nil {
		return err
	}
	own := chunk.FormatUnsigned()
	defer func() { u.recordOutcome(u.LastChunk == own) }()
	err = u.updateState(ctx, func(state *State) error {
		if state.LastChunk == previous && state.ObjectID == "" {
			state.Offset, state.ChunkCount, state.LastChunk = end, state.ChunkCount+1, own
			state.removeToken(token)
		}
		return nil
	})
	switch {
	case errors.Is(err, ErrNotFound) || u.ObjectID != "":
		u.objects.Deletion.DiscardNeedles(chunk.Needle)
		return err
	case err != nil || u.LastChunk == own:
		return err
	}
	// Another request may have extended the chain between two rounds of the update, after the first had recorded the chunk.
	recorded, err := u.listChunks(ctx, u.LastChunk, previous)
	if err == nil && !slices.Contains(recorded, chunk) {
		u.objects.Deletion.DiscardNeedles(chunk.Needle)
	}
	return cmp.Or(err, ErrOverlap)
}

// listChunks returns the chain that follows previous and ends with last, in the order of its bytes. After an error it
// returns part of it.
func (u *Upload) listChunks(ctx context.Context, last, previous string) (chunks []objectid.ID, _ error) {
	for last != "" && last != previous {
		id, err := u.objects.SignRecordedID(last)
		if err != nil {
			return chunks, err
		}
		chunks = append(chunks, id)
		download, err := u.objects.OpenObject(ctx, id, objects.Range{})
		if err != nil {
			return chunks, err
		}
		last = strings.TrimPrefix(string(download.MediaType), chunkTypePrefix)
		download.Close()
	}
	slices.Reverse(chunks)
	return chunks, nil
}

func (u *Upload) discardChunks(chunks []objectid.ID) {
	for _, chunk := range chunks {
		u.objects.Deletion.DiscardNeedles(chunk.Needle)
	}
}
