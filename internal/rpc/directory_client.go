package rpc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// memberHedgeDelay is how long a member may be silent before the next one is called too.
	memberHedgeDelay = 300 * time.Millisecond
	// roundBackoff is the mean delay before members that have all refused are called again.
	roundBackoff = 150 * time.Millisecond
)

// DirectoryClient finds a member of one site's directory that can serve a call.
type DirectoryClient struct {
	Client *Client
	// Members is read-only.
	Members []cluster.Endpoint
	// leader and follower index the members that last served a LeaderOnly call and any other call.
	leader, follower atomic.Int32
}

// NewDirectoryClient returns a client for the members at addresses, which must not be empty.
func NewDirectoryClient(client *Client, site cluster.Site, addresses []string) *DirectoryClient {
	directory := &DirectoryClient{Client: client}
	for _, address := range addresses {
		directory.Members = append(directory.Members, cluster.Endpoint{Site: site, Address: address})
	}
	directory.leader.Store(rand.Int32N(int32(len(addresses))))
	directory.follower.Store(rand.Int32N(int32(len(addresses))))
	return directory
}

// CallDirectory calls members until one gives an answer other than CodeUnavailable or CodeNotLeader, or ctx
// ends. Several members may execute the request.
func (m Method[Request, Response]) CallDirectory(ctx context.Context, directory *DirectoryClient, request Request) (Response, error) {
	type outcome struct {
		member   int
		response Response
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	preferred := &directory.follower
	if m.Flags&LeaderOnly != 0 {
		preferred = &directory.leader
	}
	memberCount := len(directory.Members)
	outcomes := make(chan outcome, memberCount)
	isPending := make([]bool, memberCount)
	first := int(preferred.Load())
	timer := time.NewTimer(0)
	defer timer.Stop()
	var lastErr error
	for turn := 0; ; {
		select {
		case <-timer.C:
			member := (first + turn) % memberCount
			turn++
			if isPending[member] {
				timer.Reset(getRetryDelay(turn, memberCount))
				continue
			}
			isPending[member] = true
			go func() {
				response, err := m.Call(ctx, directory.Client, directory.Members[member], request)
				outcomes <- outcome{member, response, err}
			}()
			if m.Flags&Batched != 0 {
				timer.Reset(2 * memberHedgeDelay)
			} else if m.Flags&LongPoll == 0 {
				timer.Reset(memberHedgeDelay)
			}
		case result := <-outcomes:
			isPending[result.member] = false
			code := GetCode(result.err)
			if code != CodeUnavailable && code != CodeNotLeader {
				preferred.Store(int32(result.member))
				return result.response, result.err
			}
			if lastErr == nil || code != CodeNotLeader {
				lastErr = result.err
			}
			timer.Reset(getRetryDelay(turn, memberCount))
		case <-ctx.Done():
			// The next call must not begin with a member that may be stalled.
			preferred.CompareAndSwap(int32(first), int32((first+1)%memberCount))
			var none Response
			return none, fmt.Errorf("%s: no directory member answered: %w", m.Name, errors.Join(context.Cause(ctx), lastErr))
		}
	}
}

func getRetryDelay(turn, memberCount int) time.Duration {
	if turn%memberCount != 0 {
		return 0
	}
	return roundBackoff/2 + rand.N(roundBackoff)
}
