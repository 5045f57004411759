// Package gateway assembles the gateway role, and owns the rules that hold for every API: admission, the check of the
// link, the verification of IDs and the delete path. Package objects deals with objects, and the other subpackages with needles.
package gateway

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/deletion"
	"github.com/mipic/haystore/internal/gateway/direct"
	"github.com/mipic/haystore/internal/gateway/lifecycle"
	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/gateway/readiness"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/restorelog"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/gateway/snapshotguard"
	"github.com/mipic/haystore/internal/gateway/spool"
	"github.com/mipic/haystore/internal/gateway/tenants"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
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
	NameWitness  *names.Witness
	Memory       *memory.Budget

	Scheduler     *admission.Scheduler
	Client        *rpc.Client
	LinkBudget    *sitelink.Budget
	Directory     *rpc.DirectoryClient
	PeerDirectory *rpc.DirectoryClient
	Peers         *peerstats.Recorder
	Tokens        *auth.Tokens
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// NeedleWriter is the part of writer.Writer that the gateway uses.
type NeedleWriter interface {
	objects.NeedleWriter
	Run(ctx context.Context)
	CountFailedVolumes() uint64
	UsesOwnStore() bool
}

// Service is one process's gateway.
type Service struct {
	Options
	Routes  *routes.Map
	Tenants *tenants.Registry
	Direct  *direct.Router
	Link    *remotesite.Monitor
	Objects *objects.Service
	// Trash is behind deletes, and behind the admin API's requests about deleted objects.
	Trash *trash.Service
	// Migration runs the backfills, and is behind the admin API's requests about sources.
	Migration *migration.Service

	reader          *reader.Reader
	writer          NeedleWriter
	sender          *sitelink.Sender
	deletion        *deletion.Batcher
	snapshotGuard   *snapshotguard.Guard
	deleteLog       *restorelog.Log
	logReplayer     *restorelog.Replayer
	collector       *names.Collector
	lifecycleWorker *lifecycle.Worker
	nameResolver    *namedobjects.Resolver
	cancellations   *names.Client
	logPeers        logPeers

	readiness     *readiness.Monitor
	shutdownDrain shutdownDrain
	// awaitsDiskConfirmation is that of the last heartbeat's response.
	awaitsDiskConfirmation atomic.Bool
	clusterVersion         prometheus.Gauge
	// reportedBusyPeriods is the BusyPeriodCount of the previous heartbeat.
	reportedBusyPeriods atomic.Uint64
}

// New returns a gateway, which serves from the volume map on its disk until Run has reached the directory.
func New(options Options) (*Service, error) {
	config := options.Config
	if err := config.Validate(); err != nil {
		return nil, err
	}
	s := &Service{Options: options}
	s.deleteLog = restorelog.New(options.FS, options.DataDirectory, options.Logger)
	s.deleteLog.DetectNewDirectory() // before any other use of DataDirectory
	s.Routes = routes.Open(routes.Options{
		FS: options.FS, DataDirectory: options.DataDirectory,
		Directory: options.Directory, PeerDirectory: options.PeerDirectory, Logger: options.Logger,
	})
	s.Tenants = tenants.Open(tenants.Options{
		FileTokens: options.Tokens, Directory: options.Directory, PeerDirectory: options.PeerDirectory,
		Clock: options.Clock, FS: options.FS, DataDirectory: options.DataDirectory, Logger: options.Logger,
		GetUnreportedBytes: func(tenant cluster.TenantID) int64 { return s.Objects.Ledger.GetUnreportedBytes(tenant) },
	})
	s.Direct = &direct.Router{NodeName: options.Node.Name, Routes: s.Routes, GetTime: options.Clock.Now}
	s.Link = remotesite.NewMonitor(options.PeerDirectory, options.Logger)
	s.deletion = deletion.NewBatcher(options.Directory, s.Link, options.Logger)
	s.snapshotGuard = s.newResumptionGuard()
	s.deletion.Resumption = s.snapshotGuard
	s.deletion.LoadOrphans(options.FS, options.DataDirectory)
	s.deletion.Node, s.deletion.LogCopyLinks = options.Node, s.deleteLog.RecordCopyLinks
	s.reader = reader.New(reader.Options{
		Config: config.Reader, Clock: options.Clock, Node: options.Node, Store: options.Store, Client: options.Client, Routes: s.Routes,
		Link: s.Link, LinkBudget: options.LinkBudget, Peers: options.Peers, Logger: options.Logger, Registerer: options.Registerer,
		IsShedding: options.Scheduler.IsShedding,
	})
	s.deletion.WriterHistory = s.openWriter()
	s.Objects = objects.New(objects.Options{
		Memory: options.Memory, Clock: options.Clock, UploadMemory: int64(config.UploadMemory), ReadMemory: int64(config.ReadMemory), LookupInSite: s.Routes.LookupInSite,
		Reader: s.reader, Writer: s.writer, Deletion: s.deletion, Link: s.Link, Client: options.Client, FindKey: s.Routes.FindKey,
		Endpoint: options.Node.Endpoint, Process: options.Node.Process, Directory: options.Directory, PeerDirectory: options.PeerDirectory,
		NodeName: options.Node.Name, FindNode: s.Routes.FindNode, DetectPause: s.snapshotGuard.DetectPause,
		Registers: options.Registers, Ledger: s.newLedger(), Logger: options.Logger,
		Spool: spool.New(options.FS, options.DataDirectory, int64(config.SpoolSize), options.Registerer), Registerer: options.Registerer,
	})
	s.Objects.Spool.CheckUploads = s.Link.GetOutage
	s.logReplayer = &restorelog.Replayer{Log: s.deleteLog, Committer: s.deletion}
	s.Trash = &trash.Service{
		Directory: options.Directory, PeerDirectory: options.PeerDirectory, Objects: s.Objects,
		VerifyID: s.Routes.VerifyID, FindKey: s.Routes.FindKey, Link: s.Link, Log: s.deleteLog, Tenants: s.Tenants, Logger: options.Logger,
		FindOpenUploads: s.newNameClient().FindOpenUploads,
	}
	s.collector = names.NewCollector(s.newNameClient(), s.deleteGarbage, options.Logger)
	s.collector.IsDiscarded, s.collector.SelectPurged = s.isNeedleDiscarded, s.Trash.SelectPurged
	s.collector.DiscardManifest, s.cancellations = s.discardManifest, s.newNameClient()
	s.nameResolver = namedobjects.NewResolver(s.newNameClient(), s.discardUnboundObject, options.Logger)
	s.nameResolver.LoadQueue(options.FS, options.DataDirectory, options.Client.GetIdentity().Cluster)
	s.Migration = s.newMigration()
	s.lifecycleWorker = s.newLifecycleWorker()
	s.readiness = s.newReadinessMonitor()
	s.registerGauges()
	s.deleteLog.Site = options.Node.Endpoint.Site.String()
	s.deleteLog.SetReplication(s.replicateLogLines)
	s.deleteLog.SetClock(s.Objects.ExpiryClock.GetCorrectedTime)
	return s, nil
}

