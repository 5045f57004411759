package objects

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

// newUploadOrigin leaves StoredUnix to the append.
func newUploadOrigin(idempotency IdempotencyRecord, chunkOwner uint64) metadata.UploadOrigin {
	return metadata.UploadOrigin{Site: idempotency.Name.Site, Key: idempotency.Name.Key, LifetimeSeconds: uint32(idempotency.Lifetime / time.Second), ChunkOwner: chunkOwner}
}

// FindWinners serves protocol.FindWinners.
func (s *Service) FindWinners(ctx context.Context, needles []metadata.UnacknowledgedNeedle) ([]metadata.Duplicate, error) {
	if len(needles) > protocol.MaxOutcomeBatch {
		return nil, errcode.Errorf(errcode.Invalid, "request has %d needles, expected at most %d", len(needles), protocol.MaxOutcomeBatch)
	}
	decided := make([]metadata.Duplicate, len(needles))
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentSettles)
	for index, needle := range needles {
		reads.Go(func() error {
			duplicate, err := s.findWinner(ctx, needle)
			if err == nil {
				decided[index] = duplicate
			}
			return err
		})
	}
	_ = reads.Wait() // the directory asks again
	return slices.DeleteFunc(decided, func(duplicate metadata.Duplicate) bool { return duplicate == metadata.Duplicate{} }), nil
}

// findWinner returns an error while the needle's idempotency record may still choose another object of the same upload.
// A chunk has to outlast that decision too, since the completion may still read the chain.
func (s *Service) findWinner(ctx context.Context, needle metadata.UnacknowledgedNeedle) (duplicate metadata.Duplicate, _ error) {
	id, err := objectid.Parse(needle.ID)
	if duplicate.Needle = id.Needle; err != nil {
		return duplicate, err
	}
	origin, lifetime := needle.Origin, time.Duration(needle.Origin.LifetimeSeconds)*time.Second
	if now, err := s.ExpiryClock.GetTime(); err != nil || now.Sub(time.Unix(int64(origin.StoredUnix), 0)) > 2*lifetime {
		return duplicate, err
	}
	opened, err := s.OpenRegister(ctx, RegisterName{Site: origin.Site, Key: origin.Key}, lifetime)
	if err != nil {
		return duplicate, err
	}
	// A read can write its value again, so it needs the remote copy as an upload does. The origin lacks the time of the first use.
	if opened.HasUniqueKey = lifetime > register.KeyLifetime; opened.HasUniqueKey {
		opened.MaxAge = math.MaxInt64
	}
	chosen, err := DecodeRecord[idempotencyState](opened.ReadValue(ctx))
	if err == nil && chosen.IsRevocable && chosen.replacesNeedle(id, origin) {
		// After a revocation, a paused writer could still propose the needle.
		chosen, err = updateIdempotencyState(ctx, opened, func(record *idempotencyState, _ bool) error {
			record.IsRevocable = record.IsRevocable && !record.replacesNeedle(id, origin)
			return nil
		})
	}
	switch {
	case err != nil:
		return duplicate, err
	case chosen.ObjectID == "":
		return duplicate, ErrIdempotencyUndecided
	case !chosen.replacesNeedle(id, origin):
		return duplicate, nil
	}
	// Holders with old logs can show an object that was revoked and discarded, before the needle won and was acknowledged.
	if err := opened.CheckLoss(min(chosen.ProposedUnix, int64(origin.StoredUnix)), s.ExpiryClock.EstimateTime()); errors.Is(err, register.ErrRefillPending) {
		return duplicate, err
	} else if err != nil {
		return duplicate, nil
	}
	winner, err := objectid.Parse(chosen.ObjectID)
	duplicate.Winner = winner.Needle
	return duplicate, err
}

// replacesNeedle reports whether the record's object is another one of the upload that stored id. A key that is used
// again after its lifetime begins a new upload. An object with a Proposer has to stay revocable, and expires soon.
func (r idempotencyState) replacesNeedle(id objectid.ID, origin metadata.UploadOrigin) bool {
	winner, err := objectid.Parse(r.ObjectID)
	switch {
	case err != nil || winner.Needle == id.Needle || r.Proposer.Address != "":
		return false
	case origin.ChunkOwner != 0:
		return r.Owner == origin.ChunkOwner
	}
	distance := time.Unix(r.ProposedUnix, 0).Sub(time.Unix(int64(origin.StoredUnix), 0)).Abs()
	winner.Needle, winner.ExpiresUnix = id.Needle, id.ExpiresUnix
	return winner == id && !r.IsTimeUnconfirmed && distance < getProofLifetime(time.Duration(origin.LifetimeSeconds)*time.Second)
}
