package state

import "github.com/mipic/haystore/internal/protocol"

// RecordTableGroup records the founders of the name table's group, and later its ID. The first of each wins.
type RecordTableGroup protocol.TableGroup

func (c RecordTableGroup) applyTo(t *transaction) error {
	if recorded := t.meta.TableGroup; recorded.ID != 0 || c.ID == 0 && len(recorded.Founders) > 0 {
		return newConflict("the name table's group is already recorded")
	}
	t.meta.TableGroup = protocol.TableGroup(c)
	return nil
}
