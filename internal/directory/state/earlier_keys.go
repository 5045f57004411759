package state

// EarlierKeys says whether the cluster may have issued IDs under keys that this directory never had.
type EarlierKeys uint8

// The values are part of the stored format. A higher one supersedes a lower one.
const (
	EarlierKeysUnrecorded EarlierKeys = iota
	EarlierKeysPossible
	EarlierKeysAbsent
)

// RecordEarlierKeys raises Meta.EarlierKeys.
type RecordEarlierKeys struct {
	EarlierKeys EarlierKeys `cbor:"EarlierKeys"`
}

func (c RecordEarlierKeys) applyTo(t *transaction) error {
	t.meta.EarlierKeys = max(t.meta.EarlierKeys, c.EarlierKeys)
	return nil
}
