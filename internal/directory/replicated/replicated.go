// Package replicated runs the directory's state machine on a Raft group. It mirrors the small records (meta,
// nodes and disks) in memory, and tells observers what each commit changed.
package replicated

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Observer follows the applied state. Its methods run on the Raft goroutine, so they must not block.
type Observer interface {
	// HandleChanges is called once views include the changes, and before any read barrier that covers them returns.
	HandleChanges(changes state.Changes)
	// HandleRestore is called when a snapshot has replaced the state, so that changes were skipped.
	HandleRestore()
}

// Topology is the mirrored part of the state.
type Topology struct {
	Meta  state.Meta
	Nodes map[string]state.Node
	Disks map[cluster.DiskID]state.Disk
}

// FindOwner returns the node that has a disk.
func (t *Topology) FindOwner(id cluster.DiskID) (state.Node, bool) {
	disk, exists := t.Disks[id]
	if !exists || disk.Detached {
		return state.Node{}, false
	}
	node, exists := t.Nodes[disk.Node]
	return node, exists
}

// HasUninventoriedDisk reports whether a registered process has yet to report the shards of one of its disks.
func (t *Topology) HasUninventoriedDisk() bool {
	for _, node := range t.Nodes {
		if !t.IsInventoried(node.Node) {
			return true
		}
	}
	return false
}

// IsInventoried reports whether the node's process has reported the shards of all its disks.
func (t *Topology) IsInventoried(node cluster.Node) bool {
	return !slices.ContainsFunc(node.Disks, func(id cluster.DiskID) bool { return t.Disks[id].InventoryProcess != node.Process })
}

// DescribeVolume locates this site's write replicas and the shards of volume, which may be nil. The sources that are
// most likely to supply every needle come first.
func (t *Topology) DescribeVolume(writeReplicas []cluster.WriteReplica, volume *state.Volume) (response protocol.DescribeVolumeResponse) {
	response.Claimants, response.IsGivenUp = make([][]cluster.Endpoint, len(writeReplicas)), make([]bool, len(writeReplicas))
	for index, writeReplica := range writeReplicas {
		for _, claimant := range t.ListClaimants(writeReplica.Disk) {
			response.Claimants[index] = append(response.Claimants[index], claimant.Node.Endpoint)
		}
		response.IsGivenUp[index] = len(response.Claimants[index]) == 0 && t.isGivenUp(writeReplica)
	}
	if volume == nil {
		return response
	}
	var fallbacks []protocol.JobSource
	stripe := volume.FindStripe()
	for _, stored := range volume.Shards {
		owner, exists := t.FindOwner(stored.Disk)
		if !exists {
			response.HasDetachedShard = true
			continue
		}
		source := protocol.JobSource{Endpoint: owner.Node.Endpoint, Report: volume.GetReport(stored)}
		if stored.IsInLayout(stripe) && volume.IsComplete(stored) && owner.Health != cluster.Down && t.Disks[stored.Disk].Health != cluster.Down {
			response.Sources = append(response.Sources, source)
		} else {
			fallbacks = append(fallbacks, source)
		}
	}
	response.Sources = append(response.Sources, fallbacks...)
	return response
}

// isGivenUp reports whether a write replica's disk was replaced or its node removed. No length of absence counts,
// because the disk may return intact.
func (t *Topology) isGivenUp(writeReplica cluster.WriteReplica) bool {
	if disk, isKnown := t.Disks[writeReplica.Disk]; isKnown {
		return disk.Abandoned
	}
	_, hasRegisteredWithoutDisk := t.Nodes[writeReplica.Node] // the directory was rebuilt
	return hasRegisteredWithoutDisk
}

