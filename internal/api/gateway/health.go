package gateway

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/readiness"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// withdrawal lets a load balancer notice that the gateway is stopping before its listener closes.
type withdrawal struct {
	isStopping atomic.Bool
	// polledAt is the time of the latest readiness check that succeeded, or nil.
	polledAt atomic.Pointer[time.Time]
}

func (g *Gateway) newReadinessMonitor() *readiness.Monitor {
	return &readiness.Monitor{
		Endpoint: g.options.Node.Endpoint, Routes: g.routes, ListRemotePeers: g.link.ListPeers, Logger: g.options.Logger,
		IsStarted:          func() bool { return g.getStartupProblem() == "" },
		IsClockWrong:       g.objects.ExpiryClock.IsContradicted,
		CountFailedVolumes: g.writer.CountFailedVolumes,
		UsesOwnStore:       g.writer.UsesOwnStore,
		SendLargePing:      sitelink.RPCNetwork{Client: g.options.Client}.SendLargePing,
		CountBusyPeriods:   func() uint64 { return g.cpu.GetStatus().LateWindowCount },
		CheckLease: func(ctx context.Context, store cluster.Endpoint, key cluster.NeedleKey) error {
			_, err := rpc.Call(ctx, g.options.Client, store, protocol.CheckLease, key)
			return err
		},
		IsPeerHealthy: func(ctx context.Context, peer cluster.Endpoint) bool {
			condition, _ := rpc.Call(ctx, g.options.Client, peer, protocol.GetCondition, protocol.Empty{})
			return condition.IsHealthy
		},
	}
}

// HandleHeartbeat takes the directory's answer to a heartbeat.
func (g *Gateway) HandleHeartbeat(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	g.readiness.RecordHeartbeat(response.Site)
	g.objects.ExpiryClock.RecordSiteTime(response.SiteUnixMilli, response.PeerUnixMilli)
}

// ReportClock adds a warning to a heartbeat while the gateway's clock is wrong.
func (g *Gateway) ReportClock(request *protocol.HeartbeatRequest) {
	if g.objects.ExpiryClock.IsContradicted() {
		request.Warnings = append(request.Warnings, protocol.Warning{Text: readiness.ClockProblem})
	}
}

func (g *Gateway) getCondition(context.Context, protocol.Empty) (protocol.GatewayCondition, error) {
	return protocol.GatewayCondition{IsHealthy: g.readiness.IsHealthy() && !g.withdrawal.isStopping.Load()}, nil
}

// IsStopping reports whether the context of Serve has ended.
func (g *Gateway) IsStopping() bool { return g.withdrawal.isStopping.Load() }

// withdraw fails the readiness checks, and returns after Config.WithdrawDelay if a balancer has been making them.
func (g *Gateway) withdraw() {
	g.withdrawal.isStopping.Store(true)
	delay, polledAt := g.options.Config.WithdrawDelay.Get(), g.withdrawal.polledAt.Load()
	if polledAt != nil && time.Since(*polledAt) < delay {
		time.Sleep(delay)
	}
}

func (g *Gateway) getStartupProblem() string {
	switch {
	case !g.routes.IsReady():
		return "the gateway has not reached its directory yet"
	case g.options.IsStoreReady != nil && !g.options.IsStoreReady():
		return "the store is loading its volumes or has no lease"
	case !g.options.Registers.IsReady():
		return "the node does not vote on registers yet"
	}
	return ""
}

func (g *Gateway) serveHealth(request *fasthttp.RequestCtx, _ []byte) error {
	return respondHealth(request, "")
}

func (g *Gateway) serveStartup(request *fasthttp.RequestCtx, _ []byte) error {
	g.objects.ExpiryClock.AwaitSiteTime()
	return respondHealth(request, g.getStartupProblem())
}

func (g *Gateway) serveReadiness(request *fasthttp.RequestCtx, _ []byte) error {
	g.readiness.AwaitFirstRound()
	return g.respondReadiness(request, g.readiness.GetReadProblem())
}

func (g *Gateway) serveUploadReadiness(request *fasthttp.RequestCtx, _ []byte) error {
	if g.options.Tokens.LacksUploadSecrets.Load() {
		return respondHealth(request, "security.token_file hangs, or gives I/O errors")
	}
	if err := g.CheckLinkReadiness(); err != nil {
		return g.respondReadiness(request, err.Error())
	}
	if g.objects.Spool.IsStalled() {
		return g.respondReadiness(request, "the disk of data_dir does not respond")
	}
	return g.respondReadiness(request, g.readiness.GetWriteProblem())
}

func (g *Gateway) respondReadiness(request *fasthttp.RequestCtx, problem string) error {
	g.objects.ExpiryClock.AwaitSiteTime() // signed URLs and expiring objects need it
	if problem = cmp.Or(g.getStartupProblem(), problem); g.withdrawal.isStopping.Load() {
		problem = "the gateway is stopping"
	} else if problem == "" {
		g.withdrawal.polledAt.Store(new(time.Now()))
	}
	return respondHealth(request, problem)
}

func respondHealth(request *fasthttp.RequestCtx, problem string) error {
	if problem != "" {
		return &apiError{fasthttp.StatusServiceUnavailable, "not_ready", problem}
	}
	respondJSON(request, fasthttp.StatusOK, map[string]string{"status": "ok"})
	return nil
}
