package objects

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

// firstUseThreshold is the remaining validity above which the use of an undated URL is also recorded in the other site.
// Without that record, a loss would block such URLs for signedurl.MaxLifetime.
const firstUseThreshold = 10 * time.Minute

// checkSlotLoss returns register.ErrMayBeLost if current may lack an object, or have a revoked one, only because holders have lost their logs.
func (s *Service) checkSlotLoss(ctx context.Context, slot Slot, opened *register.Register, current slotRecord) error {
	now, firstUseUnix := s.ExpiryClock.estimateTime(), slot.IssuedUnix
	if slot.IsKey {
		firstUseUnix = now.Add(-slot.Lifetime).Unix()
	}
	if current.ObjectID != "" {
		return s.checkLostRevocation(ctx, opened, current)
	} else if firstUseUnix == 0 {
		return nil
	}
	if err := s.Registers.CheckEpoch0Loss(firstUseUnix, now); err != nil && slot.IsKey { // a key of epoch 0 was in its gateway's site
		return err
	}
	if err := opened.CheckLoss(firstUseUnix, now); err == nil || slot.UndatedExpiresUnix == 0 {
		return err
	}
	firstUse, err := s.openFirstUse(ctx, slot)
	if err != nil {
		return err
	}
	if firstUseUnix, err = DecodeRecord[int64](firstUse.ReadValue(ctx)); err != nil {
		return err
	} else if firstUseUnix == 0 {
		firstUseUnix = getEarliestUnrecordedUse(slot, firstUse, now)
	}
	return opened.CheckLoss(firstUseUnix, now)
}

// checkLostRevocation returns register.ErrMayBeLost if the object of current is unreadable, and lost holders may have
// revoked or overruled it.
func (s *Service) checkLostRevocation(ctx context.Context, opened *register.Register, current slotRecord) error {
	if current.IsTimeUnconfirmed {
		current.ProposedUnix = 0
	}
	if opened.CheckLoss(current.ProposedUnix, s.ExpiryClock.estimateTime()) == nil {
		return nil
	}
	if id, err := s.SignRecordedID(current.ObjectID); err != nil || s.CheckObject(ctx, id) != nil {
		return register.ErrMayBeLost
	}
	return nil
}

// recordFirstUse must precede each change of slot.
func (s *Service) recordFirstUse(ctx context.Context, slot Slot) error {
	now := s.ExpiryClock.estimateTime()
	if slot.UndatedExpiresUnix <= now.Add(firstUseThreshold).Unix() {
		return nil
	}
	firstUse, err := s.openFirstUse(ctx, slot)
	if err != nil {
		return err
	}
	_, err = firstUse.UpdateValue(ctx, func(current []byte, _ bool) ([]byte, error) {
		if len(current) > 0 {
			return current, nil
		}
		return EncodeRecord(getEarliestUnrecordedUse(slot, firstUse, now)), nil
	})
	return err
}

// openFirstUse returns the register with a Unix time before which slot was unused.
func (s *Service) openFirstUse(ctx context.Context, slot Slot) (*register.Register, error) {
	return s.OpenRegister(ctx, RegisterName{Site: slot.Name.Site.GetPeer(), Key: DeriveRegisterKey("first use", slot.Name.Key[:])}, slot.Lifetime)
}

// getEarliestUnrecordedUse returns a Unix time before which slot was unused, given that firstUse is empty.
func getEarliestUnrecordedUse(slot Slot, firstUse *register.Register, now time.Time) int64 {
	if firstUse.CheckLoss(slot.IssuedUnix, now) != nil {
		return slot.IssuedUnix
	}
	return min(now.Unix(), time.Unix(slot.UndatedExpiresUnix, 0).Add(-firstUseThreshold-protocol.ClockTolerance).Unix())
}