// State is one member's replica of the directory.
type State struct {
	owner identity.Identity
	// Clock gives the commands their times. It is set before the first proposal.
	Clock clock.Clock
	// GetClockCorrection returns what to add to a reading of Clock for the end of the trash retention, and for the site's time.
	GetClockCorrection func(wallTime time.Time) (earlier, later time.Duration)
	// GetDeleteTime returns the date of a new tombstone.
	GetDeleteTime func() time.Time
	// GetSiteTime returns the time by which reservations end. It does not depend on which member leads.
	GetSiteTime func() time.Time
	Group       *consensus.Group
	// HistorySignal is notified when a rollback was found, or a request waits for SetVerified.
	HistorySignal wakeup.Signal
	rollback      atomic.Pointer[protocol.Rollback]
	verification  atomic.Pointer[verification]
	// unappliedMarks has each metadata.Cursor that isUnappliedVersion has confirmed.
	unappliedMarks sync.Map
	// stuckRollback replaces rollback for a finding of a stuck member. ConfirmStuckDisk withdraws it, and sets isStuckDiskConfirmed.
	stuckRollback        atomic.Pointer[protocol.Rollback]
	isStuckDiskConfirmed atomic.Bool
	client               *rpc.Client

	mutex     sync.RWMutex
	topology  Topology
	observers []Observer
}

// Open loads the member. It sets options.StateMachine and options.Collectors itself.
func Open(options consensus.Options) (*State, error) {
	s := &State{owner: options.Client.GetIdentity(), HistorySignal: wakeup.NewSignal(), client: options.Client}
	s.verification.Store(&verification{superseded: make(chan struct{})})
	options.StateMachine, options.Collectors = &machine{state: s}, []consensus.NewCollector{state.NewVersionCollector}
	s.GetClockCorrection = func(time.Time) (_, _ time.Duration) { return 0, 0 }
	s.GetDeleteTime = time.Now
	var err error
	if s.Group, err = consensus.Open(options); err != nil {
		return nil, err
	}
	return s, nil
}

// AddObserver subscribes observer until remove is called.
func (s *State) AddObserver(observer Observer) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observers = append(slices.Clip(s.observers), observer)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.observers = slices.DeleteFunc(slices.Clone(s.observers), func(other Observer) bool { return other == observer })
	}
}

// Propose commits a command. It returns a rejection as an error.
func (s *State) Propose(ctx context.Context, command state.Command) (state.Result, error) {
	return s.ProposeWithCallbacks(ctx, command, consensus.ProposalCallbacks{})
}

// ProposeWithCallbacks is Propose with callbacks.
func (s *State) ProposeWithCallbacks(ctx context.Context, command state.Command, callbacks consensus.ProposalCallbacks) (state.Result, error) {
	command, commandTime := s.dateCommand(command)
	entry, err := state.EncodeCommandAt(cmp.Or(s.GetMeta().ClusterVersion, cluster.OldestWritableVersion), command, commandTime)
	if err != nil {
		return state.Result{}, err
	}
	applied, err := s.Group.ProposeWithCallbacks(ctx, entry, callbacks)
	if err != nil {
		return state.Result{}, fmt.Errorf("commit %T: %w", command, err)
	}
	result := applied.(state.Result)
	return result, result.Rejection
}

// dateCommand takes the elapsed time only for tombstones. All other dates are compared with wall clocks.
func (s *State) dateCommand(command state.Command) (state.Command, time.Time) {
	wallTime := s.Clock.GetWallTime()
	deleted, _ := command.(state.DeleteNeedles)
	imported, isImport := command.(state.ImportSyncRecords)
	if isImport {
		imported.WallUnix = wallTime.Unix()
		command = imported
	}
	if len(deleted.Tombstones)+len(imported.SyncRecords.Tombstones) > 0 {
		return command, s.GetDeleteTime()
	}
	return command, wallTime
}

// View calls read with a snapshot of the applied state.
func (s *State) View(read func(state.View) error) error {
	return s.Group.View(func(reader pebble.Reader) error { return read(state.View{Reader: reader}) })
}

// GetVolume returns nil for an unknown volume.
func (s *State) GetVolume(id cluster.VolumeID) (volume *state.Volume, err error) {
	err = s.View(func(view state.View) error {
		volume, err = view.GetVolume(id)
		return err
	})
	return volume, err
}

// DrawVolumeID is that of state.View. It returns zero after an error, which the scan from there then reports.
func (s *State) DrawVolumeID() (id cluster.VolumeID) {
	_ = s.View(func(view state.View) (err error) {
		id, err = view.DrawVolumeID()
		return err
	})
	return id
}

// SelectNewSyncRecords is that of state.View.
func (s *State) SelectNewSyncRecords(syncRecords metadata.SyncRecords) (selected metadata.SyncRecords, err error) {
	err = s.View(func(view state.View) error {
		selected, err = view.SelectNewSyncRecords(syncRecords)
		return err
	})
	return selected, err
}

