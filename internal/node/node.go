package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/store"
	"github.com/mipic/haystore/internal/store/services"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/replication"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// node is a process with a gateway, a store or both.
type node struct {
	*process
	config      Config
	heapLimit   units.Bytes
	memory      *memory.Budget
	heartbeater heartbeater
	nameWitness *names.Witness
	pauses      *pauseMonitor
	scheduler   *admission.Scheduler
	linkBudget  *sitelink.Budget
	siteProbe   siteProbe
	// failedProbeCount counts the consecutive failures of runIsolationProbes.
	failedProbeCount atomic.Int64
	registers        *register.LayoutFollower
	// rollbackDetector checks the log of registers.
	rollbackDetector *register.RollbackDetector
	// store and gateway are nil if their role is off.
	store    *store.Store
	services *services.Services
	gateway  *frontend.Server
}

// Run runs a node until ctx ends, and then shuts it down gracefully.
func Run(ctx context.Context, environment Environment, config Config, logger *slog.Logger) error {
	timeout := config.Gateway.ShutdownTimeout.Get() + shutdownTimeout
	return runWithShutdownTimeout(ctx, timeout, func() error { return runNode(ctx, environment, config, logger) })
}

func runNode(ctx context.Context, environment Environment, config Config, logger *slog.Logger) error {
	if err := config.Validate(); err != nil {
		return err
	}
	p, err := openProcess(environment, config.ProcessConfig, cluster.NodeRole, logger)
	if err != nil {
		return err
	}
	defer p.close()
	plan := config.fitToMemory()
	p.client.LimitIdleMemory(int64(plan.idleConnectionLimit))
	buffer.SetFreeLimit(int64(plan.freeBufferLimit))
	n := &node{process: p, pauses: newPauseMonitor(p.Clock), config: config, heapLimit: plan.heapLimit, memory: memory.NewBudget(int64(plan.budget), p.registry)}
	n.heartbeater = heartbeater{clock: p.Clock, directory: p.directory, logger: p.logger, node: cluster.Node{
		Name: config.Name, Process: cluster.NewRandomID[cluster.ProcessID](), Endpoint: p.endpoint, Machine: config.Machine, Rack: config.Rack,
	}}
	n.heartbeater.retire, p.server.GetClusterVersion = n.retireRoles, n.heartbeater.getClusterVersion
	p.server.ShareConnections(p.client, p.endpoint.Address, p.members.GetClusterVersion)
	n.heartbeater.handlers = append(n.heartbeater.handlers, func(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
		p.members.RecordClusterVersion(response.ClusterVersion)
	})
	waitUntilIdle, err := p.NewIdleWait()
	if err != nil {
		return err
	}
	n.scheduler = admission.New(admission.Options{MaxWait: config.Gateway.MaxQueueDelay.Get(), WaitUntilIdle: waitUntilIdle, HasLease: n.isStoreReady, Registerer: p.registry})
	p.server.ReadScheduler = n.scheduler
	n.linkBudget = sitelink.NewBudget(sitelink.RPCNetwork{Client: p.client}.PingNode)
	n.siteProbe.directory = p.peerDirectory
	n.heartbeater.reporters = append(n.heartbeater.reporters, n.siteProbe.fillHeartbeat, n.reportIsolation, n.reportCertificates)
	n.heartbeater.reporters = append(n.heartbeater.reporters, func(request *protocol.HeartbeatRequest) {
		request.PeerGeneration = p.secrets.credentials.ExportPeerGeneration()
	})
	n.nameWitness = names.OpenWitness(n.FS, config.DataDirectory, p.client.GetIdentity().Cluster, n.logger)
	n.heartbeater.reporters = append(n.heartbeater.reporters, n.nameWitness.FillHeartbeat)
	n.heartbeater.handlers = append(n.heartbeater.handlers, n.nameWitness.HandleHeartbeat)
	answerPing := func(context.Context, protocol.Empty) (protocol.Empty, error) { return protocol.Empty{}, nil }
	rpc.Handle(p.server, protocol.Ping, answerPing)
	rpc.Handle(p.server, protocol.PingAnyGeneration, answerPing)
	rpc.Handle(p.server, protocol.CallMemberBack, p.directory.CallMemberBack)
	if config.EnableGateway {
		if n.heartbeater.node.URL, err = n.getPublicURL(); err != nil {
			return err
		}
		p.gatewayURL = n.heartbeater.node.URL
	}
	if config.EnableStore {
		if err := n.openStore(plan); err != nil {
			return err
		}
		defer n.store.Close()
	}
	n.registerReplication()
	defer n.openRegisters(plan.registerLimit)()
	operatorMux := p.newOperatorMux(func() bool {
		return n.server.GetRefusal() == nil && n.isStoreReady() && n.registers.Table.IsReady() && !n.registers.Table.AwaitsRefill()
	})
	publicHandler, serveAdmin, err := n.splitAdminListener(operatorMux)
	if err != nil {
		return err
	}
	adminOptions := admin.Options{NodeName: config.Name, Directory: p.directory, PeerDirectory: p.peerDirectory, Tokens: p.secrets.tokens, Logger: p.logger}
	if config.EnableGateway {
		if err := n.openGateway(publicHandler); err != nil {
			return err
		}
		adminOptions.CheckLink = n.gateway.CheckLinkReadiness
		adminOptions.Trash, adminOptions.Sources = n.gateway.NewNamedTrash(), n.gateway.Migration
	} else {
		deleteLog := restorelog.New(n.FS, filepath.Join(config.DataDirectory, gatewayDirectoryName), n.logger)
		go deleteLog.RunNameLogPruning(ctx)
		logEndUnix := deleteLog.FindEndUnix()
		n.heartbeater.reporters = append(n.heartbeater.reporters, func(request *protocol.HeartbeatRequest) { request.DisabledLogEndUnix = logEndUnix })
	}
	expiryClock := objects.NewExpiryClock(p.Clock) // a node without a gateway lists objects too
	adminOptions.GetLatestTime, adminOptions.GetRemainingLifetime = expiryClock.GetLatestTime, expiryClock.GetRemainingLifetime
	n.heartbeater.handlers = append(n.heartbeater.handlers, func(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
		expiryClock.FollowLeader(response.Time)
	})
	n.heartbeater.reporters = append(n.heartbeater.reporters, func(request *protocol.HeartbeatRequest) { request.Count = expiryClock.GetCount() })
	rpc.Handle(p.server, protocol.GetNodeElapsedTime, func(context.Context, protocol.Empty) (sitetime.Count, error) { return expiryClock.PeekCount(), nil })
	admin.RegisterHandlers(operatorMux, adminOptions)
	p.logger.Info("node started", "site", p.endpoint.Site, "http", p.httpListener.Addr(), "rpc", p.endpoint.Address)
	return runStages(ctx, append(n.listStages(publicHandler), serveAdmin)...)
}

