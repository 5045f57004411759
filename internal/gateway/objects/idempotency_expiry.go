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

// revokeExpiredObject empties an idempotency record whose object has expired before any request has returned its ID, so that a repeat
// stores a readable one. Without an answer of latest.Proposer the ID stays, as the repeat of an acknowledged upload expects.
func (s *Service) revokeExpiredObject(ctx context.Context, opened *register.Register, latest idempotencyState) error {
	id, err := objectid.Parse(latest.ObjectID)
	if isCandidate := err == nil && latest.IsRevocable && latest.Proposer.Address != "" && s.isExpired(latest.ObjectID); !isCandidate {
		return nil
	}
	callCtx, cancel := context.WithTimeout(ctx, withdrawalCheckTimeout)
	defer cancel()
	if state, _ := bindHolderCall(s, protocol.CheckWithdrawal)(callCtx, latest.Proposer, id.Needle); !state.IsWithdrawn {
		return nil
	}
	_, err = revokeObject(ctx, opened, latest.ObjectID)
	return err
}

// CheckWithdrawal serves protocol.CheckWithdrawal.
func (s *UploadReconciler) CheckWithdrawal(_ context.Context, needle cluster.NeedleKey) (protocol.WithdrawalState, error) {
	isWithdrawn := slices.ContainsFunc(s.listWithdrawn(), func(object *proposedObject) bool { return slices.Contains(object.needles, needle) })
	return protocol.WithdrawalState{IsWithdrawn: isWithdrawn}, nil
}

// keepObject returns errRecordMayBeForgotten once no repeat can get the expired ID of a withdrawn object. The revocation
// needs no proof, because nothing is deleted.
func (s *UploadReconciler) keepObject(ctx context.Context, opened *register.Register, unsignedID string) error {
	switch chosen, err := DecodeRecord[idempotencyState](opened.ReadValue(ctx)); {
	case err != nil || chosen.ObjectID == unsignedID && !chosen.IsRevocable:
		return err
	case chosen.ObjectID != unsignedID || chosen.Proposer.Address == "":
		return errRecordMayBeForgotten
	case !s.service.isExpired(unsignedID):
		return ErrIdempotencyUndecided
	}
	_, err := revokeObject(ctx, opened, unsignedID)
	return err
}
