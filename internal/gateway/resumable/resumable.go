// Package resumable lets an upload continue after an interruption, at any gateway of either site.
//
// An upload's state is in a register. The bytes received so far are chunks: expiring objects, each of which names its
// predecessor in place of a media type. The gateway that receives the last byte copies them into one ordinary object.
// See journal/decisions/gateway/upload-registers.md.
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

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/storedheaders"
	"github.com/mipic/haystore/internal/gateway/ledger"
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
	// Headers is a storedheaders.Fields, which need not be valid UTF-8.
	Headers []byte `cbor:"24,keyasint,omitempty"`
	// Tenant owns the object and the chunks.
	Tenant cluster.TenantID `cbor:"25,keyasint,omitempty"`
	// AccessKey names the key whose revocation ends the upload. A build of cluster version 4 drops it.
	AccessKey string `cbor:"30,keyasint,omitempty"`
	// IdempotencyRecord takes the finished object.
	IdempotencyRecord objects.IdempotencyRecord `cbor:"5,keyasint"`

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
	// PendingChunks has a random token for each chunk that may be stored, but is not in the chain.
	PendingChunks []uint64 `cbor:"13,keyasint,omitempty"`
	// Version3UnusedChunks has further such chunks, whose tokens a build of cluster version 3 has removed.
	Version3UnusedChunks []string `cbor:"14,keyasint,omitempty"`
	// HasChunkOrigins is set if each chunk names the upload. Cluster version 3 left it clear.
	HasChunkOrigins bool `cbor:"15,keyasint,omitempty"`
	// PriorLossUnix is the register's LossUnix or RestartUnix at the upload's creation. That loss cannot affect the upload.
	PriorLossUnix int64 `cbor:"20,keyasint,omitempty"`
}

// Upload is one request's view of a resumable upload.
type Upload struct {
	State
	// ID is unguessable, and permits every operation on the upload.
	ID string
	// Object is set once the upload is complete.
	Object *objectid.ID
	// CheckAccess, unless nil, may refuse a chunk or the completion after its last byte.
	CheckAccess func() error

	objects  *objects.Service
	register *register.Register
	// openedAt is the confirmed time of Create or Open.
	openedAt time.Time
	// stored is the ledger's entry for the last result of storeObject, until recordOutcome.
	stored *ledger.Entry
	// copiedID is the result of this request's copyChunks.
	copiedID objectid.ID
}

// Create starts an upload in the gateway's site. It takes the fields of initial up to IdempotencyRecord, which may be zero.
func Create(ctx context.Context, service *objects.Service, initial State) (*Upload, error) {
	now, err := service.AwaitConfirmedTime(ctx)
	if err != nil {
		return nil, err
	}
	name := objects.RegisterName{Site: service.Client.GetIdentity().Site}
	_, _ = rand.Read(name.Key[:]) // documented never to fail
	u := &Upload{State: initial, ID: fmt.Sprintf("%s%x", name.Site, name.Key), objects: service, openedAt: now}
	u.ExpiresUnix = now.Add(Lifetime).Unix()
	u.HasChunkOrigins = true
	isNewRecord := u.IdempotencyRecord == objects.IdempotencyRecord{}
	if isNewRecord {
		u.IdempotencyRecord = objects.IdempotencyRecord{Name: objects.RegisterName{Site: name.Site, Key: objects.DeriveRegisterKey("resumable", name.Key[:])}, Lifetime: Lifetime}
	}
	// This also creates the idempotency record's register, which a full table would refuse at the completion.
	if err := service.CountRecordUpload(ctx, u.IdempotencyRecord, isNewRecord, u.getOwner(), u.Length); err != nil {
		return nil, err
	}
	if err = u.openRegister(ctx, name); err != nil {
		return nil, err
	}
	u.register.MaxAge = 0 // its name is new
	createState := func([]byte, bool) (_ []byte, err error) {
		u.PriorLossUnix, err = u.register.GetPriorLossUnix(u.openedAt)
		return objects.EncodeRecord(u.State), err
	}
	if _, err = u.register.UpdateValue(ctx, createState); err == nil && u.Length == 0 {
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
		err = cmp.Or(service.ExpiryClock.ConfirmExpiry(u.ExpiresUnix), ErrNotFound)
	}
	if err == nil && u.ObjectID != "" {
		u.discardRecordedChunks(ctx) // the completion may have had an unknown outcome
	} else if err == nil {
		// If the idempotency record has no object of the upload or does not answer, the client resumes at Offset.
		if id, recordErr := u.findUnrecordedObject(ctx); recordErr == nil {
			err = u.recordObject(ctx, id, "", nil)
		}
	}
	return u, err
}

// findUnrecordedObject returns the object of a completion that failed after it had filled the idempotency record, or objects.ErrIdempotencyUndecided.
func (u *Upload) findUnrecordedObject(ctx context.Context) (objectid.ID, error) {
	if !u.IsCompleting || u.ObjectID != "" {
		return objectid.ID{}, objects.ErrIdempotencyUndecided
	}
	return u.objects.ConfirmRecordedObject(ctx, u.IdempotencyRecord, u.getOwner(), func() bool { return u.reloadState(ctx) == nil && u.ObjectID == "" })
}

// CheckObject must precede each response that has the ID of Object.
func (u *Upload) CheckObject(ctx context.Context) error {
	switch {
	case u.Object == nil:
		return nil
	case *u.Object == u.copiedID: // a first upload needs no directory
		return u.objects.CheckExpiry(*u.Object)
	}
	return u.objects.CheckRepeatedID(ctx, *u.Object)
}

