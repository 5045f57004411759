package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/substitution"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func newSubstitutionCoordinator(l *leader) *substitution.Coordinator {
	return &substitution.Coordinator{
		Member: l.generations, Link: l.sender.Link, FollowVersion: l.upgrades.FollowPeer, StartOperation: l.StartOperation,
		VersionLimit:          cluster.Version(l.options.Config.MaxClusterVersion),
		ListUnreadableVolumes: l.listUnreadableVolumes,
		LostRegisters:         substitution.NewLostRegisters(l.term, l.generations),
		DescribeSite:          func() protocol.SiteStatus { return l.describeSite(protocol.SiteStatusRequest{}) },
	}
}

func (d *Directory) registerSubstitutionHandlers(server *rpc.Server) {
	handleSubstitution(d, server, protocol.SubstituteSite, (*substitution.Coordinator).SubstituteSite)
	handleSubstitution(d, server, protocol.ConfirmUnreachable, (*substitution.Coordinator).ConfirmUnreachable)
	handleSubstitution(d, server, protocol.DescribeStandby, (*substitution.Coordinator).DescribeStandby)
	handleSubstitution(d, server, protocol.ExchangeDeployments, (*substitution.Coordinator).ExchangeDeployments)
	handleAsLeader(d, server, protocol.CheckLostRegister, func(l *leader, _ context.Context, register protocol.LostRegister) (bool, error) {
		return l.substitution.LostRegisters.CheckRegister(register), nil
	})
}

func handleSubstitution[Request, Response any](d *Directory, server *rpc.Server, method protocol.Method[Request, Response],
	handle func(*substitution.Coordinator, context.Context, Request) (Response, error),
) {
	handleAsLeader(d, server, method, func(l *leader, ctx context.Context, request Request) (Response, error) {
		return handle(l.substitution, ctx, request)
	})
}

// CheckFence is that of substitution.Member, for the name table.
func (d *Directory) CheckFence() error { return d.generations.CheckFence() }

// listEarlierRegisterHolders returns the nodes that may still offer a layout of registers. A substitute's first directory has none.
func (l *leader) listEarlierRegisterHolders() ([]string, error) {
	if l.generations.GetOwnDeployment().FirstDirectory == l.state.GetMeta().Incarnation {
		return nil, nil
	}
	return l.listUnregisteredNodes()
}

// checkDeleteFence permits the discards of uploads, whose IDs no client has.
func (l *leader) checkDeleteFence(request protocol.DeleteNeedlesRequest) error {
	if len(request.Requests) == 0 {
		return nil
	}
	return l.CheckFence()
}

func (l *leader) listUnreadableVolumes(ctx context.Context) (ids []cluster.VolumeID, _ error) {
	audit, err := l.auditor.RunAudit(ctx)
	if err != nil {
		return nil, err
	}
	err = audit.VisitUnderReplicated(ctx, 0, func(volume protocol.UnderReplicatedVolume) bool {
		if volume.LacksNeedles() {
			ids = append(ids, volume.Volume)
		}
		return true
	})
	return ids, err
}
