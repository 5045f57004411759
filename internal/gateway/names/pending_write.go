package names

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// PendingWriteError is the failure of a write that may have taken effect, or may still do so.
type PendingWriteError struct {
	cause error
	Write PendingWrite
}

// PendingWrite identifies such a write. Gateways store it in a file.
type PendingWrite struct {
	// ID has no incarnation if no attempt can be executed.
	ID   protocol.WriteID
	Hash protocol.TableHash
	// Key is protocol.TableWrite.Key, or empty before cluster version 6.
	Key string
}

func (c *Client) newPendingWriteError(cause error, request protocol.TableWrite) error {
	pending := PendingWrite{ID: request.ID, Hash: request.Hash}
	if c.getClusterVersion() >= cluster.Version6 {
		pending.Key = string(request.Key)
	}
	return &PendingWriteError{cause: cause, Write: pending}
}

// NewUnsentWriteError describes a write that has had no effect and never will, so that CancelWrite reports none.
func NewUnsentWriteError(cause error) error { return &PendingWriteError{cause: cause} }

func (e *PendingWriteError) Error() string { return e.cause.Error() }

func (e *PendingWriteError) Unwrap() error { return e.cause }

// CancelWrite ends a pending write, and reports whether it had taken effect. It commits a refusal under the write's ID,
// unless that has a receipt. It returns ErrReceiptLost if the outcome will never be known.
func (c *Client) CancelWrite(ctx context.Context, pending PendingWrite) (hasEffect bool, _ error) {
	if pending.ID.Base.Incarnation == 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	falseCondition := protocol.TableCondition{Kind: protocol.TagIsBelow} // no tag is below the empty one
	request := protocol.TableWrite{Key: []byte(pending.Key), ID: pending.ID, Hash: pending.Hash, Conditions: []protocol.TableCondition{falseCondition}}
	request.WitnessedKey, request.RequiredVersion = c.witness.findRequirement(request.Key)
	response, _, err := callGroup(ctx, callPlan{key: request.Key, groups: c.groups[pending.Hash.GetHomeSite()]}, protocol.WriteTable, request)
	if err == nil && (response.IsBaseStale || pending.Key == "" && !response.Bounds.IsWhole()) { // another range may have the receipt
		err = ErrReceiptLost
	}
	return response.Outcome.HasEffect(), err
}