// getOwner identifies the upload in its idempotency record, without revealing its ID.
func (u *Upload) getOwner() uint64 {
	key := objects.DeriveRegisterKey("resumable owner", []byte(strings.ToLower(u.ID)))
	return binary.LittleEndian.Uint64(key[:])
}

// openRegister hashes the upload's ID, so that the holders' logs do not reveal it.
func (u *Upload) openRegister(ctx context.Context, name objects.RegisterName) (err error) {
	name.Key = objects.DeriveRegisterKey("resumable state", name.Key[:])
	u.register, err = u.objects.OpenRegister(ctx, name, Lifetime)
	u.register.HasUniqueKey = true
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
func (u *Upload) storeObject(ctx context.Context, size int64, content objects.Content, idempotency *objects.IdempotencyRecord) (objectid.ID, error) {
	upload, err := u.objects.AdmitUpload(ctx, size, 0)
	if err != nil {
		return objectid.ID{}, err
	}
	defer upload.Close()
	upload.Tenant = u.Tenant
	defer func() { u.stored = upload.DeferOutcome() }()
	if idempotency == nil {
		return upload.StoreChunk(u.IdempotencyRecord, u.getOwner(), content)
	}
	proposal := u.objects.PrepareProposal(*idempotency)
	proposal.Owner = u.getOwner()
	return upload.FillIdempotencyRecord(proposal, content)
}

func (u *Upload) verifyAccess() error {
	if u.CheckAccess == nil {
		return nil
	}
	return u.CheckAccess()
}

// recordOutcome must follow storeObject. isRecorded means that the upload's state has its result.
func (u *Upload) recordOutcome(isRecorded bool) {
	u.stored.RecordOutcome(isRecorded)
	u.stored = nil
}

// completeObject stores the chunks followed by rest, unless another request does. It goes on after the client has gone,
// which can still ask for the result.
func (u *Upload) completeObject(ctx context.Context, rest io.Reader, shouldStopWaiting func() bool) error {
	ownLastChunk := u.LastChunk
	if err := u.acquireLease(ctx, shouldStopWaiting); err != nil || u.ObjectID != "" {
		return err
	}
	defer func() { u.recordOutcome(u.ObjectID != "") }()
	id, chunks, err := u.copyChunks(ctx, ownLastChunk, rest)
	if err == nil {
		u.copiedID = id
		return u.recordObject(ctx, id, ownLastChunk, chunks)
	}
	if releaseErr := u.releaseLease(ctx); errors.Is(releaseErr, ErrNotFound) || u.ObjectID != "" {
		return releaseErr
	}
	return err
}

// copyChunks fills the idempotency record with the chain that ends with lastChunk, followed by rest. It renews the request's lease meanwhile.
func (u *Upload) copyChunks(ctx context.Context, lastChunk string, rest io.Reader) (id objectid.ID, chunks []objectid.ID, err error) {
	renewer := u.startRenewals(ctx)
	defer renewer.stopRenewals()
	if chunks, err = u.listChunks(renewer.ctx, lastChunk, ""); err != nil {
		return id, nil, err
	}
	received := u.objects.NewContentReader(renewer.ctx, chunks...)
	defer received.Close()
	id, err = u.storeObject(renewer.ctx, u.Length, objects.Content{
		Body: io.MultiReader(received, rest), MediaType: u.MediaType, Headers: storedheaders.Fields(u.Headers), TTL: u.ObjectTTL,
		IsAbandoned: renewer.isTerminated,
		VerifyBody: func(uint32) error {
			if err := u.verifyAccess(); err != nil {
				return err
			}
			return renewer.renewLease(true)
		},
	}, &u.IdempotencyRecord)
	if err != nil {
		err = cmp.Or(context.Cause(renewer.ctx), err)
	}
	return id, chunks, err
}

// recordObject completes the upload with the idempotency record's object, once the check of its erasure covers every
// chunk. It deletes chunks, which end with ownLastChunk, and the recorded chain.
func (u *Upload) recordObject(ctx context.Context, id objectid.ID, ownLastChunk string, chunks []objectid.ID) error {
	for u.ObjectID == "" {
		linked := u.State
		later, err := u.listChunks(ctx, linked.LastChunk, ownLastChunk)
		chunks, ownLastChunk = append(chunks, later...), linked.LastChunk
		if err == nil {
			err = u.objects.LinkChunks(ctx, id, slices.Concat(chunks, u.listUnrecordedChunks(id)))
		}
		if err == nil {
			err = u.updateState(ctx, func(state *State) error {
				if state.ObjectID == "" && state.hasSameChunks(linked) {
					state.Offset, state.ObjectID, state.Lease.IsActive = state.Length, id.FormatUnsigned(), false
				}
				return nil
			})
		} else if u.reloadState(ctx) == nil && u.ObjectID != "" {
			return nil // another request has linked and deleted the chunks
		}
		if err != nil {
			return err
		}
	}
	u.objects.DiscardChunks(ctx, chunks)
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

// settleCompletion returns nil once a completion that may have filled the idempotency record has ended, and its object is recorded if it has one.
func (u *Upload) settleCompletion(ctx context.Context) error {
	if !u.IsCompleting {
		return nil
	}
	if err := u.waitForLease(ctx, func() bool { return true }); err != nil {
		return err
	}
	id, err := u.findUnrecordedObject(ctx)
	if errors.Is(err, objects.ErrIdempotencyUndecided) {
		return nil
	} else if err != nil {
		return err
	}
	return u.recordObject(ctx, id, "", nil)
}
