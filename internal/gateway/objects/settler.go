package objects

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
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
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// neverProposed is the Epoch of an object whose ID no holder has been sent.
	neverProposed = math.MaxUint64

	settleInterval       = time.Second
	maxConcurrentSettles = 32
	maxUnsettledCount    = 20_000
)

var (
	errSlotMayBeForgotten = errors.New("the slot may have expired or lost its value")
	errHoldersChanged     = errors.New("the slot's holders restarted or changed during the revocation")
)

// unsettledObject is an object that is being stored for a slot, or whose upload ended without its ID.
type unsettledObject struct {
	Slot Slot `cbor:"1,keyasint"`
	// Needles has all needles of WithdrawnID, and otherwise each attempt to append the object or its manifest.
	Needles []cluster.NeedleKey `cbor:"2,keyasint"`
	// WithdrawnID is set once the upload is certain not to return it. A repeat may have.
	WithdrawnID string `cbor:"3,keyasint,omitempty"`
	// Epoch is the first in which the ID was proposed.
	Epoch      uint64 `cbor:"4,keyasint"`
	StoredUnix int64  `cbor:"5,keyasint"`

	// storedAt precedes the first proposal. It is zero for an object of an earlier process.
	storedAt time.Time
	// holders are those of Epoch. An object of an earlier process has none.
	holders protocol.RegisterHolders
	// isSlotEmpty is set if the last read of the slot found no object of which this could be a duplicate.
	isSlotEmpty bool
	// linkedID is the slot's object to which this one was last linked.
	linkedID string
	// settleChunk is set only by QueueChunk.
	settleChunk func(context.Context) error
}

// Settler deletes the objects that this process has withdrawn, once their slots prove that no client has their IDs.
// It links any other unsettled object to the object of its slot, for the erasure check.
type Settler struct {
	service     *Service
	logger      *slog.Logger
	file        unsettledFile
	keptObjects prometheus.Counter
	// changed wakes the writer of file, and queued the settlement.
	changed, queued wakeup.Signal

	mutex sync.Mutex
	// hasEnded has the objects, and whether their uploads have ended. Only isSlotEmpty and linkedID change afterwards.
	hasEnded map[*unsettledObject]bool
}

func newSettler(service *Service, fileSystem vfs.FS, directory string, logger *slog.Logger) *Settler {
	s := &Settler{
		service: service, logger: logger, file: newUnsettledFile(fileSystem, directory, service.Client.GetIdentity().Cluster),
		changed: wakeup.NewSignal(), queued: wakeup.NewSignal(), hasEnded: map[*unsettledObject]bool{},
		keptObjects: promauto.With(service.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "haystore_gateway_unreferenced_objects_total", Help: "Objects that were kept although their IDs may have reached no client.",
		}),
	}
	loaded, err := s.file.loadObjects()
	if err != nil {
		logger.Warn("cannot load the unsettled uploads; their objects stay", "error", err)
	}
	for index := range loaded {
		s.hasEnded[&loaded[index]] = true
	}
	return s
}

// updateObject applies change to the object of an upload in progress.
func (s *Settler) updateObject(object *unsettledObject, change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	object.StoredUnix, s.hasEnded[object] = cmp.Or(object.StoredUnix, s.service.ExpiryClock.estimateTime().Unix()), false
	s.changed.Notify()
}

// endUpload queues a withdrawn object, and forgets any other.
func (s *Settler) endUpload(object *unsettledObject) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.changed.Notify()
	if delete(s.hasEnded, object); object.WithdrawnID == "" {
		s.service.Attempts.markSettled(object.Needles)
		return
	}
	if len(s.hasEnded) >= maxUnsettledCount {
		s.reportKeptObject("object", object.WithdrawnID, "error", "too many unsettled uploads")
		return
	}
	s.hasEnded[object] = true
	s.queued.Notify()
}

