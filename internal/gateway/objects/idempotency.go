package objects

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
)

// maxUploadsPerSlot bounds the registers that the holder of one signed URL can create.
const maxUploadsPerSlot = 16

var (
	// ErrOtherContent refuses an upload into a slot that holds a different object.
	ErrOtherContent = errors.New("an upload with other content, Content-Type or ttl came first")
	// ErrSlotUsed refuses a further resumable upload into a slot.
	ErrSlotUsed = errors.New("the slot has an object of another size, or too many uploads")
)

// Slot takes one object, however often and wherever it is uploaded. An idempotency key, a signed upload URL or a
// resumable upload names it.
type Slot struct {
	Name RegisterName `cbor:"1,keyasint"`
	// Lifetime is how long the slot is remembered after its last use.
	Lifetime time.Duration `cbor:"2,keyasint"`
	// IsKey is set for an idempotency key, which may take another object after its Lifetime.
	IsKey bool `cbor:"4,keyasint,omitempty"`
	// IssuedUnix is set for a signed upload URL, and precedes its first use.
	IssuedUnix int64 `cbor:"5,keyasint,omitempty"`
	// UndatedExpiresUnix is the URL's expiry if its nonce has no time, so that IssuedUnix is only the earliest possible.
	UndatedExpiresUnix int64 `cbor:"6,keyasint,omitempty"`
}

func (s *Service) openSlot(ctx context.Context, slot Slot) (*register.Register, error) {
	return s.OpenRegister(ctx, slot.Name, slot.Lifetime)
}

// slotRecord is the value of a slot's register.
type slotRecord struct {
	ObjectID string `cbor:"1,keyasint,omitempty"`
	// Attributes is a checksum of the media type and the TTL.
	Attributes  uint32 `cbor:"2,keyasint,omitempty"`
	UploadCount int    `cbor:"3,keyasint,omitempty"`
	// Holders is a checksum of the holders as the proposer saw them at ProposedUnix.
	Holders      uint32 `cbor:"4,keyasint,omitempty"`
	ProposedUnix int64  `cbor:"5,keyasint,omitempty"`
	// IsRevocable is set while only the upload that stored the object can return its ID. Any other clears it first.
	IsRevocable bool `cbor:"6,keyasint,omitempty"`
	// RevocationCount makes each settlement a change of the register.
	RevocationCount int `cbor:"7,keyasint,omitempty"`
	// Owner is the resumable upload that stored the object. Uploads has those that UploadCount counts.
	Owner   uint64   `cbor:"8,keyasint,omitempty"`
	Uploads []uint64 `cbor:"9,keyasint,omitempty"`
	// Digest starts the SHA-256 of the content, which cannot be read after a delete. Earlier builds leave it zero.
	Digest uint64 `cbor:"10,keyasint,omitempty"`
	// Proposer is the gateway that stored the object, if that expires before the slot.
	Proposer cluster.Endpoint `cbor:"11,keyasint,omitzero"`
	// IsTimeUnconfirmed is set if ProposedUnix may be wrong.
	IsTimeUnconfirmed bool `cbor:"12,keyasint,omitempty"`
}

// updateSlot is register.Register.UpdateValue for a slot.
func updateSlot(ctx context.Context, opened *register.Register, change func(record *slotRecord, isOnMajority bool) error) (slotRecord, error) {
	return DecodeRecord[slotRecord](opened.UpdateValue(ctx, func(current []byte, isOnMajority bool) ([]byte, error) {
		record, err := DecodeRecord[slotRecord](current, nil)
		if err == nil {
			err = change(&record, isOnMajority)
		}
		return EncodeRecord(record), err
	}))
}

// mayConflict reports whether two proposals of epoch 0 may each have lost to the other: they overlapped in time, and a node had
// joined or left between their proposers' views, so their majorities need not intersect.
func (r slotRecord) mayConflict(other slotRecord) bool {
	const overlapSeconds = 10
	return r.Holders != other.Holders && max(r.ProposedUnix-other.ProposedUnix, other.ProposedUnix-r.ProposedUnix) <= overlapSeconds
}

// CountSlotUpload permits the resumable upload owner into a slot that is empty, or whose object has the same size.
func (s *Service) CountSlotUpload(ctx context.Context, slot Slot, owner uint64, size int64) error {
	if err := s.recordFirstUse(ctx, slot); err != nil {
		return err
	}
	opened, err := s.openSlot(ctx, slot)
	if err != nil {
		return err
	}
	counted, err := updateSlot(ctx, opened, func(record *slotRecord, _ bool) error {
		if slices.Contains(record.Uploads, owner) {
			return nil
		}
		if err := s.checkSlotLoss(ctx, slot, opened, *record); err != nil {
			return err
		}
		first, err := objectid.Parse(record.ObjectID)
		if record.UploadCount++; record.ObjectID != "" && (err != nil || first.Size != size) || record.UploadCount > maxUploadsPerSlot {
			return ErrSlotUsed
		}
		record.Uploads = append(record.Uploads, owner)
		return nil
	})
	if err == nil {
		s.linkOtherUploads(ctx, counted, 0)
	}
	return err
}

// ConfirmSlotObject makes the slot's object irrevocable and returns its ID, if a Proposal with that Owner stored it.
func (s *Service) ConfirmSlotObject(ctx context.Context, slot Slot, owner uint64) (objectid.ID, error) {
	opened, err := s.openSlot(ctx, slot)
	if err != nil {
		return objectid.ID{}, err
	}
	confirmObject := func(record *slotRecord, _ bool) error {
		if record.IsRevocable = false; record.ObjectID == "" || record.Owner != owner {
			return ErrSlotUndecided
		}
		return nil
	}
	// The read preempts no proposal in progress.
	record, err := DecodeRecord[slotRecord](opened.ReadValue(ctx))
	if err = cmp.Or(err, s.revokeExpiredObject(ctx, opened, record)); err != nil {
		return objectid.ID{}, err
	}
	if err = confirmObject(&record, true); err == nil {
		record, err = updateSlot(ctx, opened, confirmObject)
	}
	if err != nil {
		return objectid.ID{}, err
	}
	s.linkOtherUploads(ctx, record, owner)
	return s.SignRecordedID(record.ObjectID)
}

// hasSameContent compares the bytes of two objects. If one is unreadable, their sizes and checksums decide.
func (s *Service) hasSameContent(ctx context.Context, first, second objectid.ID) bool {
	if first.Size != second.Size || first.Checksum != second.Checksum {
		return false
	}
	var digests [2][]byte
	for index, id := range []objectid.ID{first, second} {
		hash, content := sha256.New(), s.NewContentReader(ctx, id)
		_, err := io.Copy(hash, content)
		if content.Close(); err != nil {
			return true
		}
		digests[index] = hash.Sum(nil)
	}
	return bytes.Equal(digests[0], digests[1])
}
