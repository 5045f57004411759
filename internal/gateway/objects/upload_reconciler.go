package objects

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	settleInterval       = time.Second
	maxConcurrentSettles = 32
	maxWithdrawnCount    = 20_000
)

var (
	errRecordMayBeForgotten = errors.New("the idempotency record may have expired or lost its value")
	errHoldersChanged       = errors.New("the idempotency record's holders restarted or changed during the revocation")
)

// proposedObject is an object that an upload has stored for an idempotency record.
type proposedObject struct {
	idempotency IdempotencyRecord
	// id is unsigned.
	id      string
	needles []cluster.NeedleKey
	// appendedAt precedes the append, and storedAt the first proposal.
	appendedAt clock.Instant
	storedAt   time.Time
	// storedUnix is the wall time of storedAt.
	storedUnix int64
	// holders are those of the first proposal, or nil if the record has certainly never chosen the ID.
	holders *protocol.RegisterHolders
	// proposedAt precedes the first proposal, if there was one.
	proposedAt clock.Instant
	// unlinkedWinner is the record's object of the same content, until the directories have linked the two.
	unlinkedWinner *cluster.NeedleKey
	// isAdopted is set if a gateway of the other site has stored it.
	isAdopted bool
}

// hasOutlastedRecord reports whether the idempotency record may have chosen a winner since the append, and then expired.
func (o *proposedObject) hasOutlastedRecord(local clock.Clock) bool {
	return local.Now().Sub(o.appendedAt) > getProofLifetime(o.idempotency.Lifetime)
}

// getProofLifetime returns how long after its use an idempotency record is sure to exist, given the clocks' tolerance.
func getProofLifetime(lifetime time.Duration) time.Duration { return lifetime * 4 / 5 }

// UploadReconciler deletes the objects that this process has withdrawn, once their idempotency records
// prove that no client has their IDs. The ledger has them too, so dropping one is safe.
type UploadReconciler struct {
	service     *Service
	keptObjects prometheus.Counter
	queued      wakeup.Signal

	mutex     sync.Mutex
	withdrawn []*proposedObject
	// countByAdoption limits the two kinds separately, because a few gateways adopt the losers of a whole site.
	countByAdoption map[bool]int
}

func newUploadReconciler(service *Service) *UploadReconciler {
	s := &UploadReconciler{
		service: service, queued: wakeup.NewSignal(), countByAdoption: map[bool]int{},
		keptObjects: promauto.With(service.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "haystore_gateway_unreferenced_objects_total", Help: "Objects that were kept although their IDs may have reached no client.",
		}),
	}
	promauto.With(service.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_gateway_withdrawn_objects", Help: "Objects of failed or repeated uploads whose discard awaits a proof or the directories.",
	}, func() float64 { return float64(len(s.listWithdrawn())) })
	return s
}

// discardLoser takes an object whose idempotency record has chosen another. It waits for at most settleInterval and replicationTimeout.
func (s *UploadReconciler) discardLoser(ctx context.Context, object *proposedObject, chosen idempotencyState) {
	commitCtx, cancel := context.WithTimeout(ctx, settleInterval)
	defer cancel()
	if s.linkToWinner(commitCtx, object) != nil || object.holders != nil || s.service.Deletion.CommitDiscards(commitCtx, object.needles...) != nil {
		s.replicateLoser(ctx, object, chosen)
		s.withdrawObject(object)
	}
}

// linkToWinner must precede the discard, after which the directory would not record the needle.
func (s *UploadReconciler) linkToWinner(ctx context.Context, object *proposedObject) error {
	id, err := objectid.Parse(object.id)
	if err == nil && object.unlinkedWinner != nil {
		err = s.service.Deletion.CommitCopies(ctx, *object.unlinkedWinner, id)
	}
	if err == nil {
		object.unlinkedWinner = nil
	}
	return err
}

// withdrawObject takes an object whose upload does not return its ID. A repeat may have.
func (s *UploadReconciler) withdrawObject(object *proposedObject) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.countByAdoption[object.isAdopted] >= maxWithdrawnCount {
		s.reportKeptObject(object, errors.New("too many withdrawn objects"))
		return
	}
	s.withdrawn = append(s.withdrawn, object)
	s.countByAdoption[object.isAdopted]++
	s.queued.Notify()
}

func (s *UploadReconciler) reportKeptObject(object *proposedObject, cause error) {
	s.keptObjects.Inc()
	s.service.Logger.Warn("an object whose ID may have reached no client stays", "object", object.id, "error", cause)
}

func (s *UploadReconciler) listWithdrawn() []*proposedObject {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.withdrawn)
}

// Run settles objects until ctx ends.
func (s *UploadReconciler) Run(ctx context.Context) {
	for ; ctx.Err() == nil; s.queued.WaitIndefinitely(ctx) {
		var settles errgroup.Group
		settles.SetLimit(maxConcurrentSettles)
		for _, object := range s.listWithdrawn() {
			settles.Go(func() error { return s.settleObject(ctx, object) })
		}
		if settles.Wait() != nil {
			wakeup.Sleep(ctx, settleInterval)
			s.queued.Notify()
		}
	}
}

// settleObject returns an error if it has to be repeated.
func (s *UploadReconciler) settleObject(ctx context.Context, object *proposedObject) error {
	switch isUnused, err := s.proveUnused(ctx, object); {
	case errors.Is(err, errRecordMayBeForgotten):
		if !s.service.isExpired(object.id) {
			s.reportKeptObject(object, err)
		}
	case err != nil:
		return err
	case isUnused:
		s.service.Deletion.DiscardNeedles(object.needles...)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.withdrawn = slices.DeleteFunc(s.withdrawn, func(other *proposedObject) bool { return other == object })
	s.countByAdoption[object.isAdopted]--
	return nil
}

func (s *UploadReconciler) proveUnused(ctx context.Context, object *proposedObject) (isUnused bool, _ error) {
	if err := s.linkToWinner(ctx, object); err != nil || object.holders == nil {
		return err == nil, err
	}
	if ctx.Err() != nil || object.hasOutlastedRecord(s.service.Clock) {
		return false, cmp.Or(ctx.Err(), errRecordMayBeForgotten)
	}
	opened, err := s.service.openIdempotencyRecord(ctx, object.idempotency)
	if err != nil {
		return false, err
	}
	if isProvable, err := opened.HasCompleteHistory(ctx, *object.holders, object.storedAt); err != nil {
		return false, err
	} else if !isProvable {
		return false, s.keepObject(ctx, opened, object.id)
	}
	if isUnused, err = revokeObject(ctx, opened, object.id); !isUnused {
		return false, err
	}
	if isProvable, err := opened.HasCompleteHistory(ctx, *object.holders, object.storedAt); !isProvable {
		return false, cmp.Or(err, errHoldersChanged)
	}
	return true, nil
}

// revokeObject empties the idempotency record unless a repeat has confirmed the object. It always writes, and so overrules the
// object's ID on any holder that did not answer.
func revokeObject(ctx context.Context, opened *register.Register, unsignedID string) (isUnused bool, _ error) {
	chosen, err := updateIdempotencyState(ctx, opened, func(record *idempotencyState, _ bool) error {
		if record.ObjectID == unsignedID && record.IsRevocable {
			record.ObjectID, record.IsRevocable = "", false
		}
		record.RevocationCount++
		return nil
	})
	return err == nil && chosen.ObjectID != unsignedID, err
}
