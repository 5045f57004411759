package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/discovery"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// process holds what a node and a directory member have in common.
type process struct {
	// gatewayURL is empty without a gateway.
	gatewayURL string
	Environment
	logger        *slog.Logger
	secrets       *secrets
	registry      *prometheus.Registry
	endpoint      cluster.Endpoint
	rpcOptions    rpc.Options
	client        *rpc.Client
	server        *rpc.Server
	directory     *rpc.DirectoryClient
	peerDirectory *rpc.DirectoryClient
	members       *discovery.Tracker
	rpcListener   net.Listener
	httpListener  net.Listener
}

// openProcess loads the secrets and binds the ports, so that a wrong setting fails before any data is touched.
func openProcess(environment Environment, config ProcessConfig, role cluster.Role, logger *slog.Logger) (*process, error) {
	secrets, err := loadSecrets(environment.FS, config.Security, role)
	if err != nil {
		return nil, err
	}
	address, err := config.findRPCAddress()
	if err != nil {
		return nil, err
	}
	site := secrets.credentials.Identity.Site
	options := config.newRPCOptions(secrets)
	options.Dial = environment.Dial
	client := rpc.NewClient(options)
	p := &process{
		Environment:   environment,
		logger:        logger.With("name", config.Name),
		secrets:       secrets,
		registry:      prometheus.NewRegistry(),
		endpoint:      cluster.Endpoint{Site: site, Address: address},
		rpcOptions:    options,
		client:        client,
		server:        rpc.NewServer(options, logger),
		directory:     rpc.NewDirectoryClient(client, site, config.DirectoryMembers),
		peerDirectory: rpc.NewDirectoryClient(client, site.GetPeer(), config.PeerDirectoryMembers),
	}
	p.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	p.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "haystore_certificate_expiry_timestamp_seconds", Help: "When the internal certificate in use expires."},
		func() float64 {
			return float64(secrets.credentials.GetExpiry().Unix())
		},
	))
	startedAt := p.Clock.Now() // process_start_time_seconds changes with each step of the wall clock
	p.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "haystore_uptime_seconds", Help: "Time since the process started."},
		func() float64 { return p.Clock.Now().Sub(startedAt).Seconds() },
	))
	p.registerBuildInfo()
	client.RegisterMetrics(p.registry)
	p.registry.MustRegister(panics.Counter)
	panics.Counter.WithLabelValues("job") // exports the metric before the first panic
	if p.rpcListener, err = p.Listen("tcp", config.RPCListen); err != nil {
		return nil, fmt.Errorf("rpc_listen: %w", err)
	}
	if p.httpListener, err = p.Listen("tcp", config.HTTPListen); err != nil {
		return nil, errors.Join(fmt.Errorf("http_listen: %w", err), p.rpcListener.Close())
	}
	if _, err = p.FS.ListDirectory(config.DataDirectory); errors.Is(err, fs.ErrNotExist) {
		err = vfs.CreateDirectories(p.FS, config.DataDirectory)
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("data_dir: %w", err)
	}
	p.members = discovery.Open(discovery.Options{
		FS: p.FS, DataDirectory: config.DataDirectory, Directory: p.directory, PeerDirectory: p.peerDirectory, Logger: p.logger,
	})
	return p, nil
}

func (c ProcessConfig) newRPCOptions(loaded *secrets) rpc.Options {
	return rpc.Options{Credentials: loaded.credentials, PlaintextSiteData: !c.Security.EncryptSiteData, LinkProxy: c.LinkProxy}
}

// LoadRPCOptions returns the options with which a tool calls as a node that has these settings.
func (c ProcessConfig) LoadRPCOptions() (rpc.Options, error) {
	loaded, err := loadSecrets(vfs.OS{}, c.Security, cluster.NodeRole)
	if err != nil {
		return rpc.Options{}, err
	}
	return c.newRPCOptions(loaded), nil
}

func (p *process) close() {
	p.client.Close()
	_ = p.rpcListener.Close()
	_ = p.httpListener.Close()
}

// newOperatorMux serves the endpoints that every process has.
func (p *process) newOperatorMux(isReady func() bool) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("/", serveUnknownPath)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	serveReadiness := func(w http.ResponseWriter, _ *http.Request) {
		if !isReady() {
			auth.WriteError(w, http.StatusServiceUnavailable, "unavailable", "process is not ready")
			return
		}
		fmt.Fprintln(w, "ok")
	}
	mux.HandleFunc("GET /readyz", serveReadiness)
	mux.HandleFunc("GET /startupz", serveReadiness)
	mux.Handle("GET /metrics", newMetricsHandler(p.registry, p.secrets.tokens))
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+path, p.secrets.tokens.RequireAdmin(handler))
	}
	return mux
}

func (p *process) listCommonTasks() stage {
	slog.SetDefault(p.logger) // for package panics
	p.logger.Debug("serving internal calls", "methods", p.server.ListMethods())
	return stage{
		adaptLoop(p.members.Run),
		adaptLoop(func(ctx context.Context) { p.server.Serve(ctx, p.rpcListener) }),
		adaptLoop(func(ctx context.Context) { p.secrets.runReloader(ctx, p.logger) }),
	}
}