// QueueChunk calls settle for the chunk of a resumable upload until it returns nil, or the process ends.
func (s *Settler) QueueChunk(chunk cluster.NeedleKey, settle func(context.Context) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.hasEnded) < maxUnsettledCount { // otherwise the chunk expires
		s.hasEnded[&unsettledObject{Needles: []cluster.NeedleKey{chunk}, settleChunk: settle}] = true
		s.queued.Notify()
	}
}

// reportKeptObject takes the attributes of the log line.
func (s *Settler) reportKeptObject(attributes ...any) {
	s.keptObjects.Inc()
	s.logger.Warn("an object whose ID may have reached no client stays", attributes...)
}

func (s *Settler) listEnded() []*unsettledObject {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ended := slices.DeleteFunc(slices.Collect(maps.Keys(s.hasEnded)), func(object *unsettledObject) bool { return !s.hasEnded[object] })
	slices.SortFunc(ended, func(first, second *unsettledObject) int {
		return slices.CompareFunc(first.Needles, second.Needles, compareNeedles)
	})
	return ended
}

func compareNeedles(first, second cluster.NeedleKey) int {
	return cmp.Or(cmp.Compare(first.Volume, second.Volume), cmp.Compare(first.Sequence, second.Sequence))
}

// ListVolumes returns the volumes with possible duplicates.
func (s *Settler) ListVolumes() (volumes []cluster.VolumeID) {
	ended := s.listEnded()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, object := range slices.DeleteFunc(ended, func(object *unsettledObject) bool { return object.isSlotEmpty }) {
		for _, key := range object.Needles {
			volumes = append(volumes, key.Volume)
		}
	}
	return volumes
}

// Run settles objects, and keeps them in a file for the next process, until ctx ends.
func (s *Settler) Run(ctx context.Context) {
	var mirror sync.WaitGroup
	defer mirror.Wait()
	mirror.Go(func() { s.mirrorObjects(ctx) })
	for ; ctx.Err() == nil; s.queued.WaitIndefinitely(ctx) {
		var settles errgroup.Group
		settles.SetLimit(maxConcurrentSettles)
		for _, object := range s.listEnded() {
			settles.Go(func() error { return s.settleObject(ctx, object) })
		}
		if settles.Wait() != nil {
			wakeup.Sleep(ctx, settleInterval)
			s.queued.Notify()
		}
	}
}

// settleObject returns an error if it has to be repeated.
func (s *Settler) settleObject(ctx context.Context, object *unsettledObject) error {
	unused, err := s.findUnusedNeedles(ctx, object)
	s.mutex.Lock()
	object.isSlotEmpty = errors.Is(err, ErrSlotUndecided)
	s.mutex.Unlock()
	switch {
	case errors.Is(err, errSlotMayBeForgotten):
		if !s.service.isExpired(object.WithdrawnID) {
			s.reportKeptObject("needles", object.Needles, "error", err)
		}
	case err != nil:
		return err
	case len(unused) > 0:
		s.service.Deletion.DiscardNeedlesDurably(ctx, unused...)
		s.service.Attempts.markSettled(unused)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.hasEnded, object)
	s.changed.Notify()
	return nil
}

func (s *Settler) findUnusedNeedles(ctx context.Context, object *unsettledObject) (unused []cluster.NeedleKey, _ error) {
	if object.settleChunk != nil {
		return nil, object.settleChunk(ctx)
	}
	now, err := s.service.ExpiryClock.GetTime()
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	if object.Epoch == 0 && s.service.Registers.GetLayout() == nil || now.Sub(time.Unix(object.StoredUnix, 0)).Abs() > object.Slot.Lifetime*4/5 {
		return nil, errSlotMayBeForgotten
	}
	opened, err := s.service.openSlot(ctx, object.Slot)
	if err != nil {
		return nil, err
	}
	if isProvable, err := canProveUnused(ctx, opened, object); err != nil {
		_, _ = s.linkToSlotObject(ctx, opened, object) // needs only a majority, and is repeated with the proof
		return nil, err
	} else if !isProvable {
		return nil, s.linkDuplicates(ctx, opened, object)
	}
	if unused, err = revokeObject(ctx, opened, object); len(unused) == 0 {
		return nil, err
	}
	if isProvable, err := canProveUnused(ctx, opened, object); !isProvable {
		return nil, cmp.Or(err, errHoldersChanged)
	}
	return unused, nil
}