// ReadTopology calls read with the mirror. read delays commits, so it must be brief and call no method of s.
func (s *State) ReadTopology(read func(*Topology)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	read(&s.topology)
}

// IsNodeReserved is node.IsReserved at the site's time. It may be called within ReadTopology.
func (s *State) IsNodeReserved(node state.Node) bool {
	return node.ReservedUntilUnix != 0 && node.IsReserved(s.GetSiteTime())
}

// GetMeta returns the applied Meta.
func (s *State) GetMeta() state.Meta {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.topology.Meta
}

// GetUsableMeta is GetMeta for a request that another member should serve if this one is far behind.
func (s *State) GetUsableMeta() (state.Meta, error) {
	meta := s.GetMeta()
	switch {
	case s.Group.IsReceivingSnapshot():
		return meta, errcode.Errorf(errcode.Unavailable, "this member is receiving a snapshot")
	case !meta.IsImported():
		return meta, state.ErrNotImported
	}
	return meta, s.CheckHistory()
}

// AwaitImportedBarrier is a linearizable GetUsableMeta.
func (s *State) AwaitImportedBarrier(ctx context.Context) (state.Meta, error) {
	if _, err := s.GetUsableMeta(); err != nil { // the barrier would outlast the caller's timeout
		return state.Meta{}, err
	}
	if s.AwaitsConfirmation() {
		return state.Meta{}, errcode.Errorf(errcode.Unavailable, "%s", protocol.DescribeUnconfirmedDisks(s.GetMeta().Incarnation.GetSite()))
	}
	if err := s.Group.AwaitReadBarrier(ctx); err != nil {
		return state.Meta{}, fmt.Errorf("read barrier: %w", err)
	}
	if err := s.AwaitVerification(ctx); err != nil {
		return state.Meta{}, err
	}
	return s.GetUsableMeta()
}

// machine implements consensus.StateMachine.
type machine struct {
	state *State
	// uncommitted holds the changes of the commands that views do not include yet.
	uncommitted []state.Changes
}

// ApplyCommand is state.ApplyCommand, with a panic as an error. Every member would have the same one.
func ApplyCommand(batch *pebble.Batch, entry []byte) (_ state.Result, _ state.Changes, err error) {
	defer panics.Recover("command", &err)
	return state.ApplyCommand(batch, entry)
}

func (m *machine) Apply(batch *pebble.Batch, _ uint64, entry []byte) (any, error) {
	result, changes, err := ApplyCommand(batch, entry)
	if m.uncommitted = append(m.uncommitted, changes); err != nil {
		m.uncommitted = nil
	}
	return result, err
}

func (m *machine) HandleCommit(uint64) {
	s := m.state
	s.mutex.Lock()
	for _, changes := range m.uncommitted {
		s.topology.mergeChanges(changes)
	}
	observers := s.observers
	s.mutex.Unlock()
	for _, changes := range m.uncommitted {
		for _, observer := range observers {
			if panics.Catch("command", func() error { observer.HandleChanges(changes); return nil }) != nil {
				observer.HandleRestore() // it has missed the changes
			}
		}
	}
	m.uncommitted = nil
}

func (m *machine) Restore(reader pebble.Reader, _ uint64) (err error) {
	view := state.View{Reader: reader}
	var all state.Changes
	if all.Meta, err = view.GetMeta(); err != nil {
		return err
	}
	if all.Nodes, err = view.ListNodes(); err != nil {
		return err
	}
	if all.Disks, err = view.ListDisks(); err != nil {
		return err
	}
	topology := Topology{Nodes: map[string]state.Node{}, Disks: map[cluster.DiskID]state.Disk{}}
	topology.mergeChanges(all)

	s := m.state
	s.mutex.Lock()
	s.topology = topology
	observers := s.observers
	s.mutex.Unlock()
	for _, observer := range observers {
		observer.HandleRestore()
	}
	m.uncommitted = nil
	return nil
}

func (t *Topology) mergeChanges(changes state.Changes) {
	t.Meta = changes.Meta
	for _, node := range changes.Nodes {
		t.Nodes[node.Node.Name] = node
	}
	for _, disk := range changes.Disks {
		t.Disks[disk.ID] = disk
	}
}