// RegisterHandlers adds the calls of the directory's collector and of the other site's readers.
func (s *Service) RegisterHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.GetCondition, s.getCondition)
	rpc.Handle(server, protocol.ListGatewayRecords, s.listGatewayRecords)
	rpc.Handle(server, protocol.ReplicateLogLines, s.deleteLog.AppendReplicatedLines)
	rpc.Handle(server, protocol.LogNameRows, s.deleteLog.AppendNameRows)
	rpc.Handle(server, protocol.LogGatewayRemoval, s.deleteLog.AppendGatewayRemoval)
	rpc.Handle(server, protocol.LogGatewayRegistrations, s.deleteLog.AppendGatewayRegistrations)
	rpc.Handle(server, protocol.SaveTenancy, s.Tenants.SaveRecords)
	rpc.Handle(server, protocol.ListDeletes, s.Trash.ListLoggedDeletes)
	rpc.Handle(server, protocol.ListUnreportedNeedles, s.Objects.Ledger.ListUnreportedNeedles)
	rpc.Handle(server, protocol.ListFirstAttempts, s.listFirstAttempts)
	rpc.Handle(server, protocol.ClaimFirstAttempt, s.Objects.ClaimFirstAttempt)
	rpc.Handle(server, protocol.StoreHistoryArchive, s.Objects.StoreHistoryArchive)
	rpc.Handle(server, protocol.ReadHistoryArchive, s.Objects.ReadHistoryArchive)
	rpc.Handle(server, protocol.FindWinners, s.resolveNeedles)
	rpc.Handle(server, protocol.ReplicateLoser, s.Objects.UploadReconciler.AdoptLoser)
	rpc.Handle(server, protocol.CheckWithdrawal, s.Objects.UploadReconciler.CheckWithdrawal)
	rpc.Handle(server, protocol.LocateRegister, s.Registers.LocateHolders)
	rpc.Handle(server, protocol.ListOrphanVolumes, s.deletion.ListOrphanVolumes)
	rpc.Handle(server, protocol.ListPartsInUse, func(ctx context.Context, _ protocol.Empty) (protocol.PartsInUse, error) {
		parts, err := s.Objects.ListPartsInUse(ctx)
		return protocol.PartsInUse{Process: s.Node.Process, Parts: parts}, err
	})
	s.registerPeerReads(server)
}

// Run runs the background loops until ctx ends. Requests need them, so it should end after Serve has returned.
func (s *Service) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, run := range []func(context.Context){s.Routes.Run, s.Link.Run, s.reader.Run, s.runWriter, s.deletion.Run, s.Objects.UploadReconciler.Run, s.Objects.Ledger.Run, s.readiness.Run, s.snapshotGuard.Run} {
		loops.Go(func() { run(ctx) })
	}
	loops.Go(func() { s.Link.PersistPeers(ctx, s.FS, s.DataDirectory) })
	loops.Go(func() { s.Tenants.Run(ctx) })
	loops.Go(func() { s.collector.Run(ctx) })
	loops.Go(func() { s.nameResolver.Run(ctx) })
	loops.Go(func() { s.Migration.Run(ctx) })
	loops.Go(func() { s.lifecycleWorker.Run(ctx) })
	loops.Go(func() { s.fetchPeerTime(ctx) })
	loops.Go(func() { s.logReplayer.Run(ctx) })
	loops.Go(func() { s.deleteLog.RunNameLogPruning(ctx) })
	loops.Wait()
	s.deleteLog.Flush()
}

// CheckLink starts or prolongs the probes of the other site, and returns the error with which uploads are refused.
func (s *Service) CheckLink() error { return uploadLink{s.Link, s.sender}.CheckLink() }

// FillHeartbeat adds the deletes and the load since the previous call.
func (s *Service) FillHeartbeat(request *protocol.HeartbeatRequest) {
	s.logReplayer.FillHeartbeat(request)
	s.reportLoad(request)
	if err := s.Objects.Ledger.CheckCapacity(); err != nil {
		request.Warnings = append(request.Warnings, protocol.Warning{Text: "uploads are refused: " + err.Error()})
	}
}