// canProveUnused reports whether the upload has not returned the ID, and the slot would show any repeat that has.
func canProveUnused(ctx context.Context, opened *register.Register, object *unsettledObject) (bool, error) {
	if object.WithdrawnID == "" || object.storedAt.IsZero() {
		return false, nil
	}
	return opened.HasCompleteHistory(ctx, object.holders, object.storedAt)
}

// revokeObject empties the slot unless a repeat has confirmed the object. It always writes, and so overrules the
// object's ID on any holder that did not answer.
func revokeObject(ctx context.Context, opened *register.Register, object *unsettledObject) (unused []cluster.NeedleKey, _ error) {
	chosen, err := updateSlot(ctx, opened, func(record *slotRecord, _ bool) error {
		if record.ObjectID == object.WithdrawnID && record.IsRevocable {
			record.ObjectID, record.IsRevocable = "", false
		}
		record.RevocationCount++
		return nil
	})
	if err != nil || chosen.ObjectID == object.WithdrawnID {
		return nil, err
	}
	return object.Needles, nil
}

// ErrSlotUndecided means that a slot's holders answered, and have no object of the upload.
var ErrSlotUndecided = errors.New("the slot has no object yet")

// linkDuplicates links object to the slot's object, if that is another. That proves no failure of the upload: the
// slot may have lost the acknowledged ID.
func (s *Settler) linkDuplicates(ctx context.Context, opened *register.Register, object *unsettledObject) error {
	isDuplicate, err := s.linkToSlotObject(ctx, opened, object)
	if isDuplicate && !s.service.isExpired(object.WithdrawnID) {
		s.reportKeptObject("needles", object.Needles, "slot_object", object.linkedID)
	}
	return err
}

func (s *Settler) linkToSlotObject(ctx context.Context, opened *register.Register, object *unsettledObject) (isDuplicate bool, _ error) {
	chosen, id, err := readSlotObject(ctx, opened)
	if err != nil {
		return false, err
	} else if slices.Contains(object.Needles, id.Needle) {
		return false, s.revokeAfterExpiry(ctx, opened, object, chosen)
	}
	if chosen.ObjectID != object.linkedID {
		s.service.Deletion.LinkCopies(ctx, id.Needle, object.listDuplicates(id)...)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	object.linkedID = chosen.ObjectID
	return true, nil
}

// readSlotObject returns ErrSlotUndecided for a slot without an object. The ID is unsigned.
func readSlotObject(ctx context.Context, opened *register.Register) (chosen slotRecord, id objectid.ID, err error) {
	if chosen, err = DecodeRecord[slotRecord](opened.ReadValue(ctx)); err != nil || chosen.ObjectID == "" {
		return chosen, id, cmp.Or(err, ErrSlotUndecided)
	}
	id, err = objectid.Parse(chosen.ObjectID)
	return chosen, id, err
}

// listDuplicates returns the object's IDs that may have the content of original. Attempts have no recorded content.
func (object *unsettledObject) listDuplicates(original objectid.ID) (duplicates []objectid.ID) {
	if object.WithdrawnID == "" {
		for _, original.Needle = range object.Needles {
			duplicates = append(duplicates, original)
		}
	} else if id, err := objectid.Parse(object.WithdrawnID); err == nil && id.Size == original.Size && id.Checksum == original.Checksum {
		duplicates = append(duplicates, id)
	}
	return duplicates
}
