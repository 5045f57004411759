// Package rangemap caches where one site's groups of the name table's ranges are. An outdated entry costs only time:
// a process selects the range by the request's key, and refuses a key that it does not hold.
package rangemap

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	locateTimeout = time.Second
	// minRefreshInterval separates the calls to the directory for one entry.
	minRefreshInterval = 50 * time.Millisecond
	// Call locates its range again after firstRefreshDelay, and then at intervals that double up to locateTimeout.
	firstRefreshDelay = 100 * time.Millisecond
)

// Group is one entry. It is replaced when its bounds or its members change.
type Group[State any] struct {
	Bounds  protocol.RangeBounds
	Members *rpc.DirectoryClient
	// State belongs to the map's user.
	State State

	isRefreshing atomic.Bool
}

// Map starts with one range in the directory's members.
type Map[State any] struct {
	directory *rpc.DirectoryClient
	newState  func(members *rpc.DirectoryClient, predecessor *State) State
	// groups ascend, and the first one has the empty key. mutex orders their replacements.
	groups atomic.Pointer[[]*Group[State]]
	mutex  sync.Mutex
}

// Plain is a Map without state.
type Plain = Map[struct{}]

// NewPlain returns the map of directory's site.
func NewPlain(directory *rpc.DirectoryClient) *Plain {
	return New(directory, func(*rpc.DirectoryClient, *struct{}) (none struct{}) { return none })
}

// New returns the map of directory's site. newState gets the state of the entry that had the new one's first key, or nil.
func New[State any](directory *rpc.DirectoryClient, newState func(members *rpc.DirectoryClient, predecessor *State) State) *Map[State] {
	m := &Map[State]{directory: directory, newState: newState}
	m.groups.Store(&[]*Group[State]{{Members: directory, State: newState(directory, nil)}})
	return m
}

// findIndex returns that of the last entry whose first key is at most key.
func findIndex[State any](groups []*Group[State], key []byte) int {
	index, isFound := slices.BinarySearchFunc(groups, key, func(group *Group[State], key []byte) int { return bytes.Compare(group.Bounds.FirstKey, key) })
	if !isFound {
		index--
	}
	return index
}

// FindGroup returns the best guess for key, whose Bounds may end below it.
func (m *Map[State]) FindGroup(key []byte) *Group[State] {
	groups := *m.groups.Load()
	return groups[findIndex(groups, key)]
}

// Refresh asks the directory for the range of key, and for some that follow.
func (m *Map[State]) Refresh(ctx context.Context, key []byte) error {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	locations, err := rpc.CallDirectory(ctx, m.directory, protocol.LocateTableRanges, key)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := *m.groups.Load()
	if len(locations) == 0 {
		if first := previous[0]; first.Members != m.directory || len(previous) > 1 {
			m.groups.Store(&[]*Group[State]{{Members: m.directory, State: m.newState(m.directory, &first.State)}})
		}
		return nil
	}
	page := protocol.RangeBounds{FirstKey: locations[0].Bounds.FirstKey, End: locations[len(locations)-1].Bounds.End}
	groups := slices.DeleteFunc(slices.Clone(previous), func(group *Group[State]) bool { return page.ContainsKey(group.Bounds.FirstKey) })
	for _, location := range locations {
		if len(location.Addresses) == 0 {
			return errors.New("the directory has located a range without members")
		}
		groups = append(groups, m.updateGroup(previous[findIndex(previous, location.Bounds.FirstKey)], location))
	}
	slices.SortFunc(groups, func(left, right *Group[State]) int { return bytes.Compare(left.Bounds.FirstKey, right.Bounds.FirstKey) })
	m.groups.Store(&groups)
	return nil
}

func (m *Map[State]) updateGroup(previous *Group[State], location protocol.RangeLocation) *Group[State] {
	if previous.Members != m.directory && previous.Bounds.Equals(location.Bounds) && slices.Equal(previous.Members.ListAddresses(), location.Addresses) {
		return previous
	}
	return m.newGroup(previous, location)
}

func (m *Map[State]) newGroup(previous *Group[State], location protocol.RangeLocation) *Group[State] {
	members := rpc.NewDirectoryClient(m.directory.Client, m.directory.Site, location.Addresses)
	members.PreferLeader(previous.Members.GetLastLeader().Address)
	return &Group[State]{Bounds: location.Bounds, Members: members, State: m.newState(members, &previous.State)}
}

