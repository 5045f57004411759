package state

import "github.com/mipic/haystore/internal/cluster/metadata"

// SetRegisterLayout replaces the layout of the site's registers, if that has PreviousRevision.
type SetRegisterLayout struct {
	PreviousRevision uint64                  `cbor:"PreviousRevision"`
	Layout           metadata.RegisterLayout `cbor:"Layout"`
}

func (c SetRegisterLayout) applyTo(t *transaction) error {
	previous, err := t.view.GetRegisterLayout()
	if t.recordError(err); previous.GetRevision() != c.PreviousRevision {
		return newConflict("the register layout has revision %d, expected %d", previous.GetRevision(), c.PreviousRevision)
	}
	t.setRecord(makeKey(prefixRegisterLayout), c.Layout)
	return nil
}

// GetRegisterLayout returns nil before the first SetRegisterLayout.
func (v View) GetRegisterLayout() (*metadata.RegisterLayout, error) {
	return getRecord[metadata.RegisterLayout](v, makeKey(prefixRegisterLayout))
}
