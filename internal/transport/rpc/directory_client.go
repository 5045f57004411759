package rpc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// memberHedgeDelay is how long a member may be silent before the next one is called too.
	memberHedgeDelay = 300 * time.Millisecond
	// roundBackoff is the mean delay before members that have all refused are called again.
	roundBackoff = 150 * time.Millisecond
	// pendingBackoff spaces the repeated calls while a member has yet to answer. That is often a busy leader, and all its
	// callers would otherwise keep the followers busy too.
	pendingBackoff = 100 * time.Millisecond
)

// DirectoryClient finds a member of one site's directory that can serve a call.
type DirectoryClient struct {
	Client *Client
	Site   cluster.Site

	members atomic.Pointer[memberList]
	// failed is notified when no member has served a call in its first round.
	failed wakeup.Signal
}

type memberList struct {
	endpoints []cluster.Endpoint
	// leader and follower index the members that last served a LeaderOnly call and any other call.
	leader, follower atomic.Int32
}

// NewDirectoryClient returns a client for the members at addresses, which must not be empty.
func NewDirectoryClient(client *Client, site cluster.Site, addresses []string) *DirectoryClient {
	directory := &DirectoryClient{Client: client, Site: site, failed: wakeup.NewSignal()}
	directory.members.Store(&memberList{})
	directory.SetAddresses(addresses)
	return directory
}

// SetAddresses replaces the members for later calls, unless addresses is empty.
func (d *DirectoryClient) SetAddresses(addresses []string) {
	if len(addresses) == 0 || slices.Equal(addresses, d.ListAddresses()) {
		return
	}
	members := &memberList{}
	for _, address := range addresses {
		members.endpoints = append(members.endpoints, cluster.Endpoint{Site: d.Site, Address: address})
	}
	members.leader.Store(rand.Int32N(int32(len(addresses))))
	members.follower.Store(rand.Int32N(int32(len(addresses))))
	d.members.Store(members)
}

// ListMembers returns at least one member. The caller must not modify the result.
func (d *DirectoryClient) ListMembers() []cluster.Endpoint { return d.members.Load().endpoints }

// GetLastLeader returns the member that last served a LeaderOnly call, or any member before the first one.
func (d *DirectoryClient) GetLastLeader() cluster.Endpoint {
	members := d.members.Load()
	return members.endpoints[members.leader.Load()]
}

// PreferLeader makes LeaderOnly calls begin with address, if that is a member's.
func (d *DirectoryClient) PreferLeader(address string) {
	members := d.members.Load()
	if index := findAddress(members.endpoints, address); index >= 0 {
		members.leader.Store(int32(index))
	}
}

