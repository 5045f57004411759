// Package resumable lets an upload continue after an interruption, at any gateway of either site.
//
// An upload's state is in a register. The bytes received so far are chunks: expiring objects, each of which names its
// predecessor in place of a media type. The gateway that receives the last byte copies them into one ordinary object.
// See journal/upload-registers.md.
package resumable

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
)

const (
	// Lifetime is the time from an upload's creation until it and its chunks expire.
	Lifetime = 24 * time.Hour
	// maxChunkCount bounds the reads that complete an upload.
	maxChunkCount   = 10_000
	chunkTypePrefix = "application/x-haystore-chunk;previous="
)

// The failures that a client causes.
var (
	ErrNotFound      = errors.New("the upload is unknown, expired or terminated")
	ErrComplete      = errors.New("the upload is complete, so only its object can be deleted")
	ErrTooManyChunks = fmt.Errorf("an upload may take at most %d requests", maxChunkCount)
)

// State is the value of an upload's register.
type State struct {
	Length    int64         `cbor:"1,keyasint"`
	MediaType string        `cbor:"2,keyasint"`
	ObjectTTL time.Duration `cbor:"3,keyasint,omitempty"`
	// Metadata is the client's, and opaque.
	Metadata string `cbor:"4,keyasint,omitempty"`
	// Slot takes the finished object.
	Slot objects.Slot `cbor:"5,keyasint"`

	// ExpiresUnix is zero once the upload is terminated.
	ExpiresUnix int64 `cbor:"6,keyasint"`
	// Offset bytes are durable, in ChunkCount chunks that end with LastChunk or in the object ObjectID. Both are unsigned.
	Offset     int64  `cbor:"7,keyasint"`
	ChunkCount int    `cbor:"8,keyasint,omitempty"`
	LastChunk  string `cbor:"9,keyasint,omitempty"`
	ObjectID   string `cbor:"10,keyasint,omitempty"`
	// IsCompleting bars a termination, which would leave an object whose ID nobody gets.
	IsCompleting bool `cbor:"11,keyasint,omitempty"`
}

// Upload is one request's view of a resumable upload.
type Upload struct {
	State
	// ID is unguessable, and permits every operation on the upload.
	ID string
	// Object is set once the upload is complete.
	Object *objectid.ID

	objects  *objects.Service
	register *register.Register
}

// Create starts an upload in the gateway's site. It takes the fields of initial up to Slot, which may be zero.
func Create(ctx context.Context, service *objects.Service, initial State) (*Upload, error) {
	now, err := service.ExpiryClock.GetTime()
	if err != nil {
		return nil, err
	}
	name := objects.RegisterName{Site: service.Client.GetIdentity().Site}
	_, _ = rand.Read(name.Key[:]) // documented never to fail
	u := &Upload{State: initial, ID: fmt.Sprintf("%s%x", name.Site, name.Key), objects: service}
	u.ExpiresUnix = now.Add(Lifetime).Unix()
	if u.Slot == (objects.Slot{}) {
		u.Slot = objects.Slot{Name: objects.RegisterName{Site: name.Site, Key: objects.DeriveRegisterKey("resumable", name.Key[:])}, Lifetime: Lifetime}
	} else if err := service.CountSlotUpload(ctx, u.Slot, u.getOwner()); err != nil {
		return nil, err
	}
	if err = u.openRegister(ctx, name); err != nil {
		return nil, err
	}
	encoded := objects.EncodeRecord(u.State)
	if _, err = u.register.UpdateValue(ctx, func([]byte, bool) ([]byte, error) { return encoded, nil }); err == nil && u.Length == 0 {
		err = u.completeObject(ctx, strings.NewReader(""))
	}
	return u, err
}

