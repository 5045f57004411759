package state

import (
	"cmp"

	"github.com/mipic/haystore/internal/protocol"
)

// SetResyncLimits changes the limits that are not nil.
type SetResyncLimits protocol.ResyncLimits

func (c SetResyncLimits) applyTo(t *transaction) error {
	limits := &t.meta.ResyncLimits
	limits.LinkBitsPerSecond, limits.ReserveDays = cmp.Or(c.LinkBitsPerSecond, limits.LinkBitsPerSecond), cmp.Or(c.ReserveDays, limits.ReserveDays)
	return nil
}
