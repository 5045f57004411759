package scheduler

import "github.com/mipic/haystore/internal/directory/state"

// startFullCompaction first has the abandoned parts deleted, so that the compaction erases them too.
func (s *Scheduler) startFullCompaction(o *operation, isForced bool) {
	err := s.options.CollectParts(s.term, isForced)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		o.progress.Problems = append(o.progress.Problems, "abandoned parts may remain: "+err.Error())
	}
	s.scans.queue = append(s.scans.queue, &scan{list: state.View.ListVolumeIDs, operation: o})
	s.inbox.signal.Notify()
}
