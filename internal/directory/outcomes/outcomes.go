package outcomes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/deletehistory"
	"github.com/mipic/haystore/internal/directory/planner"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxReportRate bounds the commits a second. In a larger site the counts lag further, and a crash records more needles.
	maxReportRate = 200
	passInterval  = time.Second
	callTimeout   = 30 * time.Second
)

// State is the part of replicated.State that the package uses.
type State interface {
	GetMeta() state.Meta
	AwaitImportedBarrier(ctx context.Context) (state.Meta, error)
	View(read func(state.View) error) error
	ReadTopology(read func(*replicated.Topology))
	Propose(ctx context.Context, command state.Command) (state.Result, error)
}

// Options are a Recorder's dependencies.
type Options struct {
	State           State
	Client          *rpc.Client
	Peer            *rpc.DirectoryClient
	HasWriterExited func(cluster.Volume) bool
	// HasSweptWriter is that of collector.Collector.
	HasSweptWriter func(cluster.ProcessID) bool
	// DiscardNeedles returns nil once both sites have committed the tombstones.
	DiscardNeedles func(context.Context, []cluster.NeedleKey) error
	// ListWriterVolumes returns the volumes that a process of this site may have written.
	ListWriterVolumes func(cluster.ProcessID) ([]cluster.VolumeID, error)
	// LocateDeleted serves protocol.LocateDeleted.
	LocateDeleted func(context.Context, protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error)
	Archives      *deletehistory.Archives
	Logger        *slog.Logger
}

// Recorder lasts for one term of leadership.
type Recorder struct {
	Options
	reportLimiter *rate.Limiter
	unsettled     unsettledUsage
	untracked     untrackedVolumes
	retries       retryProgress
	// unsettledWinners has the results of findWinners that await their winner's settlement, and so outlast a loss of the register.
	unsettledWinners map[cluster.NeedleKey]metadata.Duplicate
	// These three are where the next pages of their loops start.
	nextUndecided, nextDuplicate cluster.NeedleKey
	nextRecord                   []byte
	// sweptAt is the time of the last page of forgetErasedObjects.
	sweptAt time.Time
}

// NewRecorder returns a recorder, which serves calls before Run.
func NewRecorder(options Options) *Recorder {
	r := &Recorder{
		Options: options, reportLimiter: rate.NewLimiter(maxReportRate, maxReportRate),
		unsettledWinners: map[cluster.NeedleKey]metadata.Duplicate{},
		retries:          retryProgress{isBusy: map[retryWriter]bool{}, goneSince: map[metadata.CopyLink]time.Time{}},
	}
	r.retries.requests.SetLimit(maxConcurrentWriters)
	return r
}

// Run settles the volumes of dead writers, discards proven duplicates and forgets erased objects, until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	examineVolumes := func(ctx context.Context) error {
		_, err := r.examineVolumes(ctx)
		return err
	}
	var loops sync.WaitGroup
	for _, runPass := range []func(context.Context) error{r.settleAbandonedVolumes, r.recordUntrackedVolumes, r.recordTails, examineVolumes, r.resolveRetries, r.findWinners, r.discardDuplicates, r.forgetErasedObjects} {
		loops.Go(func() {
			warnings := rate.Sometimes{Interval: time.Minute}
			for ; ctx.Err() == nil; wakeup.Sleep(ctx, passInterval) {
				if err := runPass(ctx); err != nil && ctx.Err() == nil {
					warnings.Do(func() { r.Logger.Warn("cannot settle unacknowledged uploads", "error", err) })
				}
			}
		})
	}
	loops.Wait()
	_ = r.retries.requests.Wait() // the requests return no error
}

// CommitReport serves protocol.ReportOutcomes.
func (r *Recorder) CommitReport(ctx context.Context, report protocol.OutcomeReport) (protocol.Empty, error) {
	if max(len(report.Counts), len(report.Needles)) > protocol.MaxOutcomeBatch {
		return protocol.Empty{}, errcode.Errorf(errcode.Invalid, "report has %d Counts and %d Needles, expected at most %d of each", len(report.Counts), len(report.Needles), protocol.MaxOutcomeBatch)
	}
	if !r.reportLimiter.Allow() {
		return protocol.Empty{}, errcode.Errorf(errcode.Overloaded, "writers send more than %d reports of outcomes a second", maxReportRate)
	}
	r.unsettled.replaceCounters(report.Writer, report.UnsettledUsage) // before the commit, so that nothing counts twice
	report.UnsettledUsage = nil
	return protocol.Empty{}, r.settleNeedles(ctx, report)
}

// settleNeedles commits report without the origins and bindings of the discarded objects, which need no winner.
func (r *Recorder) settleNeedles(ctx context.Context, report protocol.OutcomeReport) error {
	uncertainty := metadata.UsageCounters{}
	err := r.State.View(func(view state.View) error {
		garbage := garbageCache{}
		for index, needle := range report.Needles {
			id, err := objectid.Parse(needle.ID)
			if err != nil {
				return errcode.Errorf(errcode.Invalid, "report has the ID %q: %v", needle.ID, err)
			}
			isDiscarded, err := garbage.isGarbage(view, id.Needle)
			if err != nil {
				return err
			}
			// Only a writer knows that a tombstone is its own discard, which no counter has seen.
			if needle.Origin.IsObject() && (!isDiscarded || len(report.Counts) > 0 && report.Counts[0].IsFromHeaders) {
				report.Uncertainty = report.Uncertainty.Add(metadata.Usage{ObjectCount: 1, ByteCount: id.Size})
				uncertainty.AddObject(id.Tenant, 0, id.Size, 1)
			}
			if isDiscarded && needle.Origin.ChunkOwner == 0 {
				report.Needles[index].Origin, report.Needles[index].Binding = metadata.UploadOrigin{PartGroup: needle.Origin.PartGroup}, nil
			}
		}
		return nil
	})
	if report.TenantUncertainty = uncertainty.ListCounters(); err == nil {
		_, err = r.State.Propose(ctx, state.SettleNeedles(report))
	}
	return err
}