// getPublicURL also refuses to expose tokens in the clear unless the settings ask for it.
func (n *node) getPublicURL() (string, error) {
	scheme := "https://"
	if !n.config.Gateway.UsesTLS() {
		scheme = "http://"
		if !n.allowsPlainTokens(n.httpListener) {
			return "", fmt.Errorf("http_listen %q is not a loopback address: set gateway.tls_certificate_file, or security.allow_plain_http = true", n.config.HTTPListen)
		}
	}
	host := getHostName()
	if n.config.RPCAddress == AutomaticAddress {
		host, _, _ = net.SplitHostPort(n.endpoint.Address)
	}
	return cmp.Or(n.config.URL, scheme+replaceWildcardHost(n.config.HTTPListen, host)), nil
}

// retireRoles ends the service to peers and clients at once, although the leases and caches are still valid.
func (n *node) retireRoles(cause error) {
	n.server.RefuseCalls(cause)
	if n.gateway != nil {
		n.gateway.RefuseRequests(cause)
	}
}

func (n *node) isStoreReady() bool { return n.store == nil || n.store.IsReady() }

func (n *node) openStore(plan memoryPlan) (err error) {
	if err := createDefaultDisk(n.FS, n.config); err != nil {
		return fmt.Errorf("create the default disk: %w", err)
	}
	n.store, err = store.Open(store.Options{
		Clock: n.Clock, GetCPULoad: n.GetCPULoad, RegistryPath: filepath.Join(n.config.DataDirectory, diskRegistryFileName),
		Config: n.config.Store, Memory: n.memory, FS: n.FS, DiskPaths: n.config.getDiskPaths(), FlashDiskPaths: n.config.FlashDisks, Node: n.heartbeater.node,
		FlashCacheMemory: int64(plan.flashCacheLimit), Directory: n.directory, PeerDirectory: n.peerDirectory, Logger: n.logger, Registerer: n.registry,
	})
	if err != nil {
		return fmt.Errorf("open store: %w", err)
	}
	n.services = services.New(services.Options{
		Config: n.config.Jobs, Memory: n.memory, Clock: n.Clock, Store: n.store, Client: n.client, LinkBudget: n.linkBudget,
		Directory: n.directory, PeerDirectory: n.peerDirectory, Logger: n.logger, Registerer: n.registry,
	})
	n.store.RegisterHandlers(n.server)
	n.services.RegisterHandlers(n.server)
	n.heartbeater.reporters = append(n.heartbeater.reporters, n.store.FillHeartbeat, n.services.Jobs.FillHeartbeat, n.pauses.fillHeartbeat)
	n.heartbeater.handlers = append(n.heartbeater.handlers, n.store.HandleHeartbeat)
	return nil
}

