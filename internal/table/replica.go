package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/monotonic"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const replicaNameFormat = DirectoryName + "-%016x-%d"

// replicaKey names a replica's data directory.
type replicaKey struct {
	id         protocol.RangeID
	generation uint64
}

func (k replicaKey) formatName() string {
	if k == (replicaKey{}) {
		return DirectoryName
	}
	return fmt.Sprintf(replicaNameFormat, uint64(k.id), k.generation)
}

func parseReplicaName(name string) (key replicaKey, isReplica bool) {
	_, _ = fmt.Sscanf(name, replicaNameFormat, &key.id, &key.generation) // the comparison reveals a failure
	return key, key.formatName() == name
}

// replica runs this process's member of one range's group, and restarts it after a failure.
type replica struct {
	*Table
	// options are the Table's, with another Logger.
	options       Options
	key           replicaKey
	firstKey      []byte
	dataDirectory string
	fork          forkOrigin
	// member is set while one runs, and failure after one has failed.
	member  atomic.Pointer[member]
	failure atomic.Pointer[error]
	// requiredVersion is the highest that a node, the directory or the peer has presented, or that both groups have reached (loss.go).
	requiredVersion *monotonic.Uint64
	// order is the directory's latest, and orderSignal follows each.
	order       atomic.Pointer[leasedOrder]
	orderSignal wakeup.Signal
	// Requests wait for the epoch that follows a split, in the lower and in the upper half.
	splitPause, forkPause pause
	load                  loadSampler
	// cutOffHandoverAt belongs to runMaintenance.
	cutOffHandoverAt time.Time
	// stopRunning returns once the replica has closed its files.
	stopRunning func()
}

func (t *Table) newReplica(firstKey []byte, generation uint64) *replica {
	r := &replica{Table: t, options: t.options, key: replicaKey{protocol.GetRangeID(firstKey), generation}, firstKey: firstKey, orderSignal: wakeup.NewSignal()}
	r.dataDirectory = filepath.Join(t.getReplicaDirectory(), r.key.formatName())
	if r.key != (replicaKey{}) {
		r.options.Logger = r.options.Logger.With("replica", r.key.formatName())
	}
	if r.requiredVersion = &t.presentedVersion; len(firstKey) > 0 || t.options.Directory == nil {
		r.requiredVersion = &monotonic.Uint64{}
	}
	r.order.Store(&leasedOrder{})
	return r
}

// replicaSet has at most one running replica of each range.
type replicaSet struct {
	lifetime context.Context
	running  sync.WaitGroup
	// mutex is held while sorted is replaced, and while a data directory is created.
	mutex  sync.Mutex
	sorted atomic.Pointer[[]*replica]
}

// list returns the replicas in the order of their keys. The caller must not modify the result.
func (s *replicaSet) list() []*replica {
	if sorted := s.sorted.Load(); sorted != nil {
		return *sorted
	}
	return nil
}

func searchReplicas(replicas []*replica, key []byte) (index int, isFirstKey bool) {
	return slices.BinarySearchFunc(replicas, key, func(r *replica, key []byte) int { return bytes.Compare(r.firstKey, key) })
}

// findByKey returns the only replica that can have key, or nil.
func (s *replicaSet) findByKey(key []byte) *replica {
	replicas := s.list()
	if index, isFirstKey := searchReplicas(replicas, key); isFirstKey {
		return replicas[index]
	} else if index > 0 {
		return replicas[index-1]
	}
	return nil
}

// findByFirstKey returns nil if the range has no replica.
func (s *replicaSet) findByFirstKey(key []byte) *replica {
	if r := s.findByKey(key); r != nil && bytes.Equal(r.firstKey, key) {
		return r
	}
	return nil
}

