package objects

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/sys/panics"
)

// prepareFailureWindow is how long after a failed PrepareProposal uploads await theirs before the append, so that each
// further refusal costs no append and tombstone.
const prepareFailureWindow = 10 * time.Second

var (
	// ErrNotProposed accompanies a failure of an idempotency record after which no repeat can get the upload's object.
	ErrNotProposed = errors.New("the object was not proposed to its idempotency record")

	errRecordExpired = errors.New("the upload has outlasted its idempotency record's Lifetime")
)

// Proposal is one upload's access to an idempotency record.
type Proposal struct {
	// Owner, unless zero, lets ConfirmRecordedObject find the upload's object.
	Owner uint64

	service     *Service
	idempotency IdempotencyRecord
	startedAt   time.Time
	preparing   sync.WaitGroup
	// delaysAppend is set within prepareFailureWindow.
	delaysAppend bool
	// firstAttempt, unless nil, is proposed instead of the upload's own object. It is acknowledged, and so never revocable.
	firstAttempt *idempotencyState

	// The fields below are valid after preparing.
	register *register.Register
	latest   []byte
	err      error
}

// PrepareProposal contacts the idempotency record's holders in the background, so that the upload's body can arrive meanwhile.
func (s *Service) PrepareProposal(idempotency IdempotencyRecord) *Proposal {
	p := &Proposal{service: s, idempotency: idempotency, startedAt: time.Now()}
	if failedAt := s.prepareFailedAt.Load(); failedAt != nil {
		p.delaysAppend = time.Since(*failedAt) < prepareFailureWindow
	}
	p.preparing.Go(func() {
		defer panics.Recover("request", &p.err)
		if p.err = p.prepareIdempotencyRecord(context.Background()); p.err != nil { // the request may end first
			s.prepareFailedAt.Store(new(time.Now()))
		}
	})
	return p
}

func (p *Proposal) prepareIdempotencyRecord(ctx context.Context) (err error) {
	if err = p.service.recordFirstUse(ctx, p.idempotency); err != nil {
		return err
	}
	if err = p.service.importVersion2Key(ctx, p.idempotency); err != nil {
		return err
	}
	if p.register, err = p.service.openRelayedRegister(ctx, p.idempotency.Name, p.idempotency.Lifetime); err != nil {
		return err
	}
	p.idempotency.configureRegister(p.register, p.service.ExpiryClock.EstimateTime())
	p.latest, err = p.register.PrepareUpdate(ctx)
	latest, err := DecodeRecord[idempotencyState](p.latest, err)
	if err != nil {
		return err
	}
	return p.service.checkIdempotencyLoss(ctx, p.idempotency, p.register, latest)
}

// ReadIdempotencyRecord returns the ID that the idempotency record probably holds, or nil.
func (p *Proposal) ReadIdempotencyRecord() (*objectid.ID, error) {
	p.preparing.Wait()
	record, err := DecodeRecord[idempotencyState](p.latest, p.err)
	if err != nil || record.ObjectID == "" {
		return nil, err
	}
	id, err := p.service.SignRecordedID(record.ObjectID)
	return &id, err
}

func (p *Proposal) awaitPrepare() error {
	if p.preparing.Wait(); p.err != nil {
		return errors.Join(p.err, ErrNotProposed)
	}
	return nil
}

// FillIdempotencyRecord is StoreObject for an idempotency record. It returns the ID of the idempotency record's object, and deletes the upload's own if an earlier
// one holds the idempotency record. After an error the upload's object is deleted too, once no repeat can have its ID.
func (u *Upload) FillIdempotencyRecord(p *Proposal, content Content) (objectid.ID, error) {
	s, ctx := u.service, context.WithoutCancel(u.ctx)
	u.origin = newUploadOrigin(p.idempotency, 0)
	if verifyBody := content.VerifyBody; p.delaysAppend {
		content.VerifyBody = func(checksum uint32) error { return cmp.Or(verifyBody(checksum), p.awaitPrepare()) }
	}
	digest, secureDigest := xxhash.New(), sha256.New()
	digests := io.MultiWriter(digest, secureDigest)
	if content.Body = io.TeeReader(content.Body, digests); u.receivedBody != nil {
		for _, chunk := range u.receivedBody.builder.ListContent() {
			_, _ = digests.Write(chunk) // a hash returns no error
		}
	}
	stored, err := u.StoreObject(content)
	if err != nil {
		return stored, err
	}
	own := *newIdempotencyState(stored.FormatUnsigned(), content.hashAttributes())
	own.Owner, own.Digest, own.ContentSHA256 = p.Owner, digest.Sum64(), secureDigest.Sum(nil)[:recordedSHA256Bytes]
	if content.TTL != 0 && content.TTL < p.idempotency.Lifetime {
		own.Proposer = s.Endpoint
	}
	object := &proposedObject{idempotency: p.idempotency, id: own.ObjectID, needles: u.stored, appendedAt: u.appendedAt, storedAt: time.Now()}
	object.storedUnix = s.Clock.GetWallTime().Unix()
	u.isAcknowledged = false
	chosen, err := u.proposeAfterClaim(ctx, stored, func(firstAttempt *idempotencyState) (idempotencyState, error) {
		p.firstAttempt = firstAttempt
		return p.proposeObject(ctx, stored, &own, object)
	})
	var first objectid.ID
	if err == nil {
		first, err = s.SignRecordedID(chosen.ObjectID)
		err = cmp.Or(err, s.linkOtherUploads(ctx, chosen, p.Owner))
	}
	if err == nil && first == stored {
		_, err = u.getExpiry()
		err = cmp.Or(u.checkClient(), err)
	}
	switch {
	case err != nil && object.holders == nil:
		s.Deletion.DiscardNeedles(u.stored...)
		return objectid.ID{}, errors.Join(err, ErrNotProposed)
	case err != nil:
		s.UploadReconciler.withdrawObject(object)
		return objectid.ID{}, err
	case first == stored:
		u.isAcknowledged = true
		return stored, nil
	}
	isSame := chosen.hasSameAttributes(own)
	if isSame {
		isSame, err = s.hasSameContent(ctx, chosen, own, first, stored)
	}
	if isSame {
		object.unlinkedWinner = &first.Needle
	}
	if s.UploadReconciler.discardLoser(ctx, object, chosen); !isSame {
		return objectid.ID{}, cmp.Or(err, ErrOtherContent)
	}
	return first, s.CheckRepeatedID(s.Link.WatchLinkContext(), first)
}

