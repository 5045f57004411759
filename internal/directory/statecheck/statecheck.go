// Package statecheck compares the states of a directory's members, one range of keys at a time. A difference means a
// nondeterministic command or damage that Pebble's checksums missed.
package statecheck

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// rangeBytes bounds how long one range occupies the Raft goroutine. A pass over 20 GB takes 11 hours.
	rangeBytes    = 128 << 10
	rangeInterval = 250 * time.Millisecond
	passInterval  = time.Minute
	// memberTimeout is how long a member may take to apply a range before it is left out of its comparison.
	memberTimeout = time.Second
)

var getStateHash = protocol.NewDirectoryMethod[uint64, [sha256.Size]byte]("GetStateHash", protocol.AllowLocalDirectory)

// Checker keeps a member's latest digest and, while the member leads, compares it with those of the others.
type Checker struct {
	state       *replicated.State
	client      *rpc.Client
	logger      *slog.Logger
	comparisons *prometheus.CounterVec

	mutex  sync.Mutex
	latest state.Digest
	// updated is closed and replaced whenever latest changes.
	updated chan struct{}
}

// NewChecker subscribes to local. registerer may be nil.
func NewChecker(local *replicated.State, client *rpc.Client, logger *slog.Logger, registerer prometheus.Registerer) *Checker {
	c := &Checker{state: local, client: client, logger: logger, updated: make(chan struct{})}
	c.comparisons = promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_directory_state_comparisons_total", Help: "Key ranges whose hash this member compared with another member's while it led.",
	}, []string{"member", "result"})
	local.AddObserver(c)
	return c
}

// HandleChanges records the result of a state.HashRange.
func (c *Checker) HandleChanges(changes state.Changes) {
	if changes.Digest != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		close(c.updated)
		c.latest, c.updated = *changes.Digest, make(chan struct{})
	}
}

// HandleRestore does nothing: a member that skips a command is left out of its comparison.
func (c *Checker) HandleRestore() {}

// RegisterHandlers lets the leader fetch this member's hashes.
func (c *Checker) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, getStateHash, c.awaitHash)
}

func (c *Checker) getLatest() (state.Digest, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latest, c.updated
}

func (c *Checker) awaitHash(ctx context.Context, id uint64) ([sha256.Size]byte, error) {
	for {
		latest, updated := c.getLatest()
		if latest.ID == id {
			return latest.Hash, nil
		}
		select {
		case <-updated:
		case <-ctx.Done():
			return [sha256.Size]byte{}, context.Cause(ctx)
		}
	}
}

// Run compares ranges until term ends. It continues the pass of the previous leader.
func (c *Checker) Run(term context.Context) {
	for term.Err() == nil {
		delay, err := rangeInterval, c.compareNextRange(term)
		if latest, _ := c.getLatest(); err == nil && latest.Next == nil {
			delay = passInterval
		}
		wakeup.Sleep(term, delay)
	}
}

func (c *Checker) compareNextRange(ctx context.Context) error {
	previous, _ := c.getLatest()
	command := state.HashRange{ID: rand.Uint64(), Start: previous.Next, MaxBytes: rangeBytes}
	if _, err := c.state.Propose(ctx, command); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	expected, err := c.awaitHash(ctx, command.ID)
	if err != nil {
		return err
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	group := c.state.Group.GetStatus()
	for _, member := range group.Members {
		c.comparisons.WithLabelValues(member.Name, "different") // exports zero
		if member.Name == group.Leader || !member.Live {
			continue
		}
		calls.Go(func() {
			actual, err := rpc.Call(ctx, c.client, cluster.Endpoint{Site: c.client.GetIdentity().Site, Address: member.Address}, getStateHash, command.ID)
			result := "equal"
			if err != nil {
				result = "unanswered"
			} else if actual != expected {
				result = "different"
				c.logger.Error("member's state differs from the leader's", "member", member.Name, "start_key", fmt.Sprintf("%x", command.Start))
			}
			c.comparisons.WithLabelValues(member.Name, result).Inc()
		})
	}
	return nil
}