// startReplica has no effect if the range has a replica, or if one of preconditions is false. They run under the set's mutex.
func (t *Table) startReplica(r *replica, preconditions ...func() bool) {
	s := &t.replicas
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, exists := searchReplicas(s.list(), r.firstKey)
	if exists || slices.ContainsFunc(preconditions, func(isTrue func() bool) bool { return !isTrue() }) {
		return
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	stopped := make(chan struct{})
	r.stopRunning = func() {
		cancel()
		<-stopped
	}
	s.sorted.Store(new(slices.Insert(slices.Clone(s.list()), index, r)))
	s.running.Go(func() {
		defer close(stopped)
		defer cancel()
		r.run(ctx)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sorted.Store(new(slices.DeleteFunc(slices.Clone(s.list()), func(other *replica) bool { return other == r })))
	})
}

// run returns when ctx ends, or the group has removed this process.
func (r *replica) run(ctx context.Context) {
	for abandonedCount := 0; ctx.Err() == nil; wakeup.Sleep(ctx, restartDelay) {
		err := r.runMember(ctx)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, consensus.ErrRemoved) && r.hasRanges.Load():
			r.removeData(r.dataDirectory)
			return
		case errors.Is(err, errAbandonedInstance):
			if abandonedCount++; abandonedCount == maxAbandonedCount {
				err = fmt.Errorf("restart the process, after %d fatal errors: %w", abandonedCount, err)
				r.options.Logger.Error("the name table's member has stopped", "error", err)
				r.failure.Store(&err)
				<-ctx.Done()
				return
			}
		}
		r.options.Logger.Error("the name table's member has stopped, and starts again", "error", err)
		if errors.Is(err, errAbandonedState) || errors.Is(err, errDamagedState) || errors.Is(err, consensus.ErrCorrupt) ||
			errors.Is(err, consensus.ErrRefused) && r.getOrder().IsServing {
			err = errors.Join(err, r.discardState())
		}
		r.failure.Store(&err)
	}
}

// getLeader returns nil unless this member leads.
func (r *replica) getLeader() *leader {
	if m := r.member.Load(); m != nil {
		if l := m.leader.Load(); l != nil && l.lifetime.Err() == nil {
			return l
		}
	}
	return nil
}

// isEmpty reports whether the replica runs, and has no state of its group.
func (r *replica) isEmpty() bool {
	m := r.member.Load()
	return m != nil && m.group.GetStatus().MembershipVersion == 0
}

// listSeeds returns the addresses at which other members may be.
func (r *replica) listSeeds() (addresses []string) {
	if r.hasRanges.Load() {
		for _, member := range r.getOrder().Record.Members {
			addresses = append(addresses, member.Address)
		}
		return addresses
	}
	for _, member := range r.options.Directory.GetGroup().GetStatus().Members {
		addresses = append(addresses, member.Address)
	}
	return append(addresses, r.options.Members.ListAddresses()...)
}

// bootstrapFounder has no effect once the directory has recorded the group's ID. An empty disk then joins the group.
func (r *replica) bootstrapFounder(name string) error {
	var founders []consensus.Member
	if record := r.getOrder().Record; record.IsFounding() && record.History.Generation == r.key.generation {
		for _, founder := range record.Members {
			founders = append(founders, consensus.Member{Name: founder.Name, Address: founder.Address})
		}
	} else if !r.hasRanges.Load() {
		for _, founder := range r.options.Directory.GetTableGroup().Founders {
			founders = append(founders, consensus.Member(founder))
		}
	}
	if !slices.ContainsFunc(founders, func(founder consensus.Member) bool { return founder.Name == name }) {
		return nil
	}
	if err := consensus.Bootstrap(r.options.FS, r.dataDirectory, name, founders); !errors.Is(err, consensus.ErrAlreadyInitialized) {
		return err
	}
	return nil
}

// discardState renames the data directory, so that the next member starts with an empty one.
func (r *replica) discardState() error {
	path := r.dataDirectory + discardedSuffix
	r.options.Logger.Warn("discarding this member's copy of the name table; remove the files once the table is healthy", "path", path)
	if err := errors.Join(r.options.FS.RemoveAll(path), r.options.FS.Rename(r.dataDirectory, path)); err != nil {
		return fmt.Errorf("discard %s: %w", r.dataDirectory, err)
	}
	return nil
}

// removeData renames dataDirectory first, so that a crash leaves no partial replica.
func (t *Table) removeData(dataDirectory string) {
	path := dataDirectory + removedSuffix
	t.options.Logger.Info("removing a replica that its range no longer needs", "path", dataDirectory)
	if err := errors.Join(t.options.FS.RemoveAll(path), t.options.FS.Rename(dataDirectory, path), t.options.FS.RemoveAll(path)); err != nil {
		t.options.Logger.Warn("cannot remove a replica", "path", dataDirectory, "error", err)
	}
}
