package objects

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

const withdrawalCheckTimeout = time.Second

// ErrObjectExpired refuses the repeat of an upload whose object has expired, and whose ID a client may have received.
var ErrObjectExpired = errors.New("the object of this upload has expired; upload it again with a new idempotency key, signed path or tus upload")

// isExpired takes an unsigned ID. It is false without a confirmed clock.
func (s *Service) isExpired(unsigned string) bool {
	id, err := objectid.Parse(unsigned)
	isExpired, _ := s.ExpiryClock.IsExpired(id)
	return err == nil && isExpired
}

// CheckExpiry returns ErrObjectExpired if id must not be the result of an upload any more.
func (s *Service) CheckExpiry(id objectid.ID) error {
	isExpired, err := s.ExpiryClock.IsExpired(id)
	if isExpired {
		return ErrObjectExpired
	}
	return err
}

// revokeExpiredObject empties an idempotency record whose object has expired before any request has returned its ID, so that a repeat
// stores a readable one. Only latest.Proposer knows that. Without its answer the ID stays, since a client may have it.
func (s *Service) revokeExpiredObject(ctx context.Context, opened *register.Register, latest idempotencyState) (isRevoked bool, _ error) {
	id, err := objectid.Parse(latest.ObjectID)
	if isCandidate := err == nil && latest.IsRevocable && latest.Proposer.Address != "" && s.isExpired(latest.ObjectID); !isCandidate {
		return false, nil
	}
	callCtx, cancel := context.WithTimeout(ctx, withdrawalCheckTimeout)
	defer cancel()
	if state, err := bindHolderCall(s, protocol.CheckWithdrawal)(callCtx, latest.Proposer, id.Needle); err != nil {
		if err = s.Link.GetOutage(); err != nil {
			return false, err
		}
	} else if state.IsWithdrawn {
		return revokeObject(ctx, opened, latest.ObjectID)
	}
	// The proposer may have revoked the object itself meanwhile.
	current, err := DecodeRecord[idempotencyState](opened.ReadValue(ctx))
	return err == nil && current.ObjectID != latest.ObjectID, err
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
