package resumable

import (
	"time"

	"github.com/mipic/haystore/internal/gateway/objects"
)

// checkLoss returns register.ErrMayBeLost if a later state than state may have been lost with its holders' logs.
// The last holder cannot tell whether it has missed a change.
func (u *Upload) checkLoss(state State) error {
	switch {
	case state.IdempotencyRecord == objects.IdempotencyRecord{}:
		return u.register.CheckLoss(u.openedAt.Add(-Lifetime).Unix(), u.openedAt)
	case state.ObjectID != "" || state.ExpiresUnix <= u.openedAt.Unix(): // completion, termination and expiry are final
		return nil
	default:
		return u.register.CheckLoss(max(time.Unix(state.ExpiresUnix, 0).Add(-Lifetime).Unix(), state.PriorLossUnix), u.openedAt)
	}
}
