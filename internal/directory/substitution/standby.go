package substitution

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// A standby should have minStoreCount stores, and one for every survivorStoresPerStore.
	minStoreCount, survivorStoresPerStore = 8, 20
	maxMemberCount                        = 16
	maxConcurrentPings                    = 256
	maxNodeWarnings                       = 10
	// auditTimeout and the checks of the standby fit into the admin API's timeout.
	auditTimeout    = 15 * time.Second
	maxHeartbeatAge = 10 * time.Second
)

// SubstituteSite serves protocol.SubstituteSite. A repetition succeeds without a change.
func (c *Coordinator) SubstituteSite(ctx context.Context, request protocol.SubstituteSiteRequest) (report protocol.StandbyReport, _ error) {
	if err := validation.CheckAddresses("directory_members", request.Members); err != nil {
		return report, errcode.Errorf(errcode.Invalid, "%v", err)
	} else if len(request.Members) > maxMemberCount {
		return report, errcode.Errorf(errcode.Invalid, "directory_members has %d addresses, expected at most %d", len(request.Members), maxMemberCount)
	}
	if err := c.checkSurvivor(); err != nil {
		return report, errcode.Errorf(errcode.Conflict, "site %s cannot take a substitute: %v", c.Directory.Site, err)
	}
	site := c.PeerDirectory.Site
	callCtx, cancel := context.WithTimeout(ctx, 2*protocol.StandbyCallTimeout)
	defer cancel()
	standby, err := rpc.CallDirectory(callCtx, rpc.NewDirectoryClient(c.Directory.Client, site, request.Members), protocol.DescribeStandby, c.Directory.ListAddresses())
	if err == nil {
		report, err = c.checkStandby(ctx, standby)
	}
	previous := c.getPeerDeployment()
	switch {
	case !request.IsCheck && c.isCurrentPeer(standby):
		return report, nil // the commit ends the term, so even the first command is repeated
	case ctx.Err() != nil:
		return report, context.Cause(ctx)
	case err != nil:
		return report, errcode.Errorf(errcode.Conflict, "the standby for site %s is not ready: %v", site, err)
	}
	losses, err := c.listLosses(ctx)
	if err == nil && len(losses) > 0 && !request.IsForced {
		err = errcode.Errorf(errcode.Conflict, "site %s lacks data that site %s may have, which --force gives up: %s", c.Directory.Site, site, strings.Join(losses, "; "))
	}
	if report.Warnings = append(report.Warnings, losses...); err != nil || request.IsCheck {
		return report, err
	}
	c.Logger.Warn("substituting the other site", "site", site, "generation", standby.Generation, "members", request.Members)
	previous.Members = c.PeerDirectory.ListAddresses()
	next := metadata.Deployment{Site: site, Generation: standby.Generation, Members: request.Members, FirstDirectory: standby.Status.Directory.Incarnation}
	return report, c.commitRecords(ctx, previous, next)
}

// checkSurvivor refuses to fence the other site if only that one may have the current state.
func (c *Coordinator) checkSurvivor() error {
	meta, err := c.State.GetUsableMeta()
	switch {
	case err != nil:
		return err
	case meta.ClusterVersion < cluster.OldestWritableVersion:
		return fmt.Errorf("the committed cluster version is %d, expected at least %d", meta.ClusterVersion, cluster.OldestWritableVersion)
	case !c.State.IsVerified():
		return fmt.Errorf("its history is unverified: %s", protocol.DescribeUnconfirmedDisks(c.Directory.Site))
	}
	return nil
}

// isCurrentPeer reports whether standby is the directory that has replaced the other site, and not another of its generation.
func (c *Coordinator) isCurrentPeer(standby protocol.StandbyDescription) bool {
	peer, incarnation := c.getPeerDeployment(), standby.Status.Directory.Incarnation
	return standby.Generation > 0 && standby.Generation == peer.Generation && (incarnation == peer.FirstDirectory || incarnation == c.State.GetMeta().Peer)
}

// listLosses describes what a fence of the other site would make unavailable. It reads the volumes' committed records,
// because a new leader has no resync status yet.
func (c *Coordinator) listLosses(ctx context.Context) (losses []string, _ error) {
	if problem := c.getTableProblem(); problem != "" {
		losses = append(losses, "S3 names may be lost: "+problem)
	}
	absent, next, err := c.findAbsentVolume(0)
	for err == nil && absent == nil && next != 0 {
		absent, next, err = c.findAbsentVolume(next)
	}
	if absent != nil {
		losses = append(losses, fmt.Sprintf("site %s has yet to copy volumes from site %s, such as %s, which are unreadable after the switch until the old disks are reused",
			c.Directory.Site, c.PeerDirectory.Site, absent.Volume.ID))
	} else if problem := c.getAuditProblem(ctx); problem != "" {
		losses = append(losses, problem)
	}
	return losses, err
}

// getAuditProblem returns "" if this site's stores confirm every needle. A failed audit is no error, so that --force overrides it.
func (c *Coordinator) getAuditProblem(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	switch unreadable, err := c.ListUnreadableVolumes(ctx); {
	case err != nil:
		return fmt.Sprintf("the audit of site %s is incomplete: %v", c.Directory.Site, err)
	case len(unreadable) > 0:
		return fmt.Sprintf("site %s cannot read all of %s, such as %s: bring their nodes back, or keep the disks of site %s for reuse",
			c.Directory.Site, english.Plural(len(unreadable), "volume", ""), unreadable[0], c.PeerDirectory.Site)
	}
	return ""
}