// RecordLeader makes Call begin with address, which may have joined the group of key since the last refresh.
func (m *Map[State]) RecordLeader(key []byte, address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	groups := *m.groups.Load()
	index := findIndex(groups, key)
	group := groups[index]
	if addresses := group.Members.ListAddresses(); address != "" && group.Members != m.directory && !slices.Contains(addresses, address) {
		groups, group = slices.Clone(groups), m.newGroup(group, protocol.RangeLocation{Bounds: group.Bounds, Addresses: append(addresses, address)})
		groups[index] = group
		m.groups.Store(&groups)
	}
	group.Members.PreferLeader(address)
}

// StartRefresh does not block. It has no effect during or just after another one for the entry of key.
func (m *Map[State]) StartRefresh(ctx context.Context, key []byte) {
	if group := m.FindGroup(key); !group.isRefreshing.Swap(true) {
		go func() {
			_ = m.Refresh(ctx, key) // the caller's next failure repeats it
			time.AfterFunc(minRefreshInterval, func() { group.isRefreshing.Store(false) })
		}()
	}
}

// LocateGroup is FindGroup, but asks the directory first if the cached ranges end below key. It then guesses if that fails.
func (m *Map[State]) LocateGroup(ctx context.Context, key []byte) *Group[State] {
	if group := m.FindGroup(key); !group.Bounds.ContainsKey(key) && m.Refresh(ctx, key) != nil {
		m.addBoundary(group.Bounds.End) // later calls do not wait again
	}
	return m.FindGroup(key)
}

// RecordBounds takes those of a range that has answered. A new entry starts with the members of the one that had its keys.
func (m *Map[State]) RecordBounds(bounds protocol.RangeBounds) {
	for _, key := range [][]byte{bounds.FirstKey, bounds.End} {
		if len(key) > 0 && !bytes.Equal(m.FindGroup(key).Bounds.FirstKey, key) {
			m.addBoundary(key)
		}
	}
}

func (m *Map[State]) addBoundary(key []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	groups := slices.Clone(*m.groups.Load())
	index := findIndex(groups, key)
	lower, upperBounds := groups[index], protocol.RangeBounds{FirstKey: key}
	switch {
	case bytes.Equal(lower.Bounds.FirstKey, key):
		return
	case lower.Bounds.ContainsKey(key):
		upperBounds.End = lower.Bounds.End
		groups[index] = &Group[State]{Bounds: protocol.RangeBounds{FirstKey: lower.Bounds.FirstKey, End: key}, Members: lower.Members, State: lower.State}
	case index+1 < len(groups):
		upperBounds.End = groups[index+1].Bounds.FirstKey
	}
	upper := m.newGroup(lower, protocol.RangeLocation{Bounds: upperBounds, Addresses: lower.Members.ListAddresses()})
	m.groups.Store(new(slices.Insert(groups, index+1, upper)))
}

// Call is rpc.CallDirectory for the group of key. It starts over if that turns out to have other members.
func Call[State, Request, Response any](ctx context.Context, m *Map[State], key []byte, method protocol.Method[Request, Response], request Request) (Response, error) {
	for {
		group := m.FindGroup(key)
		attempt, cancel := context.WithCancel(ctx)
		watcher := time.AfterFunc(firstRefreshDelay, func() {
			for delay := firstRefreshDelay; attempt.Err() == nil; delay = min(2*delay, locateTimeout) {
				if m.Refresh(attempt, key) == nil && !hasSameMembers(m.FindGroup(key).Members, group.Members) {
					cancel()
				}
				wakeup.Sleep(attempt, delay)
			}
		})
		response, err := rpc.CallDirectory(attempt, group.Members, method, request)
		hasMoved := attempt.Err() != nil && ctx.Err() == nil
		watcher.Stop()
		if cancel(); err == nil || !hasMoved {
			return response, err
		}
	}
}

func hasSameMembers(left, right *rpc.DirectoryClient) bool {
	return slices.Equal(slices.Sorted(slices.Values(left.ListAddresses())), slices.Sorted(slices.Values(right.ListAddresses())))
}
