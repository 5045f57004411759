// Package gateway serves the public HTTP API, which docs/api.md describes. It deals with HTTP, package
// objects with objects, and the other subpackages with needles.
package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/gateway/readiness"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// Options are the gateway's settings and dependencies.
type Options struct {
	Config Config
	Clock  clock.Clock
	FS     vfs.FS
	// DataDirectory holds the gateway's copy of the volume map, the needles that it has yet to discard, and the spool.
	DataDirectory string
	Node          cluster.Node
	// Store and IsStoreReady are nil if the process has no store.
	Store        protocol.LocalStore
	IsStoreReady func() bool
	Registers    *register.Table

	Client        *rpc.Client
	LinkBudget    *sitelink.Budget
	Directory     *rpc.DirectoryClient
	PeerDirectory *rpc.DirectoryClient
	Peers         *peerstats.Recorder
	Tokens        *auth.Tokens
	// Fallback serves every path that the gateway does not own.
	Fallback   http.Handler
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// needleWriter is the part of writer.Writer that the gateway uses.
type needleWriter interface {
	objects.NeedleWriter
	Run(ctx context.Context)
	CountFailedVolumes() uint64
	UsesOwnStore() bool
}

// Gateway is one process's HTTP API.
type Gateway struct {
	options Options
	server  httpserver.Options

	routes    *routes.Map
	link      *remotesite.Monitor
	reader    *reader.Reader
	writer    needleWriter
	sender    *sitelink.Sender
	deletion  *deletion.Batcher
	objects   *objects.Service
	deleteLog *trash.Log

	skippedRestore skippedRestore

	readiness    *readiness.Monitor
	withdrawal   withdrawal
	cpu          *cpuLimiter
	traffic      *traffic
	fallback     fasthttp.RequestHandler
	cacheControl []byte
	logLimiter   *rate.Limiter
}

// New returns a gateway, which serves from the volume map on its disk until Run has reached the directory.
func New(options Options) (*Gateway, error) {
	config := options.Config
	if err := config.Validate(); err != nil {
		return nil, err
	}
	g := &Gateway{
		options:      options,
		cpu:          newCPULimiter(config.MaxQueueDelay.Get(), options.Registerer),
		traffic:      newTraffic(options.Registerer),
		fallback:     fasthttpadaptor.NewFastHTTPHandler(auth.AssignRequestID(options.Fallback)),
		cacheControl: formatPublicCacheControl(config.MaxAge.Get(), config.PurgedCacheMaxAge.Get()),
		logLimiter:   rate.NewLimiter(failureLogsPerSecond, failureLogBurst),
	}
	g.server = httpserver.Options{
		Handle: g.handleRequest, Admit: g.admitBody, HandleMalformed: g.handleMalformed,
		MaxConnections: config.MaxConnections, HeaderTimeout: config.HeaderTimeout.Get(), IdleTimeout: config.IdleTimeout.Get(),
		ShutdownTimeout: config.ShutdownTimeout.Get(), Logger: options.Logger, ReportBodyError: g.logBrokenDownload,
		IsHealthCheck: isHealthCheck, MaxSlotWait: config.MaxQueueDelay.Get(),
		Pace: httpserver.Pace{StallTimeout: config.StallTimeout.Get(), MinBytesPerSecond: int64(config.MinTransferRate)},
	}
	if config.UsesTLS() {
		var err error
		if g.server.TLS, err = httpserver.NewTLSConfig(config.TLSCertificateFile, config.TLSKeyFile, options.Logger); err != nil {
			return nil, err
		}
	}
	g.openDeleteLog()
	g.routes = routes.Open(routes.Options{
		FS: options.FS, DataDirectory: options.DataDirectory,
		Directory: options.Directory, PeerDirectory: options.PeerDirectory, Logger: options.Logger,
	})
	g.link = remotesite.NewMonitor(options.PeerDirectory, options.Logger)
	g.deletion = deletion.NewBatcher(options.Directory, g.link, options.Logger)
	g.deletion.LoadOrphans(options.FS, options.DataDirectory)
	g.deletion.Node, g.deletion.LogCopyLinks = options.Node, g.deleteLog.RecordCopyLinks
	g.reader = reader.New(reader.Options{
		Config: config.Reader, Clock: options.Clock, Node: options.Node, Store: options.Store, Client: options.Client, Routes: g.routes,
		Link: g.link, LinkBudget: options.LinkBudget, Peers: options.Peers, Logger: options.Logger, Registerer: options.Registerer,
	})
	g.deletion.WriterHistory = g.openWriter()
	g.objects = objects.New(objects.Options{
		Clock: options.Clock, UploadMemory: int64(config.UploadMemory), ReadMemory: int64(config.ReadMemory), LookupInSite: g.routes.LookupInSite,
		Reader: g.reader, Writer: g.writer, Deletion: g.deletion, Link: g.link, Client: options.Client, FindKey: g.routes.FindKey, ListNodes: g.routes.ListNodes,
		Endpoint: options.Node.Endpoint, HasAllNodes: g.routes.HasAllNodes, GetRebuiltUnix: g.routes.GetRebuiltUnix,
		Registers: options.Registers, FS: options.FS, DataDirectory: options.DataDirectory, Logger: options.Logger,
		Spool: spool.New(options.FS, options.DataDirectory, int64(config.SpoolSize), options.Registerer), Registerer: options.Registerer,
	})
	g.objects.Spool.CheckUploads = g.link.GetOutage
	g.readiness = g.newReadinessMonitor()
	g.registerGauges()
	g.deleteLog.SetClock(g.objects.ExpiryClock.GetCorrectedTime)
	return g, nil
}

// RegisterHandlers adds the calls of the directory's collector and of the other site's readers.
func (g *Gateway) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.GetCondition, g.getCondition)
	rpc.Handle(server, protocol.ListGatewayRecords, g.listGatewayRecords)
	rpc.Handle(server, protocol.ListDeletes, g.listDeletes)
	rpc.Handle(server, protocol.AppendLogLines, g.deleteLog.AppendForwardedLines)
	rpc.Handle(server, protocol.QueueCopyLinks, g.deletion.QueueForwardedLinks)
	rpc.Handle(server, protocol.ReportAttempt, g.objects.Attempts.WatchAttempt)
	rpc.Handle(server, protocol.CheckWithdrawal, g.objects.Settler.CheckWithdrawal)
	rpc.Handle(server, protocol.LocateRegister, g.objects.LocateHolders)
	rpc.Handle(server, protocol.ListOrphanVolumes, g.listOrphanVolumes)
	rpc.Handle(server, protocol.ListPartsInUse, func(ctx context.Context, _ protocol.Empty) (protocol.PartsInUse, error) {
		parts, err := g.objects.ListPartsInUse(ctx)
		return protocol.PartsInUse{Process: g.options.Node.Process, Parts: parts}, err
	})
	rpc.HandleRead(server, protocol.ReadFromSite, g.newPeerReadHandler(g.reader.ReadForPeer))
	rpc.HandleRead(server, protocol.ReadHotNeedle, g.newPeerReadHandler(g.reader.ReadForGroup))
}

