package replicated

import "github.com/mipic/haystore/internal/cluster/errcode"

// CheckGeneration returns an error once the directory has committed that a substitute has replaced its site.
func (s *State) CheckGeneration() error {
	if current := s.GetMeta().Deployments.GetCurrent(s.owner.Site); current.Generation > s.owner.Generation {
		return errcode.Errorf(errcode.Unavailable, "generation %d of site %s has been replaced by generation %d, and never serves again; stop its processes",
			s.owner.Generation, current.Site, current.Generation)
	}
	return nil
}
