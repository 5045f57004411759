package objects

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
)

// maxUploadsPerSlot bounds the registers that the holder of one signed URL can create.
const maxUploadsPerSlot = 16

var (
	// ErrOtherContent refuses an upload into a slot that holds a different object.
	ErrOtherContent = errors.New("an upload with other content, Content-Type or ttl came first")
	// ErrSlotUsed refuses a further resumable upload into a slot.
	ErrSlotUsed = errors.New("the slot has its object, or too many unfinished uploads")
)

// Slot takes one object, however often and wherever it is uploaded. An idempotency key, a signed upload URL or a
// resumable upload names it.
type Slot struct {
	Name RegisterName `cbor:"1,keyasint"`
	// Lifetime is how long the slot is remembered after its last use.
	Lifetime time.Duration `cbor:"2,keyasint"`
	// IsDurable is set if a crash of the slot's holders must not let it take another object.
	IsDurable bool `cbor:"3,keyasint,omitempty"`
}

func (s *Service) openSlot(ctx context.Context, slot Slot) (register.Register, error) {
	opened, err := s.OpenRegister(ctx, slot.Name, slot.Lifetime)
	opened.IsDurable = slot.IsDurable
	return opened, err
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
}

// mayConflict reports whether two proposals may each have lost to the other: they overlapped in time, and a node had
// joined or left between their proposers' views, so their majorities need not intersect.
func (r slotRecord) mayConflict(other slotRecord) bool {
	const overlapSeconds = 10
	return r.Holders != other.Holders && max(r.ProposedUnix-other.ProposedUnix, other.ProposedUnix-r.ProposedUnix) <= overlapSeconds
}

// ReadSlot returns the ID that the slot probably holds, or nil.
func (s *Service) ReadSlot(ctx context.Context, slot Slot) (*objectid.ID, error) {
	opened, err := s.openSlot(ctx, slot)
	if err != nil {
		return nil, err
	}
	record, err := DecodeRecord[slotRecord](opened.ReadValue(ctx))
	if err != nil || record.ObjectID == "" {
		return nil, err
	}
	id, err := s.SignRecordedID(record.ObjectID)
	return &id, err
}

// CountSlotUpload permits one more resumable upload into an empty slot.
func (s *Service) CountSlotUpload(ctx context.Context, slot Slot) error {
	opened, err := s.openSlot(ctx, slot)
	if err != nil {
		return err
	}
	_, err = opened.UpdateValue(ctx, nil, func(current []byte, _ bool) ([]byte, error) {
		record, err := DecodeRecord[slotRecord](current, nil)
		if record.UploadCount++; record.ObjectID != "" || record.UploadCount > maxUploadsPerSlot {
			return nil, ErrSlotUsed
		}
		return EncodeRecord(record), err
	})
	return err
}

// FillSlot follows a successful StoreObject, which returned stored. It returns the ID of the slot's object, and deletes
// the upload's own if an earlier one holds the slot.
//
// If most holders of the slot are unreachable, it returns stored without isRecorded. That object must be kept, because a
// repeat may yet get its ID, and refusing it would only make the client store another.
func (u *Upload) FillSlot(slot Slot, stored objectid.ID) (_ objectid.ID, isRecorded bool, _ error) {
	s, ctx := u.service, context.WithoutCancel(u.ctx)
	own := slotRecord{ObjectID: stored.FormatUnsigned(), Attributes: needle.UpdateChecksum(0, fmt.Appendln(nil, u.content.TTL, u.content.MediaType))}
	chosen, err := s.proposeObject(ctx, slot, &own)
	first, signErr := s.SignRecordedID(chosen.ObjectID)
	if err != nil || signErr != nil || first == stored {
		return stored, first == stored, nil //nolint:nilerr // as documented
	}
	isSame := chosen.Attributes == own.Attributes && s.hasSameContent(ctx, first, stored)
	if !own.mayConflict(chosen) && s.Deletion.DeleteNeedles(ctx, u.stored...) != nil {
		s.Deletion.DiscardNeedles(u.stored...)
	}
	if !isSame {
		return objectid.ID{}, false, ErrOtherContent
	}
	return first, true, nil
}

func (s *Service) proposeObject(ctx context.Context, slot Slot, own *slotRecord) (slotRecord, error) {
	opened, err := s.openSlot(ctx, slot)
	if err != nil {
		return slotRecord{}, err
	}
	own.Holders, own.ProposedUnix = needle.UpdateChecksum(0, fmt.Append(nil, opened.Holders)), s.Clock.GetWallTime().Unix()
	encoded := EncodeRecord(own)
	return DecodeRecord[slotRecord](opened.UpdateValue(ctx, encoded, func(current []byte, isOnMajority bool) ([]byte, error) {
		record, err := DecodeRecord[slotRecord](current, nil)
		if err != nil || record.ObjectID == "" || record.ObjectID == own.ObjectID {
			return encoded, err
		}
		// The ID of a deleted duplicate can remain on one holder, and resurface once the other two have lost theirs.
		id, err := s.SignRecordedID(record.ObjectID)
		if err == nil && !isOnMajority && errors.Is(s.CheckObject(ctx, id), errcode.ErrDeleted) {
			return encoded, nil
		}
		return current, err
	}))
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
