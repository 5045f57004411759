package objects

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/sys/panics"
)

// prepareFailureWindow is how long after a failed PrepareProposal uploads await theirs before the append, so that each
// further refusal costs no append and tombstone.
const prepareFailureWindow = 10 * time.Second

var (
	// ErrNotProposed accompanies a failure of a slot after which no repeat can get the upload's object.
	ErrNotProposed = errors.New("the object was not proposed to its slot")

	errSlotMoved   = errors.New("the slot has moved to its home site")
	errSlotExpired = errors.New("the upload has outlasted its slot's Lifetime")
)

// Proposal is one upload's access to a slot.
type Proposal struct {
	// Owner, unless zero, lets ConfirmSlotObject find the upload's object.
	Owner uint64

	service   *Service
	slot      Slot
	startedAt time.Time
	preparing sync.WaitGroup
	// delaysAppend is set within prepareFailureWindow.
	delaysAppend bool

	// The fields below are valid after preparing.
	register *register.Register
	// isAwayFromHome is set if register is in the gateway's site, although slot names the other one.
	isAwayFromHome bool
	latest         []byte
	err            error
}

// PrepareProposal contacts the slot's holders in the background, so that the upload's body can arrive meanwhile.
func (s *Service) PrepareProposal(slot Slot) *Proposal {
	p := &Proposal{service: s, slot: slot, startedAt: time.Now()}
	if failedAt := s.prepareFailedAt.Load(); failedAt != nil {
		p.delaysAppend = time.Since(*failedAt) < prepareFailureWindow
	}
	p.preparing.Go(func() {
		defer panics.Recover("request", &p.err)
		if p.err = p.prepareSlot(context.Background()); p.err != nil { // the request may end first
			s.prepareFailedAt.Store(new(time.Now()))
		}
	})
	return p
}

func (p *Proposal) prepareSlot(ctx context.Context) (err error) {
	if err = p.service.recordFirstUse(ctx, p.slot); err != nil {
		return err
	}
	if err = p.openRegister(ctx); err != nil {
		return err
	}
	p.latest, err = p.register.PrepareUpdate(ctx)
	latest, err := DecodeRecord[slotRecord](p.latest, err)
	if err != nil {
		return err
	}
	return p.service.checkSlotLoss(ctx, p.slot, p.register, latest)
}

// openRegister finds a key of epoch 0, which is in the site of the gateway that recorded it. The read also ends that
// epoch at the key's holders, so a gateway that still uses it cannot record the key there afterwards.
// After an upgrade, the other site is also read before a key is recorded in this one.
func (p *Proposal) openRegister(ctx context.Context) (err error) {
	s, local := p.service, p.slot
	local.Name.Site = s.Client.GetIdentity().Site
	since, isUpgradeRecent := s.layoutSeenAt.Load(), s.Registers.WasUpgradedWithin(2*local.Lifetime)
	if local.IsKey && (isUpgradeRecent || local != p.slot && (since == nil || time.Since(*since) < 2*local.Lifetime)) {
		if isUsed, err := p.openRegisterInSite(ctx, local.Name.Site); isUsed || err != nil {
			return err
		}
		localRegister := p.register
		recordsLocally := local == p.slot || localRegister.Holders.Epoch == 0
		if recordsLocally && isUpgradeRecent {
			if isUsed, err := p.openRegisterInSite(ctx, local.Name.Site.GetPeer()); isUsed || err != nil {
				return err
			}
		}
		if p.isAwayFromHome = recordsLocally && local != p.slot; recordsLocally {
			p.register = localRegister
			return nil
		}
	}
	p.register, err = s.openSlot(ctx, p.slot)
	return err
}

// openRegisterInSite sets p.register to the slot's register in site, and reads it.
func (p *Proposal) openRegisterInSite(ctx context.Context, site cluster.Site) (isUsed bool, err error) {
	p.isAwayFromHome = site != p.slot.Name.Site
	if p.register, err = p.service.OpenRegister(ctx, RegisterName{Site: site, Key: p.slot.Name.Key}, p.slot.Lifetime); err != nil {
		return false, err
	}
	value, err := p.register.ReadValue(ctx)
	return len(value) > 0, err
}

