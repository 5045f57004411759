package state

import (
	"cmp"
	"reflect"

	"github.com/mipic/haystore/internal/protocol"
)

// SetResyncLimits changes the limits that are not nil.
type SetResyncLimits struct {
	protocol.ResyncLimits
	BaseRevision *uint64 `cbor:"BaseRevision,omitempty" since:"5"`
}

func (c SetResyncLimits) applyTo(t *transaction) error {
	limits := t.meta.ResyncLimits
	limits.LinkBitsPerSecond, limits.ReserveDays = cmp.Or(c.LinkBitsPerSecond, limits.LinkBitsPerSecond), cmp.Or(c.ReserveDays, limits.ReserveDays)
	if err := t.reviseSetting(&t.meta.ResyncRevision, c.BaseRevision, reflect.DeepEqual(limits, t.meta.ResyncLimits), "the resync limits"); err != nil {
		return err
	}
	t.meta.ResyncLimits = limits
	return nil
}
