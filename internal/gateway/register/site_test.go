package register

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/registerlayout"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

const testLogPath = "/registers"

// testNode is a holder with its disk.
type testNode struct {
	registerlayout.Node
	table                  atomic.Pointer[Table]
	disk                   *vfs.Memory
	closeLog, stopDetector func()
	// isSilent makes the node answer nothing, and isSyncFailing makes its syncs fail.
	isSilent, isSyncFailing atomic.Bool
}

// site is nodes behind a network with random delays, and the directory's layout of them.
type site struct {
	t           *testing.T
	capacity    int
	directories []ExchangePosition
	// remote, unless nil, holds the remote copies.
	remote        *site
	sharedBatcher *HolderBatcher
	// syncDelay is a time.Duration that every sync takes.
	syncDelay atomic.Int64
	nodes     map[string]*testNode
	layout    atomic.Pointer[metadata.RegisterLayout]

	mutex    sync.Mutex
	random   *rand.Rand
	maxDelay time.Duration
}

// newSite returns nodes "0", "1" and "2" in epoch 0.
func newSite(t *testing.T, seed uint64, directories ...ExchangePosition) *site {
	s := &site{t: t, directories: directories, capacity: 1 << 20, random: rand.New(rand.NewPCG(seed, 0)), maxDelay: time.Millisecond << (seed % 6), nodes: map[string]*testNode{}}
	t.Cleanup(func() { time.Sleep(time.Hour) }) // ends the late calls
	s.addNodes(holderCount)
	return s
}

func (s *site) addNodes(count int) {
	for range count {
		name := fmt.Sprint(len(s.nodes))
		s.mutex.Lock()
		s.nodes[name] = &testNode{Node: registerlayout.Node{Node: cluster.Node{Name: name, Machine: name, Rack: fmt.Sprint(len(s.nodes) % 3), Endpoint: cluster.Endpoint{Address: name}}}}
		s.mutex.Unlock()
		s.startNode(name, vfs.NewMemory())
	}
	time.Sleep(operationTimeout)
}

func (s *site) startNode(name string, disk *vfs.Memory) {
	node, table := s.nodes[name], NewTable(s.capacity, time.Now(), nil)
	node.disk, node.closeLog = disk, openTestLog(table, vfs.WithHook(disk, func(operation vfs.Operation) error {
		if operation.Kind != vfs.OpSync {
			return nil
		} else if s.waitRandomly(); node.isSyncFailing.Load() {
			return syscall.EIO
		}
		time.Sleep(time.Duration(s.syncDelay.Load()))
		return nil
	}))
	s.t.Cleanup(node.closeLog)
	ctx, cancel := context.WithCancel(s.t.Context())
	if node.stopDetector = cancel; len(s.directories) > 0 {
		go NewRollbackDetector(table, slog.New(slog.DiscardHandler), s.directories...).Run(ctx)
	}
	node.table.Store(table)
}

func openTestLog(table *Table, fileSystem vfs.FS) (closeLog func()) {
	return table.OpenLog(fileSystem, testLogPath, slog.New(slog.DiscardHandler))
}

func (s *site) cutPower(names ...string) {
	for _, name := range names {
		s.nodes[name].table.Store(nil)
		s.nodes[name].stopDetector()
		s.startNode(name, s.nodes[name].disk.CloneAfterPowerLoss(0, 0))
	}
}

func (s *site) listNames() []string { return slices.Sorted(maps.Keys(s.nodes)) }

// planLayout commits a revision, which no node has yet.
func (s *site) planLayout() {
	nodes := map[string]registerlayout.Node{}
	for name, node := range s.nodes {
		node.LogID = node.table.Load().logID.Load()
		nodes[name] = node.Node
	}
	s.layout.Store(registerlayout.PlanLayout(s.layout.Load(), nodes, 0))
}