// getTableProblem returns "" if this site's name table has every acknowledged write.
func (c *Coordinator) getTableProblem() string {
	if table := c.DescribeSite().Directory.Table; table != nil {
		return table.Problem
	}
	return "its name table has not started"
}

// DescribeStandby serves protocol.DescribeStandby.
func (c *Coordinator) DescribeStandby(ctx context.Context, survivorMembers []string) (description protocol.StandbyDescription, _ error) {
	if len(survivorMembers) == 0 {
		return description, errcode.Errorf(errcode.Invalid, "the request has no address")
	}
	description = protocol.StandbyDescription{Generation: c.getCredentials().Identity.Generation, Status: c.DescribeSite(), VersionLimit: c.VersionLimit}
	survivor := rpc.NewDirectoryClient(c.Directory.Client, c.PeerDirectory.Site, survivorMembers)
	if _, err := callDirectory(ctx, survivor, protocol.ExchangeDeployments, protocol.DeploymentReport{}); err != nil {
		description.CallbackProblem = err.Error()
	}
	return description, nil
}

// checkStandby returns an error unless standby could take uploads.
func (c *Coordinator) checkStandby(ctx context.Context, standby protocol.StandbyDescription) (protocol.StandbyReport, error) {
	report, current := protocol.StandbyReport{Generation: standby.Generation}, c.getCredentials().GetPeerGeneration()
	switch {
	case standby.Generation == 0 || standby.Generation < current:
		return report, fmt.Errorf("its generation is %d, expected more than %d: deploy it from the bundles of \"haystore init standby\"", standby.Generation, current)
	case standby.Generation == current && !c.isCurrentPeer(standby):
		return report, fmt.Errorf("generation %d belongs to another directory: deploy it from the bundles of \"haystore init standby --generation %d\"", current, current+1)
	case standby.VersionLimit != 0 && standby.VersionLimit < c.State.GetMeta().ClusterVersion:
		return report, fmt.Errorf("its directory.max_cluster_version is %d, expected 0 or at least %d", standby.VersionLimit, c.State.GetMeta().ClusterVersion)
	case standby.Generation > current && standby.Status.Directory.Imported:
		return report, fmt.Errorf("generation %d has imported the state of another directory", standby.Generation)
	case standby.CallbackProblem != "":
		return report, fmt.Errorf("it cannot call site %s: %s", c.Directory.Site, standby.CallbackProblem)
	}
	for _, member := range standby.Status.Directory.Members {
		if err := c.checkBuild(member.Build); !member.Live {
			report.Warnings = append(report.Warnings, fmt.Sprintf("directory member %s is down", member.Name))
		} else if err != nil {
			return report, fmt.Errorf("directory member %s: %w", member.Name, err)
		}
	}
	machineCount := c.checkNodes(ctx, standby.Status.Nodes, &report)
	if machineCount < cluster.ReplicasPerSite {
		return report, fmt.Errorf("%d machines have a usable store, expected at least %d; warnings: %q", machineCount, cluster.ReplicasPerSite, report.Warnings)
	}
	if expected := max(minStoreCount, len(c.DescribeSite().Nodes)/survivorStoresPerStore); report.StoreCount < expected {
		report.Warnings = append(report.Warnings, fmt.Sprintf("the standby has %d usable stores, and the peak rate of uploads may need %d", report.StoreCount, expected))
	}
	return report, nil
}

func (c *Coordinator) checkBuild(build cluster.Build) error {
	if build == (cluster.Build{}) {
		return errcode.Errorf(errcode.Unavailable, "it has not reported its build")
	}
	return build.CheckVersion(c.State.GetMeta().ClusterVersion)
}

// checkNodes adds the usable stores to report, and returns the number of their machines.
func (c *Coordinator) checkNodes(ctx context.Context, nodes []protocol.NodeStatus, report *protocol.StandbyReport) (machineCount int) {
	ctx, cancel := context.WithTimeout(ctx, 2*protocol.StandbyCallTimeout)
	defer cancel()
	problems, machines := make([]error, len(nodes)), map[string]bool{}
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentPings)
	for index, node := range nodes {
		checks.Go(func() error {
			problems[index] = c.checkNode(ctx, node)
			return nil
		})
	}
	_ = checks.Wait() // problems has the errors
	for index, node := range nodes {
		if problems[index] == nil && len(node.Disks) > 0 {
			report.StoreCount, report.FreeBytes, machines[node.Node.Machine] = report.StoreCount+1, report.FreeBytes+node.FreeBytes, true
		} else if problems[index] != nil && len(report.Warnings) < maxNodeWarnings {
			report.Warnings = append(report.Warnings, fmt.Sprintf("node %s: %v", node.Node.Name, problems[index]))
		}
	}
	return len(machines)
}

func (c *Coordinator) checkNode(ctx context.Context, node protocol.NodeStatus) error {
	switch err := c.checkBuild(node.Build); {
	case err != nil:
		return err
	case node.HeartbeatAge > maxHeartbeatAge:
		return fmt.Errorf("its last heartbeat was %s ago", node.HeartbeatAge.Round(time.Second))
	case len(node.Disks) > 0 && node.FreeBytes == 0:
		return fmt.Errorf("its %d disks report no free space", len(node.Disks))
	}
	_, err := rpc.Call(ctx, c.Directory.Client, node.Node.Endpoint, protocol.PingAnyGeneration, protocol.Empty{})
	return err
}
