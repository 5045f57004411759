package gateway

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/readiness"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// shutdownDrain lets a load balancer notice that the gateway is stopping before its listener closes.
type shutdownDrain struct {
	isStopping atomic.Bool
	// polledAt is the time of the latest readiness check that succeeded, or nil.
	polledAt atomic.Pointer[time.Time]
}

func (s *Service) newReadinessMonitor() *readiness.Monitor {
	return &readiness.Monitor{
		Endpoint: s.Node.Endpoint, Routes: s.Routes, ListRemotePeers: s.Link.ListPeers, Logger: s.Logger,
		IsStarted:          func() bool { return s.getStartupProblem() == "" },
		IsClockWrong:       s.Objects.ExpiryClock.IsContradicted,
		CountFailedVolumes: s.writer.CountFailedVolumes,
		UsesOwnStore:       s.writer.UsesOwnStore,
		SendLargePing:      sitelink.RPCNetwork{Client: s.Client}.SendLargePing,
		CountBusyPeriods:   func() uint64 { return s.Scheduler.GetStatus().BusyPeriodCount },
		CheckLease: func(ctx context.Context, store cluster.Endpoint, key cluster.NeedleKey) error {
			_, err := rpc.Call(ctx, s.Client, store, protocol.CheckLease, key)
			return err
		},
		IsPeerHealthy: func(ctx context.Context, peer cluster.Endpoint) bool {
			condition, _ := rpc.Call(ctx, s.Client, peer, protocol.GetCondition, protocol.Empty{})
			return condition.IsHealthy
		},
	}
}

// HandleHeartbeat takes the directory's answer to a heartbeat.
func (s *Service) HandleHeartbeat(request protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	s.logReplayer.HandleHeartbeat(request, response)
	s.Tenants.RecordClusterVersion(response.ClusterVersion)
	s.readiness.RecordHeartbeat(response.Site)
	s.collector.HandleHeartbeat(response)
	s.lifecycleWorker.HandleHeartbeat(response)
	s.awaitsDiskConfirmation.Store(response.AwaitsDiskConfirmation)
	s.Objects.RecordClusterVersion(response.ClusterVersion)
	s.snapshotGuard.RecordHeartbeat(response.Time.Count, func() { s.Objects.ExpiryClock.FollowLeader(response.Time) })
	s.Objects.FirstAttempts.RecordHeartbeat(response.FullTenants)
	s.clusterVersion.Set(float64(response.ClusterVersion))
}

// ReportClock adds a warning to a heartbeat while the gateway's clock is wrong.
func (s *Service) ReportClock(request *protocol.HeartbeatRequest) {
	if s.Objects.ExpiryClock.IsContradicted() {
		request.Warnings = append(request.Warnings, protocol.Warning{Text: readiness.ClockProblem})
	}
}

func (s *Service) getCondition(context.Context, protocol.Empty) (protocol.GatewayCondition, error) {
	return protocol.GatewayCondition{IsHealthy: s.readiness.IsHealthy() && !s.shutdownDrain.isStopping.Load()}, nil
}

// IsStopping reports whether the context of Serve has ended.
func (s *Service) IsStopping() bool { return s.shutdownDrain.isStopping.Load() }

// WithdrawFromBalancers fails the readiness checks, and returns after Config.WithdrawDelay if a balancer has been making them.
func (s *Service) WithdrawFromBalancers() {
	s.shutdownDrain.isStopping.Store(true)
	delay, polledAt := s.Config.WithdrawDelay.Get(), s.shutdownDrain.polledAt.Load()
	if polledAt != nil && time.Since(*polledAt) < delay {
		time.Sleep(delay)
	}
}

func (s *Service) getStartupProblem() string {
	switch {
	case s.awaitsDiskConfirmation.Load() && (s.IsStoreReady == nil || !s.IsStoreReady()):
		return protocol.DescribeUnconfirmedDisks(s.Node.Endpoint.Site)
	case !s.Routes.IsReady():
		return "the gateway has not reached its directory yet"
	case s.IsStoreReady != nil && !s.IsStoreReady():
		return "the store is loading its volumes or has no lease"
	case !s.Registers.IsReady():
		return "the node does not vote on registers yet"
	case s.Registers.AwaitsRefill():
		return "the node is fetching its registers from the others"
	}
	return ""
}

// AwaitsDiskConfirmation reports whether the site serves nothing until an operator confirms its disks.
func (s *Service) AwaitsDiskConfirmation() bool { return s.awaitsDiskConfirmation.Load() }

// FindStartupProblem returns what the gateway's start still waits for, or "".
func (s *Service) FindStartupProblem() string {
	s.Objects.ExpiryClock.AwaitSiteTime()
	return s.getStartupProblem()
}

// FindReadProblem answers a balancer's check: it returns why reads should go to another gateway, or "".
func (s *Service) FindReadProblem() string {
	s.readiness.AwaitFirstRound()
	return s.completeReadinessCheck(s.readiness.GetReadProblem())
}

// FindUploadProblem is FindReadProblem for uploads.
func (s *Service) FindUploadProblem() string {
	if s.Tokens.LacksUploadSecrets.Load() {
		return "security.token_file hangs, or gives I/O errors"
	}
	if err := cmp.Or(s.CheckLinkReadiness(), s.Objects.Ledger.CheckCapacity()); err != nil {
		return s.completeReadinessCheck(err.Error())
	}
	if s.Objects.Spool.IsStalled() {
		return s.completeReadinessCheck("the disk of data_dir does not respond")
	}
	return s.completeReadinessCheck(s.readiness.GetWriteProblem())
}

func (s *Service) completeReadinessCheck(problem string) string {
	// Signed URLs and expiring objects need the site's time, for which FindStartupProblem waits.
	if problem = cmp.Or(s.FindStartupProblem(), problem); s.IsStopping() {
		return "the gateway is stopping"
	} else if problem == "" {
		s.shutdownDrain.polledAt.Store(new(time.Now()))
	}
	return problem
}
