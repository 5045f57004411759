package objects

import "context"

// importVersion2Key copies a key that cluster version 2 recorded outside its home site to its register, if that is empty.
func (s *Service) importVersion2Key(ctx context.Context, idempotency IdempotencyRecord) error {
	if !idempotency.IsKey || !s.Registers.MayHaveVersion2Keys() {
		return nil
	}
	away, err := s.OpenRegister(ctx, RegisterName{Site: idempotency.Name.Site.GetPeer(), Key: idempotency.Name.Key}, idempotency.Lifetime)
	if err != nil {
		return err
	}
	recorded, err := DecodeRecord[idempotencyState](away.ReadValue(ctx))
	if err != nil {
		return err
	} else if recorded.ObjectID == "" {
		return s.checkIdempotencyLoss(ctx, idempotency, away, recorded)
	}
	home, err := s.openIdempotencyRecord(ctx, idempotency)
	if err != nil {
		return err
	}
	_, err = home.UpdateValue(ctx, func(current []byte, _ bool) ([]byte, error) {
		if len(current) > 0 {
			return current, nil
		}
		return EncodeRecord(recorded), nil
	})
	return err
}
