package objects

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

// maxUploadsPerRecord bounds the registers that the holder of one signed URL can create.
const maxUploadsPerRecord = 16

// recordedSHA256Bytes is the prefix of the content's digest that a record keeps in memory.
const recordedSHA256Bytes = 20

var (
	// ErrOtherContent refuses an upload into an idempotency record that holds a different object.
	ErrOtherContent = errors.New("an upload with other content, Content-Type or ttl came first")
	// ErrIdempotencyRecordUsed refuses a further resumable upload into an idempotency record.
	ErrIdempotencyRecordUsed = errors.New("the idempotency record has an object of another size, or too many uploads")
	// ErrIdempotencyUndecided means that an idempotency record's holders answered, and have no object of the upload.
	ErrIdempotencyUndecided = errors.New("the idempotency record has no object yet")
)

// IdempotencyRecord takes one object, however often and wherever it is uploaded. An idempotency key, a signed upload URL or a
// resumable upload names it.
type IdempotencyRecord struct {
	Name RegisterName `cbor:"1,keyasint"`
	// Lifetime is how long the idempotency record is remembered after its last use.
	Lifetime time.Duration `cbor:"2,keyasint"`
	// IsKey is set for an idempotency key, which may take another object after its Lifetime.
	IsKey bool `cbor:"4,keyasint,omitempty"`
	// IssuedUnix is set for a signed upload URL, and precedes its first use.
	IssuedUnix int64 `cbor:"5,keyasint,omitempty"`
	// UndatedExpiresUnix is the URL's expiry if its nonce has no time, so that IssuedUnix is only the earliest possible.
	UndatedExpiresUnix int64 `cbor:"6,keyasint,omitempty"`
}

func (s *Service) openIdempotencyRecord(ctx context.Context, idempotency IdempotencyRecord) (*register.Register, error) {
	opened, err := s.OpenRegister(ctx, idempotency.Name, idempotency.Lifetime)
	idempotency.configureRegister(opened, s.ExpiryClock.EstimateTime())
	return opened, err
}

// configureRegister sets what decides the use of the remote copy. The Lifetime of a signed upload URL shrinks as that nears its expiry.
func (r IdempotencyRecord) configureRegister(opened *register.Register, now time.Time) {
	if opened.HasUniqueKey = !r.IsKey; r.IssuedUnix != 0 {
		opened.MaxAge = now.Sub(time.Unix(r.IssuedUnix, 0)) + protocol.ClockTolerance
	}
}

// idempotencyState is the value of an idempotency record's register.
type idempotencyState struct {
	ObjectID string `cbor:"1,keyasint,omitempty"`
	// Attributes is a checksum of the media type and the TTL.
	Attributes  uint32 `cbor:"2,keyasint,omitempty"`
	UploadCount int    `cbor:"3,keyasint,omitempty"`
	// Key 4 is in use up to cluster version 3.
	ProposedUnix int64 `cbor:"5,keyasint,omitempty"`
	// IsRevocable is set while only the upload that stored the object can return its ID. Any other clears it first.
	IsRevocable bool `cbor:"6,keyasint,omitempty"`
	// RevocationCount makes each settlement a change of the register.
	RevocationCount int `cbor:"7,keyasint,omitempty"`
	// Owner is the resumable upload that stored the object. Uploads has those that UploadCount counts.
	Owner   uint64   `cbor:"8,keyasint,omitempty"`
	Uploads []uint64 `cbor:"9,keyasint,omitempty"`
	// Key 10 is in use up to cluster version 3.
	// ContentSHA256 has recordedSHA256Bytes. Builds before cluster version 5 drop it, and compare Digest and the bytes.
	ContentSHA256 []byte `cbor:"17,keyasint,omitempty"`
	// Digest is the XXH64 of the content. Builds before cluster version 4 leave it zero.
	Digest uint64 `cbor:"13,keyasint,omitempty"`
	// HeaderChecksum covers Content.Headers. It is zero for an object from before cluster version 4, which dropped them.
	HeaderChecksum uint32 `cbor:"16,keyasint,omitempty"`
	// Proposer is the gateway that stored the object, if that expires before the idempotency record.
	Proposer cluster.Endpoint `cbor:"11,keyasint,omitzero"`
	// IsTimeUnconfirmed is set if ProposedUnix may be wrong.
	IsTimeUnconfirmed bool `cbor:"12,keyasint,omitempty"`
}

func (c Content) hashAttributes() protocol.UploadAttributes {
	return protocol.UploadAttributes{
		TypeChecksum: needle.UpdateChecksum(0, fmt.Appendln(nil, c.TTL, c.MediaType)), HeaderChecksum: needle.UpdateChecksum(0, []byte(c.Headers)) | 1,
	}
}

