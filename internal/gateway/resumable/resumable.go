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
	"strings"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
)

const (
	// Lifetime is the time from an upload's creation until it and its chunks expire.
	Lifetime = objects.ChunkLifetime
	// maxChunkCount bounds the reads that complete an upload.
	maxChunkCount   = 10_000
	chunkTypePrefix = "application/x-haystore-chunk;previous="
)

// The failures that a client causes.
var (
	ErrNotFound      = errors.New("the upload is unknown, expired or terminated")
	ErrComplete      = errors.New("the upload is complete, so only its object can be deleted")
	ErrOverlap       = errors.New("another request has moved the upload's offset")
	ErrCompleting    = errors.New("another request is completing the upload")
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
	// IsCompleting bars a termination, which would leave an object whose ID nobody gets, until Lease ends.
	IsCompleting bool  `cbor:"11,keyasint,omitempty"`
	Lease        Lease `cbor:"12,keyasint,omitzero"`
	// PendingChunks has a random token for each chunk that may be stored, but is neither in the chain nor in UnusedChunks.
	PendingChunks []uint64 `cbor:"13,keyasint,omitempty"`
	// UnusedChunks has the unsigned IDs of discarded chunks, which the completion links to the object.
	UnusedChunks []string `cbor:"14,keyasint,omitempty"`
	// PriorLossUnix is the register's LossUnix at the upload's creation. That loss cannot affect the upload.
	PriorLossUnix int64 `cbor:"20,keyasint,omitempty"`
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
	// openedAt is the confirmed time of Create or Open.
	openedAt time.Time
}