// proposeObject returns the idempotency record's chosen record. It replaces an expired object whose ID has reached no client.
func (p *Proposal) proposeObject(ctx context.Context, stored objectid.ID, own *idempotencyState, object *proposedObject) (idempotencyState, error) {
	if p.preparing.Wait(); p.err != nil {
		return idempotencyState{}, p.err
	}
	chosen, err := p.chooseObject(ctx, stored, own, object)
	if err != nil || chosen.ObjectID == own.ObjectID {
		return chosen, err
	}
	if p.isPromptlyOverruled(object) {
		object.holders = nil
	}
	if isRevoked, err := p.service.revokeExpiredObject(ctx, p.register, chosen); !isRevoked {
		return chosen, err
	}
	return p.chooseObject(ctx, stored, own, object)
}

// isPromptlyOverruled must follow the choice of another object. It reports whether that came too soon after the proposal
// of object for a holder to have forgotten its vote.
func (p *Proposal) isPromptlyOverruled(object *proposedObject) bool {
	const maxDuration = register.RestartVoteDelay * 9 / 10 // the clocks' rates may differ
	return object.holders != nil && object.holders.Epoch == p.register.Holders.Epoch &&
		p.service.Clock.Now().Sub(object.proposedAt) < maxDuration
}

// chooseObject fills an empty idempotency record with own. It makes an earlier object irrevocable if the upload may return its ID.
func (p *Proposal) chooseObject(ctx context.Context, stored objectid.ID, own *idempotencyState, object *proposedObject) (idempotencyState, error) {
	s := p.service
	return updateIdempotencyState(ctx, p.register, func(record *idempotencyState, isOnMajority bool) error {
		switch holders := p.register.Holders; {
		case record.ObjectID == own.ObjectID:
		case record.ObjectID != "" && (isOnMajority || !p.isExpiredDuplicate(ctx, *record)):
			first, err := objectid.Parse(record.ObjectID)
			if record.hasSameAttributes(*own) && first.Size == stored.Size && first.Checksum == stored.Checksum && !s.isExpired(record.ObjectID) {
				record.IsRevocable = false
			}
			return err
		case !p.idempotency.IsKey && p.mayHaveExpired(*record), object.hasOutlastedRecord(s.Clock):
			return errRecordExpired
		case p.firstAttempt != nil:
			*record = *p.firstAttempt
			record.ProposedUnix, record.IsTimeUnconfirmed = s.getProposalTime()
		default:
			if err := s.checkIdempotencyLoss(ctx, p.idempotency, p.register, *record); err != nil {
				return err
			}
			own.ProposedUnix, own.IsTimeUnconfirmed = s.getProposalTime()
			own.UploadCount, own.Uploads, own.IsRevocable = record.UploadCount, record.Uploads, true
			*record = *own
			if object.holders == nil {
				object.proposedAt = s.Clock.Now()
			}
			if object.holders == nil || holders.Epoch < object.holders.Epoch {
				object.holders = &holders
			}
		}
		return nil
	})
}

func (s *Service) getProposalTime() (unix int64, isUnconfirmed bool) {
	_, err := s.ExpiryClock.GetTime()
	return s.Clock.GetWallTime().Unix(), err != nil
}

// mayHaveExpired reports whether current may lack an object only because the idempotency record expired during the upload.
func (p *Proposal) mayHaveExpired(current idempotencyState) bool {
	const margin = 2 * time.Minute // exceeds the holders' tolerance
	earlier, _ := DecodeRecord[idempotencyState](p.latest, nil)
	return earlier.ObjectID != "" && current.RevocationCount == 0 || time.Since(p.startedAt) > p.idempotency.Lifetime-margin
}

// isExpiredDuplicate recognizes the ID of a deleted duplicate on a holder that was down while its key expired elsewhere.
func (p *Proposal) isExpiredDuplicate(ctx context.Context, record idempotencyState) bool {
	s := p.service
	now, err := s.ExpiryClock.GetTime()
	if !p.idempotency.IsKey || err != nil || record.IsTimeUnconfirmed || now.Sub(time.Unix(record.ProposedUnix, 0)) < p.idempotency.Lifetime {
		return false
	}
	id, err := s.SignRecordedID(record.ObjectID)
	return err == nil && errors.Is(s.CheckObject(ctx, id), errcode.ErrDeleted)
}
