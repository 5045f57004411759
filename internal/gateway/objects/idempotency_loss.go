package objects

import (
	"context"
	"errors"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// firstUseThreshold is the remaining validity above which the use of an undated URL is also recorded in the other site.
// Without that record, a loss would block such URLs for signedurl.MaxLifetime.
const firstUseThreshold = 10 * time.Minute

// checkIdempotencyLoss returns register.ErrMayBeLost if current may lack an object, or have a revoked one, only because holders have lost their logs.
func (s *Service) checkIdempotencyLoss(ctx context.Context, idempotency IdempotencyRecord, opened *register.Register, current idempotencyState) error {
	now, firstUseUnix := s.ExpiryClock.EstimateTime(), idempotency.IssuedUnix
	if idempotency.IsKey {
		firstUseUnix = now.Add(-idempotency.Lifetime).Unix()
	}
	if current.ObjectID != "" {
		return s.checkLostRevocation(ctx, opened, current)
	} else if firstUseUnix == 0 {
		return nil
	}
	if err := s.checkEmptyRegister(ctx, idempotency.Name.Site, opened, firstUseUnix); err == nil || idempotency.UndatedExpiresUnix == 0 {
		return err
	}
	firstUse, err := s.openFirstUse(ctx, idempotency)
	if err != nil {
		return err
	}
	if firstUseUnix, err = DecodeRecord[int64](firstUse.ReadValue(ctx)); err != nil {
		return err
	} else if firstUseUnix == 0 {
		firstUseUnix = getEarliestUnrecordedUse(idempotency, firstUse, now)
	}
	return s.checkEmptyRegister(ctx, idempotency.Name.Site, opened, firstUseUnix)
}

// checkEmptyRegister is register.Register.CheckLoss. After the loss of home, it asks the survivor whether a needle names the register.
func (s *Service) checkEmptyRegister(ctx context.Context, home cluster.Site, opened *register.Register, firstUseUnix int64) error {
	now, survivor := s.ExpiryClock.EstimateTime(), s.Directory
	if opened.Holders.IsSiteLoss && errors.Is(opened.CheckLoss(firstUseUnix, now), register.ErrMayBeLost) {
		if survivor.Site == home {
			survivor = s.PeerDirectory
		}
		ctx, cancel := context.WithTimeout(ctx, register.CallTimeout)
		defer cancel()
		defer context.AfterFunc(s.Link.WatchLinkContext(), cancel)()
		// After an error, the register may be lost.
		opened.WasUnusedAtSiteLoss, _ = rpc.CallDirectory(ctx, survivor, protocol.CheckLostRegister, protocol.LostRegister{Key: opened.Key, FirstUseUnix: firstUseUnix})
	}
	return opened.CheckLoss(firstUseUnix, now)
}

// checkLostRevocation returns register.ErrMayBeLost if the object of current is unreadable, and lost holders may have
// revoked or overruled it.
func (s *Service) checkLostRevocation(ctx context.Context, opened *register.Register, current idempotencyState) error {
	if current.IsTimeUnconfirmed {
		current.ProposedUnix = 0
	}
	if opened.CheckLoss(current.ProposedUnix, s.ExpiryClock.EstimateTime()) == nil {
		return nil
	}
	if id, err := s.SignRecordedID(current.ObjectID); err != nil || s.CheckObject(ctx, id) != nil {
		return register.ErrMayBeLost
	}
	return nil
}

// recordFirstUse must precede each change of idempotency record.
func (s *Service) recordFirstUse(ctx context.Context, idempotency IdempotencyRecord) error {
	now := s.ExpiryClock.EstimateTime()
	if idempotency.UndatedExpiresUnix <= now.Add(firstUseThreshold).Unix() {
		return nil
	}
	firstUse, err := s.openFirstUse(ctx, idempotency)
	if err != nil {
		return err
	}
	_, err = firstUse.UpdateValue(ctx, func(current []byte, _ bool) ([]byte, error) {
		if len(current) > 0 {
			return current, nil
		}
		return EncodeRecord(getEarliestUnrecordedUse(idempotency, firstUse, now)), nil
	})
	return err
}

// openFirstUse returns the register with a Unix time before which idempotency record was unused.
func (s *Service) openFirstUse(ctx context.Context, idempotency IdempotencyRecord) (*register.Register, error) {
	return s.OpenRegister(ctx, RegisterName{Site: idempotency.Name.Site.GetPeer(), Key: DeriveRegisterKey("first use", idempotency.Name.Key[:])}, idempotency.Lifetime)
}

// getEarliestUnrecordedUse returns a Unix time before which idempotency record was unused, given that firstUse is empty.
func getEarliestUnrecordedUse(idempotency IdempotencyRecord, firstUse *register.Register, now time.Time) int64 {
	if firstUse.CheckLoss(idempotency.IssuedUnix, now) != nil {
		return idempotency.IssuedUnix
	}
	return min(now.Unix(), time.Unix(idempotency.UndatedExpiresUnix, 0).Add(-firstUseThreshold-protocol.ClockTolerance).Unix())
}