// ReadSlot returns the ID that the slot probably holds, or nil.
func (p *Proposal) ReadSlot() (*objectid.ID, error) {
	p.preparing.Wait()
	record, err := DecodeRecord[slotRecord](p.latest, p.err)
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

// FillSlot is StoreObject for a slot. It returns the ID of the slot's object, and deletes the upload's own if an earlier
// one holds the slot. After an error the upload's object is deleted too, once no repeat can have its ID.
func (u *Upload) FillSlot(p *Proposal, content Content) (objectid.ID, error) {
	s, ctx := u.service, context.WithoutCancel(u.ctx)
	pending := &unsettledObject{Slot: p.slot, Epoch: neverProposed}
	defer s.Settler.endUpload(pending)
	u.observeAttempt = func(key cluster.NeedleKey) {
		s.Settler.updateObject(pending, func() { pending.Needles = append(pending.Needles, key) })
		s.Attempts.reportAttempt(p.slot, key)
	}
	if verifyBody := content.VerifyBody; p.delaysAppend {
		content.VerifyBody = func(checksum uint32) error { return cmp.Or(verifyBody(checksum), p.awaitPrepare()) }
	}
	digest := sha256.New()
	content.Body = io.TeeReader(content.Body, digest)
	stored, err := u.StoreObject(content)
	if err != nil {
		return stored, err
	}
	own := slotRecord{ObjectID: stored.FormatUnsigned(), Attributes: needle.UpdateChecksum(0, fmt.Appendln(nil, content.TTL, content.MediaType)), Owner: p.Owner}
	own.Digest = binary.BigEndian.Uint64(digest.Sum(nil))
	if content.TTL != 0 && content.TTL < p.slot.Lifetime {
		own.Proposer = s.Endpoint
	}
	storedAt := time.Now()
	withdrawObject := func() {
		s.Settler.updateObject(pending, func() { pending.Needles, pending.WithdrawnID, pending.storedAt = u.stored, own.ObjectID, storedAt })
	}
	chosen, err := p.proposeObject(ctx, stored, &own, pending)
	var first objectid.ID
	if err == nil {
		s.linkOtherUploads(ctx, chosen, p.Owner)
		first, err = s.SignRecordedID(chosen.ObjectID)
	}
	wasProposed := pending.Epoch != neverProposed
	switch {
	case err != nil && !wasProposed:
		s.Deletion.DiscardNeedles(u.stored...)
		return objectid.ID{}, errors.Join(err, ErrNotProposed)
	case err != nil:
		withdrawObject()
		return objectid.ID{}, err
	case first == stored && content.IsAbandoned():
		withdrawObject()
		return objectid.ID{}, ErrAbandoned
	case first == stored:
		if _, err := u.getExpiry(); err != nil {
			withdrawObject()
			return objectid.ID{}, err
		}
		return stored, nil
	}
	isSame := chosen.Attributes == own.Attributes && cmp.Or(chosen.Digest, own.Digest) == own.Digest && s.hasSameContent(ctx, first, stored)
	mayBeAcknowledged := pending.Epoch == 0 && own.mayConflict(chosen)
	if isSame {
		s.Deletion.LinkCopies(ctx, first.Needle, stored)
	}
	switch {
	case mayBeAcknowledged:
		s.Settler.reportKeptObject("needles", u.stored, "slot_object", chosen.ObjectID)
	case wasProposed && (chosen.IsRevocable || pending.Epoch > 0): // a repeat may have returned the ID
		withdrawObject()
	case s.Deletion.DeleteNeedles(ctx, u.stored...) != nil:
		s.Deletion.DiscardNeedles(u.stored...)
	}
	if !isSame {
		return objectid.ID{}, ErrOtherContent
	}
	return first, nil
}

// proposeObject returns the slot's chosen record. It makes an earlier object irrevocable if the upload may return its ID.
func (p *Proposal) proposeObject(ctx context.Context, stored objectid.ID, own *slotRecord, pending *unsettledObject) (slotRecord, error) {
	if p.preparing.Wait(); p.err != nil {
		return slotRecord{}, p.err
	}
	s := p.service
	latest, err := DecodeRecord[slotRecord](p.latest, nil)
	if err = cmp.Or(err, s.revokeExpiredObject(ctx, p.register, latest)); err != nil {
		return slotRecord{}, err
	}
	chosen, err := updateSlot(ctx, p.register, func(record *slotRecord, isOnMajority bool) error {
		switch holders := p.register.Holders; {
		case record.ObjectID == own.ObjectID:
		case record.ObjectID != "" && (isOnMajority || !p.isExpiredDuplicate(ctx, *record)):
			first, err := objectid.Parse(record.ObjectID)
			if record.Attributes == own.Attributes && first.Size == stored.Size && first.Checksum == stored.Checksum {
				record.IsRevocable = false
			}
			return err
		case p.isAwayFromHome && holders.Epoch > 0:
			return errSlotMoved
		case !p.slot.IsKey && p.mayHaveExpired(*record):
			return errSlotExpired
		default:
			if err := s.checkSlotLoss(ctx, p.slot, p.register, *record); err != nil {
				return err
			}
			own.Holders, own.ProposedUnix = needle.UpdateChecksum(0, fmt.Append(nil, holders.Endpoints)), s.Clock.GetWallTime().Unix()
			own.UploadCount, own.Uploads, own.IsRevocable = record.UploadCount, record.Uploads, holders.Epoch > 0
			_, clockErr := s.ExpiryClock.GetTime()
			own.IsTimeUnconfirmed = clockErr != nil
			*record = *own
			if holders.Epoch < pending.Epoch {
				s.Settler.updateObject(pending, func() { pending.Epoch, pending.holders = holders.Epoch, holders })
			}
		}
		return nil
	})
	if errors.Is(err, errSlotMoved) {
		p.register, p.err = s.openSlot(ctx, p.slot)
		p.isAwayFromHome = false
		return p.proposeObject(ctx, stored, own, pending)
	}
	return chosen, err
}

// mayHaveExpired reports whether current may lack an object only because the slot expired during the upload.
func (p *Proposal) mayHaveExpired(current slotRecord) bool {
	const margin = 2 * time.Minute // exceeds the holders' tolerance
	earlier, _ := DecodeRecord[slotRecord](p.latest, nil)
	return earlier.ObjectID != "" && current.RevocationCount == 0 || time.Since(p.startedAt) > p.slot.Lifetime-margin
}

// isExpiredDuplicate recognizes the ID of a deleted duplicate on a holder that was down while its key expired elsewhere.
func (p *Proposal) isExpiredDuplicate(ctx context.Context, record slotRecord) bool {
	s := p.service
	now, err := s.ExpiryClock.GetTime()
	if !p.slot.IsKey || err != nil || record.IsTimeUnconfirmed || now.Sub(time.Unix(record.ProposedUnix, 0)) < p.slot.Lifetime {
		return false
	}
	id, err := s.SignRecordedID(record.ObjectID)
	return err == nil && errors.Is(s.CheckObject(ctx, id), errcode.ErrDeleted)
}