func (s *site) transferValues(names ...string) {
	for _, name := range names {
		if node := s.nodes[name]; !node.isSilent.Load() {
			node.table.Load().SetLayout(s.layout.Load())
			node.table.Load().RecordStartRevision(node.StartRevision)
			epoch, _ := node.table.Load().TransferValues(s.t.Context(), func(ctx context.Context, holder cluster.Endpoint, transfer protocol.RegisterTransfer) error {
				_, err := bindCall(s, (*Table).ServeTransfer)(ctx, holder, transfer)
				return err
			})
			node.TransferredEpoch = max(node.TransferredEpoch, epoch)
		}
	}
}

// settleLayout takes the site through a whole change of epoch.
func (s *site) settleLayout() {
	for range 2 {
		s.planLayout()
		s.transferValues(s.listNames()...)
	}
}

func (s *site) drawNumber(limit int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.random.IntN(limit)
}

func (s *site) waitRandomly() { time.Sleep(time.Duration(s.drawNumber(int(s.maxDelay)))) }

func bindCall[Request, Response any](s *site, serve func(*Table, context.Context, Request) (Response, error)) func(context.Context, cluster.Endpoint, Request) (Response, error) {
	return func(ctx context.Context, holder cluster.Endpoint, request Request) (none Response, _ error) {
		s.waitRandomly()
		defer s.waitRandomly()
		s.mutex.Lock()
		node := s.nodes[holder.Address]
		s.mutex.Unlock()
		if table := node.table.Load(); table != nil && !node.isSilent.Load() {
			if response, err := serve(table, ctx, request); node.table.Load() == table {
				return response, err
			}
		}
		<-ctx.Done()
		return none, ctx.Err()
	}
}

// getBatcher returns the shared batcher, if the site has one, and otherwise that of a new proposer.
func (s *site) getBatcher() *HolderBatcher {
	return cmp.Or(s.sharedBatcher, &HolderBatcher{CallOne: bindCall(s, (*Table).ServeRequest), CallMany: bindCall(s, (*Table).ServeRequests), CanBatch: func() bool { return true }})
}

// openRegister uses the directory's layout, which may be ahead of the nodes'.
func (s *site) openRegister(index int) *Register {
	r := &Register{Lifetime: time.Hour, Calls: s.getBatcher(), Locate: bindCall(s, (*Table).LocateHolders)}
	endian.PutUint64(r.Key[:], uint64(index+1)*0x9e3779b97f4a7c15)
	if r.MaxAge = r.Lifetime; s.remote != nil {
		r.OpenRemoteCopy = func(context.Context, time.Duration) (*Register, error) {
			remote := s.remote.openRegister(index)
			remote.WriteCopy = func(ctx context.Context, request protocol.RegisterRequest) (bool, error) {
				if s.remote.nodes["0"].isSilent.Load() {
					return false, ErrNoQuorum
				}
				return s.remote.newRelay().WriteCopy(ctx, request)
			}
			return remote, nil
		}
	}
	if layout := s.layout.Load(); layout != nil {
		r.Holders = newPlacement(layout).locateHolders(r.Key)
		return r
	}
	// Without a layout, the test writes values as a gateway of cluster version 2 did.
	var candidates []candidate
	for name, node := range s.nodes {
		candidates = append(candidates, newCandidate(&metadata.RegisterMember{Name: name, Machine: node.Machine, Endpoint: node.Endpoint}))
	}
	var members []*metadata.RegisterMember
	for _, holder := range selectCandidates(r.Key, candidates, false) {
		members = append(members, holder.RegisterMember)
	}
	r.Holders.Quorums = []protocol.RegisterQuorum{newQuorum(members)}
	return r
}

func setOnce(ctx context.Context, r *Register, own string) (string, error) {
	value, err := r.UpdateValue(ctx, func(current []byte, _ bool) ([]byte, error) { return []byte(cmp.Or(string(current), own)), nil })
	return string(value), err
}

// requireValues proposes own to the first count registers, and expects each to choose expected.
func (s *site) requireValues(t require.TestingT, count int, own, expected string) {
	for index := range count {
		chosen, err := setOnce(s.t.Context(), s.openRegister(index), own)
		require.NoError(t, err, "register %d", index)
		require.Equal(t, expected, chosen, "register %d", index)
	}
}