func (n *node) registerReplication() {
	options := replication.Options{Memory: n.memory, Node: n.heartbeater.node, Client: n.client, Logger: n.logger, IsCutOff: n.siteProbe.isCutOff.Load}
	if n.store != nil {
		options.Store = n.store
	}
	if n.config.EnableGateway {
		options.IsIsolated = func() bool { return n.gateway.IsIsolated() } // n.gateway is set before the server starts
	}
	replication.RegisterHandlers(n.server, options, int(n.config.Gateway.UploadMemory))
	objects.RegisterConfirmRelay(n.server, n.client)
}

func (n *node) openGateway(fallback http.Handler) (err error) {
	peers := &peerstats.Recorder{DisableHistory: !n.config.Gateway.Reader.PeerHistory}
	options := gateway.Options{
		Config: n.config.Gateway, Memory: n.memory, FS: n.FS, DataDirectory: filepath.Join(n.config.DataDirectory, gatewayDirectoryName), Node: n.heartbeater.node,
		Client: n.client, LinkBudget: n.linkBudget, Directory: n.directory, PeerDirectory: n.peerDirectory, Peers: peers, Tokens: n.secrets.tokens,
		Clock: n.Clock, Scheduler: n.scheduler, IsStoreReady: n.isStoreReady, Registers: n.registers.Table, NameWitness: n.nameWitness, Logger: n.logger, Registerer: n.registry,
	}
	if n.store != nil {
		options.Store = n.store
	}
	if n.gateway, err = frontend.New(options); err != nil {
		return fmt.Errorf("open gateway: %w", err)
	}
	n.gateway.SelectAPI = n.newAPISelector(fallback)
	n.gateway.RegisterHandlers(n.server)
	n.heartbeater.handlers = append(n.heartbeater.handlers, n.gateway.HandleHeartbeat)
	n.heartbeater.reporters = append(n.heartbeater.reporters, n.gateway.FillHeartbeat, n.gateway.ReportClock, func(request *protocol.HeartbeatRequest) {
		request.Peers = peers.DrainReports()
	})
	return nil
}

// listStages orders the shutdown: finish the clients' requests, seal the open volumes, stop serving peers, and
// stop the store last.
func (n *node) listStages(operatorHandler http.Handler) []stage {
	serveHTTP := stage{func(ctx context.Context) error { return n.serveWithoutGateway(ctx, n.httpListener, operatorHandler) }}
	var runGateway, runStore stage
	if n.gateway != nil {
		serveHTTP = stage{func(ctx context.Context) error { return n.gateway.Serve(ctx, n.httpListener) }}
		runGateway = stage{adaptLoop(n.gateway.Run), n.gateway.WatchRollback}
	}
	if n.store != nil {
		runPurgeReserves := func(ctx context.Context) { n.store.RunPurgeReserves(ctx, n.heartbeater.getClusterVersion) }
		runStore = stage{adaptLoop(n.store.Run), adaptLoop(runPurgeReserves), adaptLoop(n.services.Scrubber.Run), adaptLoop(n.pauses.Run)}
	}
	return []stage{serveHTTP, runGateway, append(n.listCommonTasks(), n.heartbeater.run, adaptLoop(n.siteProbe.runProbes), adaptLoop(n.runIsolationProbes), adaptLoop(n.registers.Run), adaptLoop(n.rollbackDetector.Run), adaptLoop(n.nameWitness.Run), adaptLoop(n.runGCTuner)), runStore}
}
