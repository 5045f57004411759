package node

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	heartbeatTimeout = 2 * time.Second
	// registrationInterval speeds up the first heartbeats, because the node gets no volumes before them.
	registrationInterval = 200 * time.Millisecond
	// conflictTimeout is how long another process may hold this node's name before this one gives up.
	conflictTimeout = 30 * time.Second
)

// heartbeater reports a node's roles to the directory and passes the orders back.
type heartbeater struct {
	node      cluster.Node
	clock     clock.Clock
	directory *rpc.DirectoryClient
	logger    *slog.Logger
	witness   historyWitness
	reporters []func(*protocol.HeartbeatRequest)
	handlers  []func(protocol.HeartbeatRequest, protocol.HeartbeatResponse)
	// retire takes each refusal with errcode.Retired.
	retire func(cause error)
	// clusterVersion is that of the latest response.
	clusterVersion atomic.Uint32
}

func (h *heartbeater) getClusterVersion() cluster.Version {
	return cluster.Version(h.clusterVersion.Load())
}

// run returns nil when ctx ends, or an error if the directory keeps refusing a node that it never accepted.
func (h *heartbeater) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.witness.pauses = clock.PauseCounter{Clock: h.clock, Threshold: protocol.MaxWitnessPause}
	go h.witness.pauses.Run(ctx)
	var conflictSince time.Time
	isRegistered, wasFailing := false, false
	for ctx.Err() == nil {
		started := time.Now()
		err := h.sendHeartbeat(ctx)
		switch {
		case errcode.GetCode(err) != errcode.Conflict || isRegistered:
			conflictSince = time.Time{}
		case conflictSince.IsZero():
			conflictSince = started
		case started.Sub(conflictSince) > conflictTimeout:
			return fmt.Errorf("directory refuses this node: %w", err)
		}
		if err != nil && !wasFailing && ctx.Err() == nil {
			h.logger.Warn("heartbeat failed", "error", err)
		} else if err == nil && wasFailing {
			h.logger.Info("heartbeat succeeded")
		}
		wasFailing = err != nil
		interval := protocol.HeartbeatInterval
		if !isRegistered {
			interval = registrationInterval
			isRegistered = err == nil
		}
		// Jitter spreads out the nodes that started together.
		wakeup.Sleep(ctx, interval-rand.N(interval/10)-time.Since(started))
	}
	return nil
}

func (h *heartbeater) sendHeartbeat(ctx context.Context) error {
	request := protocol.HeartbeatRequest{Node: h.node, Build: cluster.GetBuild(), UnixMilli: h.clock.GetWallTime().UnixMilli()}
	for _, fillReport := range h.reporters {
		fillReport(&request)
	}
	h.witness.fillHeartbeat(&request)
	sentAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	response, err := rpc.CallDirectory(ctx, h.directory, protocol.Heartbeat, request)
	if errcode.GetCode(err) == errcode.Retired {
		h.retire(err)
	}
	if err != nil {
		return err
	}
	h.witness.recordMark(response)
	h.clusterVersion.Store(uint32(response.ClusterVersion))
	h.deliverResponse(request, response, sentAt)
	return nil
}

func (h *heartbeater) deliverResponse(request protocol.HeartbeatRequest, response protocol.HeartbeatResponse, sentAt time.Time) {
	if time.Since(sentAt) > heartbeatTimeout { // this process was paused, so the times are of unknown age
		response.Time = sitetime.Reading{}
	}
	for _, handleResponse := range h.handlers {
		handleResponse(request, response)
	}
}