// Create starts an upload in the gateway's site. It takes the fields of initial up to Slot, which may be zero.
func Create(ctx context.Context, service *objects.Service, initial State) (*Upload, error) {
	now, err := service.AwaitConfirmedTime(ctx)
	if err != nil {
		return nil, err
	}
	name := objects.RegisterName{Site: service.Client.GetIdentity().Site}
	_, _ = rand.Read(name.Key[:]) // documented never to fail
	u := &Upload{State: initial, ID: fmt.Sprintf("%s%x", name.Site, name.Key), objects: service, openedAt: now}
	u.ExpiresUnix = now.Add(Lifetime).Unix()
	if u.Slot == (objects.Slot{}) {
		u.Slot = objects.Slot{Name: objects.RegisterName{Site: name.Site, Key: objects.DeriveRegisterKey("resumable", name.Key[:])}, Lifetime: Lifetime}
	}
	// This also creates the slot's register, which a full table would refuse at the completion.
	if err := service.CountSlotUpload(ctx, u.Slot, u.getOwner(), u.Length); err != nil {
		return nil, err
	}
	if err = u.openRegister(ctx, name); err != nil {
		return nil, err
	}
	u.PriorLossUnix = u.register.Holders.LossUnix
	encoded := objects.EncodeRecord(u.State)
	if _, err = u.register.UpdateValue(ctx, func([]byte, bool) ([]byte, error) { return encoded, nil }); err == nil && u.Length == 0 {
		err = u.completeObject(ctx, strings.NewReader(""), func() bool { return true })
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
	now, err := service.AwaitConfirmedTime(ctx)
	if err != nil {
		return nil, err
	}
	u := &Upload{ID: id, objects: service, openedAt: now}
	if err = u.openRegister(ctx, name); err != nil {
		return nil, err
	}
	if err = u.loadState(u.register.ReadValue(ctx)); err == nil && now.Unix() >= u.ExpiresUnix {
		if u.ExpiresUnix == 0 {
			u.discardRecordedChunks(ctx) // the termination may have had an unknown outcome
		}
		err = ErrNotFound
	}
	if err == nil {
		// If the slot has no object of the upload or does not answer, the client resumes at Offset.
		if id, slotErr := u.findUnrecordedObject(ctx); slotErr == nil {
			err = u.recordObject(ctx, id, "", nil)
		}
	}
	return u, err
}

// findUnrecordedObject returns the object of a completion that failed after it had filled the slot, or objects.ErrSlotUndecided.
func (u *Upload) findUnrecordedObject(ctx context.Context) (objectid.ID, error) {
	if !u.IsCompleting || u.ObjectID != "" {
		return objectid.ID{}, objects.ErrSlotUndecided
	}
	return u.objects.ConfirmSlotObject(ctx, u.Slot, u.getOwner())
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
	} else if err = u.checkLoss(state); err != nil {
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

// reloadState reads the latest state of a live upload.
func (u *Upload) reloadState(ctx context.Context) error {
	if err := u.loadState(u.register.ReadValue(ctx)); err != nil || u.ExpiresUnix != 0 {
		return err
	}
	return ErrNotFound
}

// updateState applies change to the latest state of a live upload.
func (u *Upload) updateState(ctx context.Context, change func(*State) error) error {
	return u.loadState(u.register.UpdateValue(ctx, func(current []byte, _ bool) ([]byte, error) {
		state, err := objects.DecodeRecord[State](current, nil)
		if err = cmp.Or(err, u.checkLoss(state)); err != nil || state.ExpiresUnix == 0 {
			return nil, cmp.Or(err, ErrNotFound)
		}
		err = change(&state)
		return objects.EncodeRecord(state), err
	}))
}

// storeObject never refuses for load, since the client has already sent the bytes.
func (u *Upload) storeObject(ctx context.Context, size int64, content objects.Content, slot *objects.Slot) (objectid.ID, error) {
	upload, err := u.objects.AdmitUpload(ctx, size, 0)
	if err != nil {
		return objectid.ID{}, err
	}
	defer upload.Close()
	if slot == nil {
		return upload.StoreObject(content)
	}
	proposal := u.objects.PrepareProposal(*slot)
	proposal.Owner = u.getOwner()
	return upload.FillSlot(proposal, content)
}

// completeObject stores the chunks followed by rest, unless another request does. It goes on after the client has gone,
// which can still ask for the result.
func (u *Upload) completeObject(ctx context.Context, rest io.Reader, shouldStopWaiting func() bool) error {
	ownLastChunk := u.LastChunk
	if err := u.acquireLease(ctx, shouldStopWaiting); err != nil || u.ObjectID != "" {
		return err
	}
	id, chunks, err := u.copyChunks(ctx, ownLastChunk, rest)
	if err == nil {
		return u.recordObject(ctx, id, ownLastChunk, chunks)
	}
	if releaseErr := u.releaseLease(ctx); errors.Is(releaseErr, ErrNotFound) || u.ObjectID != "" {
		return releaseErr
	}
	return err
}

// copyChunks fills the slot with the chain that ends with lastChunk, followed by rest. It renews the request's lease meanwhile.
func (u *Upload) copyChunks(ctx context.Context, lastChunk string, rest io.Reader) (id objectid.ID, chunks []objectid.ID, err error) {
	renewer := u.startRenewals(ctx)
	defer renewer.stopRenewals()
	if chunks, err = u.listChunks(renewer.ctx, lastChunk, ""); err != nil {
		return id, nil, err
	}
	received := u.objects.NewContentReader(renewer.ctx, chunks...)
	defer received.Close()
	id, err = u.storeObject(renewer.ctx, u.Length, objects.Content{
		Body: io.MultiReader(received, rest), MediaType: u.MediaType, TTL: u.ObjectTTL,
		VerifyBody: func(uint32) error { return renewer.renewLease(true) }, IsAbandoned: renewer.isTerminated,
	}, &u.Slot)
	if err != nil {
		err = cmp.Or(context.Cause(renewer.ctx), err)
	}
	return id, chunks, err
}

// recordObject completes the upload with the slot's object. It deletes chunks, which end with ownLastChunk, and the recorded chain.
func (u *Upload) recordObject(ctx context.Context, id objectid.ID, ownLastChunk string, chunks []objectid.ID) error {
	u.objects.Deletion.LinkCopies(ctx, id.Needle, chunks...)
	u.linkUnrecordedChunks(ctx, id)
	err := u.updateState(ctx, func(state *State) error {
		state.Offset, state.ObjectID = state.Length, cmp.Or(state.ObjectID, id.FormatUnsigned())
		state.Lease.IsActive = false
		return nil
	})
	if err != nil {
		return err
	}
	u.linkUnrecordedChunks(ctx, id)                          // the state may have gained some
	later, _ := u.listChunks(ctx, u.LastChunk, ownLastChunk) // the rest expire
	u.objects.Deletion.LinkCopies(ctx, id.Needle, later...)
	u.discardChunks(append(chunks, later...))
	return nil
}

// Terminate ends an unfinished upload and deletes its chunks.
func (u *Upload) Terminate(ctx context.Context) error {
	if err := u.settleCompletion(ctx); err != nil {
		return err
	}
	ended, isProposed := u.Lease, false
	err := u.updateState(ctx, func(state *State) error {
		switch {
		case state.ObjectID != "", state.IsCompleting && state.Lease == Lease{}: // cluster version 2 does not record a failure
			return ErrComplete
		case state.IsCompleting && state.Lease != ended:
			return ErrCompleting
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
	chunks, _ := u.listChunks(ctx, u.LastChunk, "") // the rest expire
	u.discardChunks(chunks)
}

// settleCompletion returns nil once a completion that may have filled the slot has ended, and its object is recorded if it has one.
func (u *Upload) settleCompletion(ctx context.Context) error {
	if !u.IsCompleting {
		return nil
	}
	if err := u.waitForLease(ctx, func() bool { return true }); err != nil {
		return err
	}
	id, err := u.findUnrecordedObject(ctx)
	if errors.Is(err, objects.ErrSlotUndecided) {
		return nil
	} else if err != nil {
		return err
	}
	return u.recordObject(ctx, id, "", nil)
}