// garbageCache is valid for one state.View. It reads each volume's tombstones once, since a read merges all their records.
type garbageCache map[cluster.VolumeID]*roaring.Bitmap

func (c garbageCache) isGarbage(view state.View, key cluster.NeedleKey) (bool, error) {
	if c[key.Volume] == nil {
		volume, volumeErr := view.GetVolume(key.Volume)
		tombstones, err := view.GetTombstones(key.Volume, 0)
		if err = errors.Join(volumeErr, err); err != nil {
			return false, err
		}
		c[key.Volume] = planner.ListGarbage(cmp.Or(volume, &state.Volume{}), tombstones)
	}
	return c[key.Volume].Contains(uint32(key.Sequence)), nil
}

// ListUnsettledWriters serves protocol.ListUnsettledWriters.
func (r *Recorder) ListUnsettledWriters(ctx context.Context, request protocol.VolumeIDList) (response protocol.UnsettledWriters, err error) {
	if _, err = r.State.AwaitImportedBarrier(ctx); err != nil {
		return response, err
	}
	writers, abandoned, err := r.groupUnsettledVolumes()
	untracked, untrackedErr := r.listUntrackedVolumes()
	abandoned, err = append(abandoned, untracked...), errors.Join(err, untrackedErr)
	if response.Writers = writers; len(abandoned) > 0 {
		response.Blocker = fmt.Sprintf("gateway %s has stopped, and its last uploads in volume %s are still unread: wait, or see \"admin audit\"", abandoned[0].WriterNode, abandoned[0].ID)
		if abandoned[0].WriterProcess == 0 {
			response.Blocker = fmt.Sprintf("the directories had lost volume %s, and its last uploads are still unread: wait, or see \"admin audit\"", abandoned[0].ID)
		}
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, tailTimeout)
	defer cancel()
	if tailErr := r.recordTails(ctx); tailErr != nil {
		response.Blocker = "the appends that reached only some stores are still unread: " + tailErr.Error()
	}
	blocked, examinationErr := r.examineVolumes(ctx)
	if err = errors.Join(err, examinationErr); err == nil {
		response.PossibleRepeats, err = r.listPossibleRepeats(request.Volumes, blocked)
	}
	return response, err
}

func (r *Recorder) readVolume(id cluster.VolumeID) (volume *state.Volume, err error) {
	err = r.State.View(func(view state.View) (err error) {
		volume, err = view.GetVolume(id)
		return err
	})
	return volume, err
}

// listUnsettledVolumes omits the summaries of expired volumes, which a late sync record can have indexed before cluster version 6.
func (r *Recorder) listUnsettledVolumes() (volumes []state.UnsettledVolume, err error) {
	err = r.State.View(func(view state.View) (err error) {
		volumes, err = view.ListUnsettledVolumes()
		volumes = slices.DeleteFunc(volumes, func(unsettled state.UnsettledVolume) bool {
			if unsettled.WriterNode != "" { // a summary names no node
				return false
			}
			volume, readErr := view.GetVolume(unsettled.ID)
			err = errors.Join(err, readErr)
			return volume != nil && volume.IsSummary
		})
		return err
	})
	return volumes, err
}

// groupUnsettledVolumes returns the running writers of such volumes, and the volumes of all others.
func (r *Recorder) groupUnsettledVolumes() (writers []cluster.Node, abandoned []state.UnsettledVolume, err error) {
	volumes, err := r.listUnsettledVolumes()
	if len(volumes) == 0 {
		return nil, nil, err
	}
	nodes, isListed := map[cluster.ProcessID]cluster.Node{}, map[cluster.ProcessID]bool{}
	r.State.ReadTopology(func(topology *replicated.Topology) {
		for _, node := range topology.Nodes {
			nodes[node.Node.Process] = node.Node
		}
	})
	for _, volume := range volumes {
		switch node, isRegistered := nodes[volume.WriterProcess]; {
		case volume.HasOnlyTail, isListed[volume.WriterProcess]:
		case volume.WriterProcess == 0, !isRegistered || r.HasWriterExited(cluster.Volume{ID: volume.ID, WriterNode: volume.WriterNode, WriterProcess: volume.WriterProcess}):
			abandoned = append(abandoned, volume)
		default:
			writers, isListed[volume.WriterProcess] = append(writers, node), true
		}
	}
	return writers, abandoned, err
}

// ListGroupLinks serves protocol.ListGroupLinks.
func (r *Recorder) ListGroupLinks(ctx context.Context, groups []cluster.NeedleKey) (links []metadata.CopyLink, err error) {
	if len(groups) > protocol.MaxOutcomeBatch {
		return nil, errcode.Errorf(errcode.Invalid, "request has %d groups, expected at most %d", len(groups), protocol.MaxOutcomeBatch)
	}
	if _, err = r.State.AwaitImportedBarrier(ctx); err != nil {
		return nil, err
	}
	err = r.State.View(func(view state.View) error {
		for _, group := range groups {
			members, err := view.ListCopyLinks(group.Volume, roaring.BitmapOf(uint32(group.Sequence)))
			if links = append(links, members...); err != nil {
				return err
			}
		}
		return nil
	})
	return links, err
}