// Open returns the upload with the given ID.
func Open(ctx context.Context, service *objects.Service, id string) (*Upload, error) {
	var name objects.RegisterName
	if len(id) != 1+hex.EncodedLen(len(name.Key)) || name.Site.UnmarshalText([]byte(id[:1])) != nil {
		return nil, ErrNotFound
	}
	if _, err := hex.Decode(name.Key[:], []byte(id[1:])); err != nil {
		return nil, ErrNotFound
	}
	now, err := service.ExpiryClock.GetTime()
	if err != nil {
		return nil, err
	}
	u := &Upload{ID: id, objects: service}
	if err = u.openRegister(ctx, name); err != nil {
		return nil, err
	}
	if err = u.loadState(u.register.ReadValue(ctx)); err == nil && now.Unix() >= u.ExpiresUnix {
		if u.ExpiresUnix == 0 {
			u.discardRecordedChunks(ctx) // the termination may have had an unknown outcome
		}
		err = ErrNotFound
	}
	if err == nil && u.IsCompleting && u.ObjectID == "" {
		// A completion may have failed after it filled the slot. Otherwise the client resumes at Offset.
		if id, slotErr := service.ConfirmSlotObject(ctx, u.Slot, u.getOwner()); slotErr == nil {
			err = u.recordObject(ctx, id, "", nil)
		}
	}
	return u, err
}

// getOwner identifies the upload in its slot, without revealing its ID.
func (u *Upload) getOwner() uint64 {
	key := objects.DeriveRegisterKey("resumable owner", []byte(strings.ToLower(u.ID)))
	return binary.LittleEndian.Uint64(key[:])
}

// openRegister hashes the upload's ID, so that the holders' logs do not reveal it.
func (u *Upload) openRegister(ctx context.Context, name objects.RegisterName) (err error) {
	name.Key = objects.DeriveRegisterKey("resumable state", name.Key[:])
	u.register, err = u.objects.OpenRegister(ctx, name, Lifetime)
	return err
}

// loadState takes the result of an operation on the register.
func (u *Upload) loadState(value []byte, err error) error {
	state, err := objects.DecodeRecord[State](value, err)
	if err != nil {
		return err
	}
	if state.ObjectID != "" {
		id, err := u.objects.SignRecordedID(state.ObjectID)
		if err != nil {
			return err
		}
		u.Object = &id
	}
	u.State = state
	return nil
}

// updateState applies change to the latest state of a live upload.
func (u *Upload) updateState(ctx context.Context, change func(*State) error) error {
	return u.loadState(u.register.UpdateValue(ctx, func(current []byte, _ bool) ([]byte, error) {
		state, err := objects.DecodeRecord[State](current, nil)
		if err != nil || state.ExpiresUnix == 0 {
			return nil, cmp.Or(err, ErrNotFound)
		}
		err = change(&state)
		return objects.EncodeRecord(state), err
	}))
}

// AppendBytes continues the upload at its offset with body, which must fail rather than exceed the upload's length. It
// keeps what has arrived even if body fails, and completes the object with its last byte.
func (u *Upload) AppendBytes(ctx context.Context, body io.Reader) error {
	for u.ObjectID == "" {
		if hasMore, err := u.appendChunk(ctx, body); !hasMore {
			return err
		}
	}
	return nil
}

// appendChunk receives into the spool, because only the end of the bytes tells whether they need a chunk of their own.
func (u *Upload) appendChunk(ctx context.Context, body io.Reader) (hasMore bool, _ error) {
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
		return false, u.completeObject(ctx, file)
	case end == u.Offset:
		return false, bodyErr
	case u.ChunkCount >= maxChunkCount:
		return false, ErrTooManyChunks
	}
	chunk, err := u.storeObject(ctx, end-u.Offset, objects.Content{Body: file, MediaType: chunkTypePrefix + u.LastChunk, ExpiresUnix: uint32(u.ExpiresUnix)}, nil)
	if err != nil {
		return false, err
	}
	// A stalled request may overlap with the client's next one. Both have the same bytes, so the longer chain counts.
	advanced := u.State
	advanced.Offset, advanced.ChunkCount, advanced.LastChunk = end, u.ChunkCount+1, chunk.FormatUnsigned()
	err = u.updateState(ctx, func(state *State) error {
		if state.Offset < end {
			state.Offset, state.ChunkCount, state.LastChunk = advanced.Offset, advanced.ChunkCount, advanced.LastChunk
		}
		return nil
	})
	if errors.Is(err, ErrNotFound) || u.ObjectID != "" {
		u.objects.Deletion.DiscardNeedles(chunk.Needle)
	} else if err == nil {
		u.State = advanced
	}
	err = cmp.Or(err, bodyErr)
	return err == nil && file.GetSize() == capacity, err
}