func newIdempotencyState(unsignedID string, attributes protocol.UploadAttributes) *idempotencyState {
	return &idempotencyState{ObjectID: unsignedID, Attributes: attributes.TypeChecksum, HeaderChecksum: attributes.HeaderChecksum}
}

func (s idempotencyState) hasSameAttributes(other idempotencyState) bool {
	return s.Attributes == other.Attributes && (s.HeaderChecksum == other.HeaderChecksum || s.HeaderChecksum == 0 || other.HeaderChecksum == 0)
}

// updateIdempotencyState is register.Register.UpdateValue for an idempotency record.
func updateIdempotencyState(ctx context.Context, opened *register.Register, change func(record *idempotencyState, isOnMajority bool) error) (idempotencyState, error) {
	return DecodeRecord[idempotencyState](opened.UpdateValue(ctx, func(current []byte, isOnMajority bool) ([]byte, error) {
		record, err := DecodeRecord[idempotencyState](current, nil)
		if err == nil {
			err = change(&record, isOnMajority)
		}
		return EncodeRecord(record), err
	}))
}

// CountRecordUpload permits the resumable upload owner into an idempotency record that is empty, or whose object has the same size.
// isNewRecord means that the caller has just generated the record's name, so that it has no remote copy.
func (s *Service) CountRecordUpload(ctx context.Context, idempotency IdempotencyRecord, isNewRecord bool, owner uint64, size int64) error {
	if err := s.recordFirstUse(ctx, idempotency); err != nil {
		return err
	}
	opened, err := s.openIdempotencyRecord(ctx, idempotency)
	if err != nil {
		return err
	}
	if isNewRecord {
		opened.MaxAge = 0
	}
	counted, err := updateIdempotencyState(ctx, opened, func(record *idempotencyState, _ bool) error {
		if slices.Contains(record.Uploads, owner) {
			return nil
		}
		if err := s.checkIdempotencyLoss(ctx, idempotency, opened, *record); err != nil {
			return err
		}
		first, err := objectid.Parse(record.ObjectID)
		if record.UploadCount++; record.ObjectID != "" && (err != nil || first.Size != size) || record.UploadCount > maxUploadsPerRecord {
			return ErrIdempotencyRecordUsed
		}
		record.Uploads = append(record.Uploads, owner)
		return nil
	})
	if err == nil {
		err = s.linkOtherUploads(ctx, counted, 0)
	}
	return err
}

// ConfirmRecordedObject makes the idempotency record's object irrevocable and returns its ID, if a Proposal with that Owner stored it.
// It revokes an expired object instead if isUnreturned, which it calls after the expiry, reports that owner has not returned the ID.
func (s *Service) ConfirmRecordedObject(ctx context.Context, idempotency IdempotencyRecord, owner uint64, isUnreturned func() bool) (objectid.ID, error) {
	opened, err := s.openIdempotencyRecord(ctx, idempotency)
	if err != nil {
		return objectid.ID{}, err
	}
	confirmObject := func(record *idempotencyState, _ bool) error {
		if record.IsRevocable = false; record.ObjectID == "" || record.Owner != owner {
			return ErrIdempotencyUndecided
		}
		return nil
	}
	// The read preempts no proposal in progress.
	record, err := DecodeRecord[idempotencyState](opened.ReadValue(ctx))
	if err == nil && record.IsRevocable && record.Owner == owner && s.isExpired(record.ObjectID) && isUnreturned() {
		_, err = revokeObject(ctx, opened, record.ObjectID)
	}
	if err != nil {
		return objectid.ID{}, err
	}
	if err = confirmObject(&record, true); err == nil {
		record, err = updateIdempotencyState(ctx, opened, confirmObject)
	}
	if err == nil {
		err = s.linkOtherUploads(ctx, record, owner)
	}
	if err != nil {
		return objectid.ID{}, err
	}
	return s.SignRecordedID(record.ObjectID)
}

// hasSameContent compares the objects of two records. It reads them only if chosen is from an earlier build, or an adopted first attempt.
func (s *Service) hasSameContent(ctx context.Context, chosen, own idempotencyState, first, second objectid.ID) (bool, error) {
	switch {
	case first.Size != second.Size || first.Checksum != second.Checksum:
		return false, nil
	case len(chosen.ContentSHA256) > 0:
		return bytes.Equal(chosen.ContentSHA256, own.ContentSHA256), nil
	case chosen.Digest != 0 && chosen.Digest != own.Digest:
		return false, nil
	}
	hash, content := sha256.New(), s.NewContentReader(ctx, first)
	defer content.Close()
	if _, err := io.Copy(hash, content); err == nil {
		return bytes.Equal(hash.Sum(nil)[:recordedSHA256Bytes], own.ContentSHA256), nil
	} else if !s.isExpired(chosen.ObjectID) && !errors.Is(s.CheckObject(ctx, first), errcode.ErrDeleted) {
		return false, err
	}
	return true, nil
}