// ListAddresses returns the addresses of ListMembers.
func (d *DirectoryClient) ListAddresses() (addresses []string) {
	for _, member := range d.ListMembers() {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// AwaitFailure returns true once a call has failed at all members since the previous AwaitFailure, or false after timeout.
func (d *DirectoryClient) AwaitFailure(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-d.failed:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

// CallDirectory calls members until one gives an answer other than errcode.Unavailable or errcode.NotLeader, or ctx
// ends. Several members may execute the request.
func CallDirectory[Request, Response any](ctx context.Context, directory *DirectoryClient, method protocol.Method[Request, Response], request Request) (Response, error) {
	type outcome struct {
		endpoint cluster.Endpoint
		response Response
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := directory.members.Load()
	outcomes := make(chan outcome)
	var pending []cluster.Endpoint
	first := int(members.getPreferred(method.Flags).Load())
	timer := time.NewTimer(0)
	defer timer.Stop()
	var lastErr error
	var hint LeaderHint
	calledAt := time.Now()
	for turn := 0; ; {
		members = directory.members.Load()
		memberCount := len(members.endpoints)
		select {
		case <-timer.C:
			index, isHinted := hint.TakeIndex(members.endpoints)
			if !isHinted {
				index = (first + turn) % memberCount
				if turn++; turn > memberCount {
					directory.failed.Notify()
				}
			}
			endpoint := members.endpoints[index]
			if slices.Contains(pending, endpoint) {
				timer.Reset(getRetryDelay(turn, memberCount, len(pending) > 0))
				continue
			}
			pending = append(pending, endpoint)
			go func() {
				response, err := Call(ctx, directory.Client, endpoint, method, request)
				select {
				case outcomes <- outcome{endpoint, response, err}:
				case <-ctx.Done():
				}
			}()
			if method.Flags&protocol.LongPoll == 0 {
				timer.Reset(memberHedgeDelay)
			}
		case result := <-outcomes:
			pending = slices.DeleteFunc(pending, func(endpoint cluster.Endpoint) bool { return endpoint == result.endpoint })
			code := errcode.GetCode(result.err)
			if code != errcode.Unavailable && code != errcode.NotLeader {
				members.getPreferred(method.Flags).Store(int32(max(slices.Index(members.endpoints, result.endpoint), 0)))
				return result.response, result.err
			}
			if lastErr == nil || code != errcode.NotLeader {
				lastErr = result.err
			}
			if hint.RecordError(result.err, members.endpoints, pending) {
				timer.Reset(0)
			} else {
				timer.Reset(getRetryDelay(turn, memberCount, len(pending) > 0))
			}
		case <-ctx.Done():
			// The next call must not begin with a member that may be stalled.
			if errors.Is(ctx.Err(), context.DeadlineExceeded) || time.Since(calledAt) >= memberHedgeDelay {
				members.getPreferred(method.Flags).CompareAndSwap(int32(first), int32((first+1)%memberCount))
			}
			directory.failed.Notify()
			var none Response
			return none, fmt.Errorf("%s: no directory member answered: %w", method.Name, errors.Join(context.Cause(ctx), lastErr))
		}
	}
}

// LeaderHint lets a call follow an errcode.NewLeaderHint, once for each address, since hints may be stale.
type LeaderHint struct {
	next     string
	followed []string
}

// RecordError reports whether err names one of members that the call should try at once.
func (h *LeaderHint) RecordError(err error, members, pending []cluster.Endpoint) bool {
	address := errcode.GetLeaderHint(err)
	if address == "" || findAddress(members, address) < 0 || findAddress(pending, address) >= 0 || slices.Contains(h.followed, address) {
		return false
	}
	h.next, h.followed = address, append(h.followed, address)
	return true
}

// TakeIndex returns the index in members of the address that RecordError has accepted, once.
func (h *LeaderHint) TakeIndex(members []cluster.Endpoint) (index int, isHinted bool) {
	if h.next == "" {
		return 0, false
	}
	index, h.next = findAddress(members, h.next), ""
	return index, index >= 0
}

func findAddress(endpoints []cluster.Endpoint, address string) int {
	return slices.IndexFunc(endpoints, func(endpoint cluster.Endpoint) bool { return endpoint.Address == address })
}

func (l *memberList) getPreferred(flags protocol.Flags) *atomic.Int32 {
	if flags&(protocol.LeaderOnly|protocol.PrefersLeader) != 0 {
		return &l.leader
	}
	return &l.follower
}

func getRetryDelay(turn, memberCount int, isCallPending bool) time.Duration {
	switch {
	case isCallPending && turn > memberCount:
		return pendingBackoff
	case turn%memberCount != 0:
		return 0
	}
	return roundBackoff/2 + rand.N(roundBackoff)
}

// CallMemberBack serves protocol.CallMemberBack.
func (d *DirectoryClient) CallMemberBack(ctx context.Context, address string) (protocol.Empty, error) {
	for _, member := range d.ListMembers() {
		if member.Address == address {
			_, err := Call(ctx, d.Client, member, protocol.GetMemberStatus, protocol.Empty{})
			return protocol.Empty{}, err
		}
	}
	return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "address %q is not that of a known directory member", address)
}
