package replicated

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const markCheckTimeout = 5 * time.Second

// CheckMark serves protocol.CheckMark. It records no finding.
func (s *State) CheckMark(_ context.Context, mark metadata.Cursor) (protocol.CheckMarkResponse, error) {
	meta, err := s.GetUsableMeta()
	if err != nil || mark.Incarnation != meta.Incarnation {
		return protocol.CheckMarkResponse{}, err
	}
	found, err := s.findLostVersion(meta, mark, "", false)
	return protocol.CheckMarkResponse{HasVersion: found == nil && mark.Version <= meta.Version, IsStuckWithoutLoss: s.isStuckWithoutLoss()}, err
}

// ConfirmStuckDisk takes an operator's statement that the site's disks are current. For a stuck member, a later version is then
// one that it has not applied. Its read barrier shows that a majority has not either, so no such command was acknowledged.
func (s *State) ConfirmStuckDisk() {
	if s.Group.GetStatus().StuckIndex != 0 {
		s.isStuckDiskConfirmed.Store(true)
		s.stuckRollback.Store(nil)
	}
}

// isStuckWithoutLoss is false for a member that is stuck since its start, whose disk may be an old copy.
func (s *State) isStuckWithoutLoss() bool {
	return s.Group.GetStatus().StuckIndex != 0 && s.IsVerified() && s.verification.Load().hasRaftBarrier
}

// isUnappliedVersion reports whether mark is beyond this member's failed command, and so is no evidence of a rollback: a
// live member has that version, and a majority of the voters has never applied more than this member. ConfirmStuckDisk replaces that check.
func (s *State) isUnappliedVersion(mark metadata.Cursor, mayCallMembers bool) bool {
	if isConfirmed := s.isStuckDiskConfirmed.Load(); isConfirmed || !s.isStuckWithoutLoss() {
		return isConfirmed
	}
	if _, isKnown := s.unappliedMarks.Load(mark); isKnown || !mayCallMembers {
		return isKnown
	}
	// A finding is permanent, so the caller's cancellation must not cause one.
	ctx, cancel := context.WithTimeout(context.Background(), markCheckTimeout)
	defer cancel()
	status, voterCount := s.Group.GetStatus(), 0
	responses := make(chan protocol.CheckMarkResponse, len(status.Members))
	for _, member := range status.Members {
		if member.Voter {
			voterCount++
		}
		isStuckVoter := member.Voter && member.Stuck && !member.Diverged && member.AppliedIndex <= status.AppliedIndex
		if isSelf := member.Name == status.Name; isSelf || !member.Live && !isStuckVoter {
			responses <- protocol.CheckMarkResponse{IsStuckWithoutLoss: isSelf && member.Voter && member.AppliedIndex == status.AppliedIndex}
			continue
		}
		go func() {
			response, err := rpc.Call(ctx, s.client, cluster.Endpoint{Site: mark.Incarnation.GetSite(), Address: member.Address}, protocol.CheckMark, mark)
			responses <- protocol.CheckMarkResponse{
				HasVersion: err == nil && member.Live && response.HasVersion, IsStuckWithoutLoss: err == nil && isStuckVoter && response.IsStuckWithoutLoss,
			}
		}()
	}
	hasVersion, stuckCount := false, 0
	for range status.Members {
		response := <-responses
		if hasVersion = hasVersion || response.HasVersion; response.IsStuckWithoutLoss {
			stuckCount++
		}
		if hasVersion && stuckCount > voterCount/2 {
			s.unappliedMarks.Store(mark, struct{}{})
			return true
		}
	}
	return s.isStuckDiskConfirmed.Load() // a confirmation may have arrived during the calls
}
