package substitution

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	stepInterval = 500 * time.Millisecond
	// maxCheckedVolumes bounds the records that one step reads.
	maxCheckedVolumes = 1000
)

// Coordinator runs the steps of a substitution during one term, which must end when the peer generation rises. Each step
// depends only on committed records, so the next leader resumes it.
type Coordinator struct {
	*Member
	// Link is that of the term's sender.
	Link *pair.Link
	// FollowVersion commits the other site's cluster version.
	FollowVersion func(context.Context, cluster.Version) error
	// VersionLimit is directory.max_cluster_version, or zero.
	VersionLimit cluster.Version
	// StartOperation serves protocol.StartOperation.
	StartOperation func(context.Context, protocol.StartOperationRequest) (protocol.Operation, error)
	DescribeSite   func() protocol.SiteStatus
	// ListUnreadableVolumes returns those of which a fresh audit finds a needle without a source in this site.
	ListUnreadableVolumes func(context.Context) ([]cluster.VolumeID, error)
	LostRegisters         *LostRegisters

	// Each remaining field belongs to one step.

	// peerDeployments are those of the other site's last response.
	peerDeployments metadata.Deployments
	fenceSentAt     time.Time
	// replacedAt is when this term first found that the site has a successor.
	replacedAt    time.Time
	sealOperation protocol.OperationID
	// firstUncheckedVolume follows the volumes that have had a shard in this site.
	firstUncheckedVolume cluster.VolumeID
}

// Run repeats the steps until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	if c.getCredentials().Identity.Generation == 0 && c.getCredentials().GetPeerGeneration() == 0 {
		c.repeatStep(ctx, c.syncDeployments) // such a site can only learn that it is replaced
		return
	}
	var loops sync.WaitGroup
	for _, step := range []func(context.Context) error{c.syncDeployments, c.sendFences, c.activatePeer, c.recordCompletion} {
		loops.Go(func() { c.repeatStep(ctx, step) })
	}
	loops.Wait()
}

func (c *Coordinator) repeatStep(ctx context.Context, step func(context.Context) error) {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, stepInterval) {
		if err := step(ctx); err != nil {
			c.Logger.Debug("a step of the substitution is incomplete", "error", err)
		}
	}
}

// commitRecords proposes nothing if the state includes records.
func (c *Coordinator) commitRecords(ctx context.Context, records ...metadata.Deployment) error {
	if known := c.getDeployments(); reflect.DeepEqual(known, known.MergeRecords(records...)) {
		return nil
	}
	_, err := c.State.Propose(ctx, state.MergeDeployments{Deployments: records})
	return err
}

// activatePeer seals every open volume, and then lets the substitute take write replicas.
func (c *Coordinator) activatePeer(ctx context.Context) error {
	peer := c.getPeerDeployment()
	if peer.Generation == 0 || peer.IsActive {
		return nil
	}
	// After a restore or a rollback, only a node may have known of the substitution.
	records := metadata.Deployments{peer}
	for generation := c.getDeployments().GetCurrent(peer.Site).Generation; generation < peer.Generation; generation++ {
		records = append(records, metadata.Deployment{Site: peer.Site, Generation: generation}) // each may still run
	}
	if err := c.commitRecords(ctx, records...); err != nil {
		return err
	}
	// From the substitute's first confirmation on, the state refuses the volumes of its predecessor, however delayed.
	hasContact := c.Link.GetStatus().RoundTrip > 0
	if c.sealOperation == 0 {
		c.sealOperation = cluster.NewRandomID[protocol.OperationID]()
	}
	if c.countOpenVolumes() > 0 {
		operation, err := c.StartOperation(ctx, protocol.StartOperationRequest{ID: c.sealOperation, Kind: protocol.OperationSeal})
		if err != nil || !operation.Finished {
			return err
		}
		// A volume whose write replicas are all silent takes appends only if its writer reaches the replaced site.
		isUnattested := func(replaced metadata.Deployment) bool { return replaced.Site == peer.Site && !replaced.IsAttested }
		if c.sealOperation = 0; slices.ContainsFunc(c.getDeployments().ListReplaced(), isUnattested) {
			return nil
		}
	}
	if !hasContact {
		return nil
	}
	c.Logger.Info("the substitute takes new volumes", "site", peer.Site, "generation", peer.Generation)
	peer.IsActive, peer.HasSkippedVolumes = true, c.countOpenVolumes() != 0
	return c.commitRecords(ctx, peer)
}

func (c *Coordinator) countOpenVolumes() int64 { return c.State.GetMeta().VolumeCounts[state.Unsealed] }

// recordCompletion sets metadata.Deployment.IsComplete once no volume lacks all its shards.
func (c *Coordinator) recordCompletion(ctx context.Context) error {
	own := c.GetOwnDeployment()
	if !own.IsActive || own.IsComplete || !c.State.GetMeta().IsImported() {
		return nil
	}
	absent, next, err := c.findAbsentVolume(c.firstUncheckedVolume)
	if c.firstUncheckedVolume = max(c.firstUncheckedVolume, next); err != nil || absent != nil || next != 0 {
		return err
	}
	c.Logger.Info("the substitute has every volume, and takes reads")
	own.IsComplete = true
	return c.commitRecords(ctx, own)
}

// findAbsentVolume looks for a volume that only the other site can serve, among maxCheckedVolumes records from start on.
// next is the last checked ID, or zero once all are checked and none is absent.
func (c *Coordinator) findAbsentVolume(start cluster.VolumeID) (absent *state.Volume, next cluster.VolumeID, _ error) {
	err := c.State.View(func(view state.View) error {
		ids, err := view.ListPendingWorkIDs(start, maxCheckedVolumes)
		for _, next = range ids {
			volume, err := view.GetVolume(next)
			if err != nil || volume != nil && !volume.Empty && volume.NeedsOtherSite() {
				absent = volume
				return err
			}
		}
		if len(ids) < maxCheckedVolumes {
			next = 0
		}
		return err
	})
	return absent, next, err
}

// ListWarnings describes the steps that are pending.
func (c *Coordinator) ListWarnings() (warnings []protocol.Warning) {
	addWarning := func(format string, arguments ...any) {
		warnings = append(warnings, protocol.Warning{Node: c.State.Group.GetStatus().Name, Text: fmt.Sprintf(format, arguments...)})
	}
	if err := c.State.CheckGeneration(); err != nil {
		addWarning("%v", err)
		return warnings
	}
	if c.isStandby(c.getDeployments()) {
		addWarning("this site is a standby, and serves nothing before \"haystore admin substitute-site\"")
		return warnings
	}
	if err := c.CheckNewVolumes(); err != nil {
		addWarning("%v, and %d remain; if their stores are down, uploads need \"haystore admin confirm-unreachable %s\"", err, c.countOpenVolumes(), c.PeerDirectory.Site)
	}
	if err := c.CheckFence(); err != nil {
		addWarning("%v", err)
	}
	return warnings
}
