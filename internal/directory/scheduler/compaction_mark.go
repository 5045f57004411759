package scheduler

import (
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
)

// hasCompactionMark reports whether an administrator has emptied the volume in this site. state.Volume.Empty does not
// show that, because an import takes it from the other site.
func (s *Scheduler) hasCompactionMark(assessed *assessment) bool {
	return assessed.Tombstones.Contains(uint32(assessed.Volume.Volume.ID.GetCompactionMark(s.options.Site).Sequence))
}

// planCompactionMark returns the command that has to precede an administrator's removal of all shards, or nil.
func (s *Scheduler) planCompactionMark(assessed *assessment) state.Command {
	volume := assessed.Volume
	isEmpty := volume.Empty || assessed.Revise != nil && assessed.Revise.Empty
	mayHaveTrash := volume.FinalLength > 0 && len(volume.Shards) > 0
	if !assessed.PurgesTrash() || !isEmpty || !mayHaveTrash || s.hasCompactionMark(assessed) {
		return nil
	}
	return state.NewDeleteNeedles([]cluster.NeedleKey{volume.Volume.ID.GetCompactionMark(s.options.Site)})
}
