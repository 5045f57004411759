package substitution

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// fenceInterval separates the calls to a replaced site, which continue for as long as it has not confirmed its fence.
const fenceInterval = 2 * time.Second

func callDirectory[Request, Response any](ctx context.Context, directory *rpc.DirectoryClient, method protocol.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, protocol.StandbyCallTimeout)
	defer cancel()
	return rpc.CallDirectory(ctx, directory, method, request)
}

func (c *Coordinator) newReport() protocol.DeploymentReport {
	meta := c.State.GetMeta()
	return protocol.DeploymentReport{Generation: c.getCredentials().Identity.Generation, ClusterVersion: meta.ClusterVersion, Deployments: meta.Deployments}
}

// ExchangeDeployments serves protocol.ExchangeDeployments.
func (c *Coordinator) ExchangeDeployments(ctx context.Context, report protocol.DeploymentReport) (protocol.DeploymentReport, error) {
	err := c.mergeReport(ctx, report)
	return c.newReport(), err
}

// mergeReport commits what a leader of any generation of the other site has sent.
func (c *Coordinator) mergeReport(ctx context.Context, report protocol.DeploymentReport) error {
	peerSite, merged := c.PeerDirectory.Site, c.getDeployments().MergeRecords(report.Deployments...)
	switch sender := report.Deployments.FindDeployment(peerSite, report.Generation); {
	case len(report.Deployments) == 0 || c.isStandby(merged) || !c.isChosen(merged):
		return nil
	case sender.Generation == max(merged.GetCurrent(peerSite).Generation, c.getCredentials().GetPeerGeneration()):
		if err := c.FollowVersion(ctx, report.ClusterVersion); err != nil {
			return err
		}
		return c.commitRecords(ctx, report.Deployments...)
	case sender.IsFenced: // a replaced site speaks only for its site's generations, so it cannot replace the survivor in turn
		return c.commitRecords(ctx, slices.DeleteFunc(slices.Clone(report.Deployments), func(record metadata.Deployment) bool { return record.Site != peerSite })...)
	}
	return nil
}

func (c *Coordinator) exchangeWith(ctx context.Context, directory *rpc.DirectoryClient) (metadata.Deployments, error) {
	response, err := callDirectory(ctx, directory, protocol.ExchangeDeployments, c.newReport())
	if err != nil {
		return nil, err
	}
	return response.Deployments, c.mergeReport(ctx, response)
}

// syncDeployments calls the other site if their records differ, if it may refuse this generation, or if this
// generation's record is missing. The other site's peerDeployments may be those of a lost directory, so it may never call.
func (c *Coordinator) syncDeployments(ctx context.Context) (err error) {
	if c.State.CheckGeneration() != nil && !c.GetOwnDeployment().IsFenced {
		return c.fenceOwnSite(ctx)
	}
	if own := c.getDeployments(); !c.Link.GetStatus().IsUp() || c.isStandby(own) || !reflect.DeepEqual(own, c.peerDeployments) {
		c.peerDeployments, err = c.exchangeWith(ctx, c.PeerDirectory)
	}
	return err
}

// fenceOwnSite completes the fence of a replaced site, whose directory has granted no lease since it committed its successor.
func (c *Coordinator) fenceOwnSite(ctx context.Context) error {
	if c.State.GetMeta().HasTableRanges { // it has granted no lease to a replica either
		if c.replacedAt.IsZero() {
			c.replacedAt = time.Now()
		}
		if time.Since(c.replacedAt) < protocol.TableLeaseWait {
			return nil
		}
	} else if _, err := callDirectory(ctx, c.Directory, protocol.FenceTable, protocol.Empty{}); err != nil {
		return err
	}
	if err := c.State.Group.AwaitAppliedQuorum(ctx); err != nil {
		return err
	}
	c.Logger.Error("this site is fenced", "reason", c.State.CheckGeneration())
	own := c.GetOwnDeployment()
	own.IsFenced = true
	return c.commitRecords(ctx, own)
}

// sendFences also calls a site that an operator has declared unreachable, because it may return.
func (c *Coordinator) sendFences(ctx context.Context) (failures error) {
	if time.Since(c.fenceSentAt) < fenceInterval {
		return nil
	}
	for _, replaced := range c.getDeployments().ListReplaced() {
		if replaced.Site == c.PeerDirectory.Site && !replaced.IsFenced && len(replaced.Members) > 0 {
			_, err := c.exchangeWith(ctx, rpc.NewDirectoryClient(c.Directory.Client, replaced.Site, replaced.Members))
			failures = errors.Join(failures, err)
		}
	}
	c.fenceSentAt = time.Now()
	return failures
}

// ConfirmUnreachable serves protocol.ConfirmUnreachable.
func (c *Coordinator) ConfirmUnreachable(ctx context.Context, site cluster.Site) (protocol.Empty, error) {
	var records metadata.Deployments
	for _, replaced := range c.getDeployments().ListReplaced() {
		if replaced.IsAttested = true; replaced.Site == site {
			records = append(records, replaced)
		}
	}
	if len(records) == 0 {
		return protocol.Empty{}, errcode.Errorf(errcode.Conflict, "site %s has no substitute; run \"haystore admin substitute-site\" first", site)
	}
	c.Logger.Warn("an operator has confirmed that the replaced site is unreachable", "site", site)
	return protocol.Empty{}, c.commitRecords(ctx, records...)
}
