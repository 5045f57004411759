package objects

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// replicationTimeout bounds how long a silent gateway of the other site delays the response to a repeated upload.
const replicationTimeout = 500 * time.Millisecond

// replicateLoser sends the uncommitted link and discard of object to gateways of the other site. If this site is lost, the
// idempotency record may be lost too, and nothing else could prove that object is a duplicate.
func (s *UploadReconciler) replicateLoser(ctx context.Context, object *proposedObject, chosen idempotencyState) {
	loser := protocol.LosingObject{ID: object.id, Winner: object.unlinkedWinner}
	// After a rollback of this process's memory, a much later winner may be from the key's next use.
	if object.holders == nil && time.Duration(chosen.ProposedUnix-object.storedUnix)*time.Second < getProofLifetime(object.idempotency.Lifetime) {
		loser.Discards = object.needles
	}
	if loser.Winner != nil || loser.Discards != nil {
		s.service.sendLoser(ctx, loser)
	}
}

// DiscardChunks deletes the chunks of a completed upload, which would otherwise keep its object's erasure pending until
// they expire. If the directories do not commit that, gateways of the other site do, in case this site is lost.
func (s *Service) DiscardChunks(ctx context.Context, chunks []objectid.ID) {
	var needles []cluster.NeedleKey
	for _, chunk := range chunks {
		needles = append(needles, chunk.Needle)
	}
	if len(needles) > 0 && !s.Deletion.DiscardNeedlesDurably(ctx, needles...) {
		s.sendLoser(ctx, protocol.LosingObject{ID: chunks[0].FormatUnsigned(), Discards: needles})
	}
}

func (s *Service) sendLoser(ctx context.Context, loser protocol.LosingObject) {
	if s.Link.CheckLink() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range s.Link.ListPeerGateways() {
		calls.Go(func() { _, _ = rpc.Call(ctx, s.Client, peer, protocol.ReplicateLoser, loser) }) // this process keeps trying too
	}
	calls.Wait()
}

// AdoptLoser serves protocol.ReplicateLoser.
func (s *UploadReconciler) AdoptLoser(_ context.Context, loser protocol.LosingObject) (protocol.Empty, error) {
	if _, err := objectid.Parse(loser.ID); err != nil {
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "request has the ID %q: %v", loser.ID, err)
	}
	s.withdrawObject(&proposedObject{id: loser.ID, needles: loser.Discards, unlinkedWinner: loser.Winner, isAdopted: true})
	return protocol.Empty{}, nil
}
