package objects

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

const withdrawalCheckTimeout = time.Second

// isExpired takes an unsigned ID. It is false without a confirmed clock.
func (s *Service) isExpired(unsigned string) bool {
	id, err := objectid.Parse(unsigned)
	isExpired, _ := s.ExpiryClock.IsExpired(id)
	return err == nil && isExpired
}

// revokeExpiredObject empties a slot whose object has expired before any request has returned its ID, so that a repeat
// stores a readable one. Without an answer of latest.Proposer the ID stays, as the repeat of an acknowledged upload expects.
func (s *Service) revokeExpiredObject(ctx context.Context, opened *register.Register, latest slotRecord) error {
	id, err := objectid.Parse(latest.ObjectID)
	if isCandidate := err == nil && latest.IsRevocable && latest.Proposer.Address != "" && s.isExpired(latest.ObjectID); !isCandidate {
		return nil
	}
	callCtx, cancel := context.WithTimeout(ctx, withdrawalCheckTimeout)
	defer cancel()
	if state, _ := bindHolderCall(s, protocol.CheckWithdrawal)(callCtx, latest.Proposer, id.Needle); !state.IsWithdrawn {
		return nil
	}
	_, err = revokeObject(ctx, opened, &unsettledObject{WithdrawnID: latest.ObjectID})
	return err
}

// CheckWithdrawal serves protocol.CheckWithdrawal.
func (s *Settler) CheckWithdrawal(_ context.Context, needle cluster.NeedleKey) (protocol.WithdrawalState, error) {
	isWithdrawn := slices.ContainsFunc(s.listEnded(), func(object *unsettledObject) bool {
		return object.WithdrawnID != "" && slices.Contains(object.Needles, needle)
	})
	return protocol.WithdrawalState{IsWithdrawn: isWithdrawn}, nil
}

// revokeAfterExpiry keeps a withdrawn object unsettled while a repeat could get its expired ID from chosen. The
// revocation needs no proof, because nothing is deleted.
func (s *Settler) revokeAfterExpiry(ctx context.Context, opened *register.Register, object *unsettledObject, chosen slotRecord) error {
	if chosen.ObjectID != object.WithdrawnID || !chosen.IsRevocable || chosen.Proposer.Address == "" {
		return nil
	}
	if s.service.isExpired(object.WithdrawnID) {
		if _, err := revokeObject(ctx, opened, object); err != nil {
			return err
		}
	}
	return ErrSlotUndecided
}
