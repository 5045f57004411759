package scheduler

import (
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// startLossAcceptance commits acceptance, unless the other site may have one of its needles.
func (s *Scheduler) startLossAcceptance(e *entry, volume *state.Volume, acceptance state.SealVolume) {
	s.actionCount++
	s.startAction(e, func() func() {
		var problem string
		var err error
		switch peer, hasAnswered := s.describeLinearizably(volume.Volume); {
		case !hasAnswered && !isUnconfirmedTail(volume, acceptance.AcceptedLoss, s.fenceWriteReplicas(volume, false).FindAcknowledgedBound(&volume.Volume, s.options.Site)):
			problem = fmt.Sprintf("site %s does not answer, and may have its needles", s.options.Site.GetPeer())
		case planner.MayPeerHoldAny(volume, peer, acceptance.AcceptedLoss):
			problem = fmt.Sprintf("site %s has a copy that may hold its missing needles; if that copy is corrupt, run `haystore admin scrub %s` first", s.options.Site.GetPeer(), e.volume)
		default:
			_, err = s.options.State.Propose(s.term, acceptance)
		}
		return func() {
			if s.actionCount--; err != nil {
				e.commandRetryAt = time.Now().Add(commandRetryDelay)
			}
			e.detachOperations(func(o *operation) bool {
				isRefused := problem != "" && o.progress.Kind == protocol.OperationAcceptLoss
				if isRefused {
					o.recordProblem(&o.progress.FailedCount, "volume "+e.volume.String(), problem)
				}
				return isRefused
			})
		}
	})
}

// isUnconfirmedTail reports whether a read quorum of stores confirmed none of the needles, so that none was acknowledged. confirmedCount
// is nil if the stores cannot tell. A seal without the other site takes the longer of two counts, and so may include such needles.
func isUnconfirmedTail(volume *state.Volume, needles metadata.NeedleSet, confirmedCount *cluster.Sequence) bool {
	return volume.IsExact && volume.Volume.CommitsManifests && confirmedCount != nil &&
		!needles.ToBitmap().IntersectsWithInterval(0, uint64(max(volume.MinLength, *confirmedCount)))
}
