package directory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/leases"
	"github.com/mipic/haystore/internal/directory/registerlayout"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/rollback"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/statecheck"
	"github.com/mipic/haystore/internal/directory/substitution"
	"github.com/mipic/haystore/internal/directory/timekeeping"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	sysvfs "github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// Options are the settings and dependencies of a member.
type Options struct {
	Config Config
	Clock  clock.Clock
	// FS holds DataDirectory. It defaults to that of the operating system.
	FS            vfs.FS
	DataDirectory string
	// FileSystem holds the files of DataDirectory that are outside the database.
	FileSystem sysvfs.FS
	// PeerStandbysPath, unless empty, names a file for ReadPeerStandbys in FileSystem.
	PeerStandbysPath string
	// Name is one of Config.MemberNames, if those are set.
	Name string
	// Endpoint is this member's internal address.
	Endpoint cluster.Endpoint
	// Members lists the internal addresses of members in this site: all of them for Bootstrap, and at least one for Open.
	Members                  []string
	Client                   *rpc.Client
	Directory, PeerDirectory *rpc.DirectoryClient
	Logger                   *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

func (o Options) getMemberName() string {
	if len(o.Config.MemberNames) == 0 {
		return o.Endpoint.Address
	}
	return o.Name
}

// Directory is a running member.
type Directory struct {
	options     Options
	state       *replicated.State
	leases      *leases.Table
	guard       *rollback.Guard
	generations *substitution.Member
	table       Table
	feed        *routeFeed
	takedowns   *takedownFeed
	metrics     *metrics
	// checker compares the members' states.
	checker *statecheck.Checker
	time    *timekeeping.Service
	// hasBootstrapFile is the result of HasBootstrapFile at the start.
	hasBootstrapFile bool
	// nodeHandoverAt belongs to watchConnectivity, and outlasts its term.
	nodeHandoverAt       time.Time
	registerLogPositions registerlayout.LogPositions
	nameLogGateways      atomic.Pointer[gatewaySample]
	// disksConfirmedAt is nil unless an operator has confirmed the disks to this process.
	disksConfirmedAt atomic.Pointer[time.Time]
	// leader is set while this member leads.
	leader atomic.Pointer[leader]
}

// Bootstrap prepares options.DataDirectory as a founding member of a new directory. It is run once for each member.
func Bootstrap(options Options) error {
	names := options.Config.MemberNames
	if len(names) == 0 {
		names = options.Members
	}
	if len(names) != len(options.Members) || !slices.Contains(names, options.getMemberName()) {
		return fmt.Errorf("the members are named %q, expected one name for each of %q, including %q", names, options.Members, options.getMemberName())
	}
	if !slices.Contains(options.Members, options.Endpoint.Address) {
		return fmt.Errorf("rpc_address %q is not one of directory_members %q", options.Endpoint.Address, options.Members)
	}
	members := make([]consensus.Member, len(names))
	for index, name := range names {
		members[index] = consensus.Member{Name: name, Address: options.Members[index]}
	}
	return consensus.Bootstrap(options.FS, options.DataDirectory, options.getMemberName(), members)
}

// Open loads a member. With an empty data directory it joins the existing group, and never creates one.
func Open(options Options) (*Directory, error) {
	if err := options.Config.Validate(); err != nil {
		return nil, err
	}
	local, err := replicated.Open(consensus.Options{
		Config: options.Config.Consensus, FS: options.FS, DataDirectory: options.DataDirectory,
		Self: consensus.Member{Name: options.getMemberName(), Address: options.Endpoint.Address}, Seeds: options.Members,
		Client: options.Client, Logger: options.Logger, Registerer: options.Registerer,
	})
	if err != nil {
		return nil, err
	}
	if local.GetMeta().IsReplaced {
		return nil, errors.Join(state.ErrReplaced, local.Group.Close())
	}
	d := &Directory{options: options, state: local, table: absentTable{}, leases: leases.NewTable(local), feed: newRouteFeed(local)}
	local.Clock, d.hasBootstrapFile = options.Clock, HasBootstrapFile(options.FileSystem, options.DataDirectory)
	d.generations = &substitution.Member{State: local, Directory: options.Directory, PeerDirectory: options.PeerDirectory, Logger: options.Logger}
	d.generations.FollowState()
	d.time = d.openTimekeeping()
	d.guard = rollback.NewGuard(rollback.Options{
		State: local, Directory: options.Directory, PeerDirectory: options.PeerDirectory, SetPeerCursor: d.leases.SetPeerCursor,
		IsUnattended: options.Config.UnattendedRestart, FileSystem: options.FileSystem, DataDirectory: options.DataDirectory, Clock: options.Clock, Logger: options.Logger,
	})
	d.metrics = newMetrics(d)
	d.checker = statecheck.NewChecker(local, options.Client, options.Logger, options.Registerer)
	d.leases.HandleChanges(state.Changes{Meta: local.GetMeta()}) // grants have a cursor before the first command
	local.AddObserver(d.leases)
	local.AddObserver(d.feed)
	d.takedowns = newTakedownFeed()
	local.AddObserver(d.takedowns)
	return d, nil
}

// RegisterHandlers adds the member's methods to server.
func (d *Directory) RegisterHandlers(server *rpc.Server) {
	d.checker.RegisterHandlers(server)
	d.state.Group.RegisterHandlers(server)
	rpc.Handle(server, protocol.RenewLease, d.leases.RenewLease)
	rpc.Handle(server, protocol.AwaitTombstones, d.leases.AwaitTombstones)
	rpc.Handle(server, protocol.DescribeDirectory, d.describeDirectory)
	rpc.Handle(server, protocol.ReadOutbox, d.readOutbox)
	rpc.Handle(server, protocol.CheckMark, d.state.CheckMark)
	rpc.Handle(server, protocol.GetVerifiedBranch, d.guard.GetVerifiedBranch)
	rpc.Handle(server, protocol.ConfirmDisks, d.confirmDisks)
	rpc.Handle(server, protocol.FollowRoutes, d.feed.followRoutes)
	rpc.Handle(server, protocol.LookupNeedle, d.lookupNeedle)
	rpc.Handle(server, protocol.GetKeys, d.getKeys)
	rpc.Handle(server, protocol.SampleNodes, d.sampleNodes)
	rpc.Handle(server, protocol.DescribeVolume, d.describeVolume)
	rpc.Handle(server, protocol.GetMembers, d.getMembers)
	rpc.Handle(server, protocol.ProbeReach, d.probeReach)
	rpc.Handle(server, protocol.ProbeCallbacks, d.probeCallbacks)
	handleAsLeader(d, server, protocol.CallPeerMemberBack, (*leader).callPeerMemberBack)
	rpc.Handle(server, protocol.GetMemberStatus, d.getMemberStatus)
	rpc.Handle(server, protocol.GetMemberWarning, d.getMemberWarning)
	rpc.Handle(server, protocol.GetMemberBuild, getMemberBuild)

	handleAsLeader(d, server, protocol.Heartbeat, (*leader).serveHeartbeat)
	handleAsLeader(d, server, protocol.SyncRegisterLayout, (*leader).syncRegisterLayout)
	handleAsLeader(d, server, protocol.ExchangeRegisterLogPosition, (*leader).exchangeRegisterLogPosition)
	handleAsLeader(d, server, protocol.DigestInventory, (*leader).DigestInventory)
	handleAsLeader(d, server, protocol.ReportShards, (*leader).HandleShardReport)
	handleAsLeader(d, server, protocol.ForwardPeerReports, (*leader).HandlePeerReports)
	handleAsLeader(d, server, protocol.AllocateVolume, (*leader).allocateVolume)
	handleAsLeader(d, server, protocol.PlaceWriteReplicas, (*leader).placeWriteReplicas)
	handleAsLeader(d, server, protocol.CollectParts, (*leader).pollCollection)
	handleAsLeader(d, server, protocol.CommitManifest, (*leader).commitManifest)
	handleAsLeader(d, server, protocol.ReportDurableCounts, (*leader).reportDurableCounts)
	d.registerOutcomeHandlers(server)
	handleAsLeader(d, server, protocol.SealVolume, (*leader).sealVolume)
	handleAsLeader(d, server, protocol.DeleteNeedles, (*leader).deleteNeedles)
	rpc.Handle(server, protocol.LocateTableRanges, d.locateTableRanges)
	handleAsLeader(d, server, protocol.GiveUpTableRanges, (*leader).giveUpTableRanges)
	handleAsLeader(d, server, protocol.FoundTableRanges, (*leader).foundTableRanges)
	handleAsLeader(d, server, protocol.ReportTableReplicas, (*leader).handleTableReport)
	handleAsLeader(d, server, protocol.CommitRepeatLinks, (*leader).commitRepeatLinks)
	handleAsLeader(d, server, protocol.SearchDeleteHistory, func(l *leader, ctx context.Context, search protocol.HistorySearch) (protocol.HistoryPage, error) {
		return l.deleteHistory.SearchHistory(ctx, search)
	})
	handleAsLeader(d, server, protocol.ReadDeleteFeed, func(l *leader, ctx context.Context, request protocol.DeleteFeedRequest) (protocol.DeleteFeedPage, error) {
		return l.deleteHistory.ReadFeed(ctx, request)
	})
	handleAsLeader(d, server, protocol.RecordBackup, recordBackup)
	handleAsLeader(d, server, protocol.TakeDownNeedles, (*leader).takeDownNeedles)
	handleAsLeader(d, server, protocol.FollowTakedowns, (*leader).followTakedowns)
	handleAsLeader(d, server, protocol.AwaitTakedownSubscribers, (*leader).serveAwaitTakedownSubscribers)
	rpc.Handle(server, protocol.FindDeletedNeedles, d.findDeletedNeedles)
	d.registerTimeHandlers(server)
	registerTenancyHandlers(d, server)
	d.registerSubstitutionHandlers(server)
	handleAsLeader(d, server, protocol.DiscardAttempts, func(l *leader, ctx context.Context, request []protocol.LosingAttempt) ([]protocol.AttemptOutcome, error) {
		return l.discarder.DiscardAttempts(ctx, request)
	})
	handleAsLeader(d, server, protocol.CheckTornTail, func(l *leader, ctx context.Context, first cluster.NeedleKey) (bool, error) {
		return l.discarder.CheckTornTail(ctx, first)
	})
	handleAsLeader(d, server, protocol.ListConcurrentVolumes, (*leader).listConcurrentVolumes)
	handleAsLeader(d, server, protocol.LocateDeleted, (*leader).locateDeleted)
	handleAsLeader(d, server, protocol.FindEarlierDeletes, (*leader).findEarlierDeletes)
	handleAsLeader(d, server, protocol.ConfirmNewCluster, (*leader).confirmNewCluster)
	handleAsLeader(d, server, protocol.ConfirmDestruction, (*leader).confirmDestruction)
	handleAsLeader(d, server, protocol.ListWriterVolumes, (*leader).listWriterVolumes)
	handleAsLeader(d, server, protocol.PushSyncRecords, (*leader).importSyncRecords)
	handleAsLeader(d, server, protocol.CompareTombstones, (*leader).compareTombstones)
	handleAsLeader(d, server, protocol.ReportRollback, (*leader).commitRollback)
	handleAsLeader(d, server, protocol.CheckVolumesKnown, (*leader).checkVolumesKnown)
	handleAsLeader(d, server, protocol.ScanSyncRecords, (*leader).scanSyncRecords)
	handleAsLeader(d, server, protocol.AddPeerTombstones, (*leader).addPeerTombstones)
	handleAsLeader(d, server, protocol.MergeBranch, (*leader).mergeBranch)
	handleAsLeader(d, server, protocol.SurveyVolumes, (*leader).SurveyVolumes)
	handleAsLeader(d, server, protocol.AcquireLinkBytes, (*leader).AcquireLinkBytes)
	handleAsLeader(d, server, protocol.SetResyncLimits, (*leader).SetResyncLimits)

	handleAsLeader(d, server, protocol.GetSiteStatus, (*leader).getSiteStatus)
	handleAsLeader(d, server, protocol.GetSiteVersions, (*leader).getSiteVersions)
	handleAsLeader(d, server, protocol.StartOperation, (*leader).StartOperation)
	handleAsLeader(d, server, protocol.GetOperation, (*leader).GetOperation)
	handleAsLeader(d, server, protocol.GetMaintenanceRevision, (*leader).getMaintenanceRevision)
	handleAsLeader(d, server, protocol.DrainNode, (*leader).drainNode)
	handleAsLeader(d, server, protocol.RemoveNode, (*leader).removeNode)
	handleAsLeader(d, server, protocol.CheckRestart, (*leader).checkRestart)
	handleAsLeader(d, server, protocol.ReleaseRestart, (*leader).releaseRestart)
	handleAsLeader(d, server, protocol.DrainDisk, (*leader).drainDisk)
	handleAsLeader(d, server, protocol.RemoveDisk, (*leader).removeDisk)
	handleAsLeader(d, server, protocol.AddDisk, (*leader).addDisk)
	handleAsLeader(d, server, protocol.AuditVolumes, (*leader).auditVolumes)
	handleAsLeader(d, server, protocol.ConfirmVolumes, (*leader).confirmVolumes)
	handleAsLeader(d, server, protocol.ListVolumes, (*leader).listVolumes)
	handleAsLeader(d, server, protocol.AddDirectoryMember, (*leader).addMember)
	handleAsLeader(d, server, protocol.RemoveDirectoryMember, (*leader).removeMember)
}

// Run serves until ctx ends, the member is removed, the directory is replaced or the storage fails. The RPC server has
// to outlive it, so that a leader can hand over.
func (d *Directory) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel(nil)
	loops.Go(func() { d.leases.Run(ctx) })
	loops.Go(func() { cancel(d.guard.Run(ctx)) })
	loops.Go(func() { d.time.Run(ctx) })
	loops.Go(func() { d.feed.publishBatches(ctx) })
	loops.Go(func() {
		for ctx.Err() == nil {
			term, err := d.state.Group.AwaitLeadership(ctx)
			if err != nil {
				return
			}
			d.leadTerm(term)
		}
	})
	err := d.state.Group.Run(ctx)
	if err == nil && d.state.GetMeta().IsReplaced {
		return state.ErrReplaced
	}
	return err
}

// IsReady reports whether the member knows a leader and can grant leases.
func (d *Directory) IsReady() bool {
	_, err := d.state.GetUsableMeta()
	return err == nil && d.state.Group.GetStatus().Leader != "" && d.state.IsVerified()
}

// Close releases the data directory. Run must have returned.
func (d *Directory) Close() error { return d.state.Group.Close() }