// storeObject never refuses for load, since the client has already sent the bytes.
func (u *Upload) storeObject(ctx context.Context, size int64, content objects.Content, slot *objects.Slot) (objectid.ID, error) {
	upload, err := u.objects.AdmitUpload(ctx, size, 0)
	if err != nil {
		return objectid.ID{}, err
	}
	defer upload.Close()
	// A client that has gone can still ask for the result.
	content.IsAbandoned = func() bool { return false }
	content.VerifyBody = func(uint32) error {
		if slot == nil {
			return nil
		}
		return u.updateState(ctx, func(state *State) error {
			state.IsCompleting = true
			return nil
		})
	}
	if slot == nil {
		return upload.StoreObject(content)
	}
	proposal := u.objects.PrepareProposal(*slot)
	proposal.Owner = u.getOwner()
	return upload.FillSlot(proposal, content)
}

// completeObject stores the chunks followed by rest.
func (u *Upload) completeObject(ctx context.Context, rest io.Reader) error {
	ownLastChunk := u.LastChunk
	chunks, err := u.listChunks(ctx, ownLastChunk)
	if err != nil {
		return err
	}
	received := u.objects.NewContentReader(ctx, chunks...)
	defer received.Close()
	id, err := u.storeObject(ctx, u.Length, objects.Content{Body: io.MultiReader(received, rest), MediaType: u.MediaType, TTL: u.ObjectTTL}, &u.Slot)
	if err != nil {
		return err
	}
	return u.recordObject(ctx, id, ownLastChunk, chunks)
}

// recordObject completes the upload with the slot's object. It deletes chunks, which end with ownLastChunk, and the recorded chain.
func (u *Upload) recordObject(ctx context.Context, id objectid.ID, ownLastChunk string, chunks []objectid.ID) error {
	err := u.updateState(ctx, func(state *State) error {
		state.Offset, state.ObjectID = state.Length, cmp.Or(state.ObjectID, id.FormatUnsigned())
		return nil
	})
	if err != nil {
		return err
	}
	if u.LastChunk != ownLastChunk {
		overlapping, _ := u.listChunks(ctx, u.LastChunk) // the rest expire
		chunks = append(chunks, overlapping...)
	}
	u.discardChunks(chunks)
	return nil
}

// listChunks returns the chain that ends with last, in the order of its bytes. After an error it returns part of it.
func (u *Upload) listChunks(ctx context.Context, last string) (chunks []objectid.ID, _ error) {
	for last != "" {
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

// Terminate ends an unfinished upload and deletes its chunks.
func (u *Upload) Terminate(ctx context.Context) error {
	isProposed := false
	err := u.updateState(ctx, func(state *State) error {
		if state.IsCompleting {
			return ErrComplete
		}
		state.ExpiresUnix = 0
		u.State, isProposed = *state, true
		return nil
	})
	// A repeated round finds the termination of its predecessor.
	if err == nil || isProposed && errors.Is(err, ErrNotFound) {
		u.discardRecordedChunks(ctx)
		return nil
	}
	return err
}

func (u *Upload) discardRecordedChunks(ctx context.Context) {
	chunks, _ := u.listChunks(ctx, u.LastChunk) // the rest expire
	u.discardChunks(chunks)
}