// newPeerReadHandler validates another gateway's request, and reserves the memory for read.
func (g *Gateway) newPeerReadHandler(read func(context.Context, reader.Query) (buffer.Ref, bool, error)) func(context.Context, protocol.SiteReadRequest) (buffer.Ref, bool, error) {
	// Unsent replies have their own budget, so that a stalled peer or a cut link holds no memory of this gateway's clients.
	replyBytes := int64(g.options.Config.ReadMemory / 2)
	imageReplies := limiter.New(limiter.Options{Name: "image_reply_memory", Capacity: replyBytes / 4})
	clipReplies := limiter.New(limiter.Options{Name: "clip_reply_memory", Capacity: replyBytes - replyBytes/4})
	return func(ctx context.Context, request protocol.SiteReadRequest) (_ buffer.Ref, isHot bool, _ error) {
		query := reader.Query(request)
		if err := query.Validate(); err != nil {
			return buffer.Ref{}, false, err
		}
		size, replies := query.LocateRecord().Length, imageReplies
		if size > writer.MaxImageBytes {
			replies = clipReplies
		}
		if err := replies.AcquireForRead(ctx, size, query.MaxWait); err != nil {
			return buffer.Ref{}, false, err
		}
		reply, err := replies.ChargeBuffer(size, func() (record buffer.Ref, err error) {
			memory := g.objects.GetReadMemory(size)
			if err := memory.AcquireForRead(ctx, size, query.MaxWait); err != nil {
				return record, err
			}
			defer memory.Release(size)
			record, isHot, err = read(ctx, query)
			return record, err
		})
		return reply, isHot, err
	}
}

// Run runs the background loops until ctx ends. Requests need them, so it should end after Serve has returned.
func (g *Gateway) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, run := range []func(context.Context){g.routes.Run, g.link.Run, g.reader.Run, g.runWriter, g.deletion.Run, g.objects.Settler.Run, g.objects.Attempts.Run, g.readiness.Run} {
		loops.Go(func() { run(ctx) })
	}
	loops.Go(func() { g.link.PersistPeers(ctx, g.options.FS, g.options.DataDirectory) })
	loops.Go(func() { g.fetchPeerTime(ctx) })
	loops.Go(func() { g.runLinkReplay(ctx) })
	loops.Go(func() { g.deleteLog.SendCheckpoints(ctx, g.options.Node, g.sendCheckpoint) })
	loops.Wait()
	g.deleteLog.Flush()
}

// Serve answers HTTP requests until ctx ends and the gateway has withdrawn, and then gives those in progress Config.ShutdownTimeout to finish.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		g.withdraw()
		stopServing()
	})()
	return httpserver.Serve(serveCtx, listener, g.server)
}

// CheckLink starts or prolongs the probes of the other site, and returns the error with which uploads are refused.
func (g *Gateway) CheckLink() error { return uploadLink{g.link, g.sender}.CheckLink() }

// FillHeartbeat adds the traffic since the previous call.
func (g *Gateway) FillHeartbeat(request *protocol.HeartbeatRequest) {
	request.Traffic = g.traffic.drainReport()
	g.skippedRestore.fillHeartbeat(request)
	g.cpu.reportLoad(request)
}
