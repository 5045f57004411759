package directory

import (
	"context"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/tenancy"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// The sum of tenancySaveTimeout and peerTenancySaveTimeout is below the timeout of an admin request.
	tenancySaveTimeout     = 3 * time.Second
	peerTenancySaveTimeout = 1500 * time.Millisecond
	// peerGatewayCount gateways of the other site are tried if none of this site saves a change.
	peerGatewayCount = 3
)

func registerTenancyHandlers(d *Directory, server *rpc.Server) {
	records := &tenancy.Records{State: d.state}
	d.state.AddObserver(records)
	rpc.Handle(server, protocol.SyncTenancy, records.SyncTenancy)
	rpc.Handle(server, protocol.ListTenants, records.ListTenants)
	rpc.Handle(server, protocol.GetUsage, records.GetUsage)
	handleAsLeader(d, server, protocol.RecordNameChanges, bindEditor(records, tenancy.Editor.RecordNameChanges))
	handleAsLeader(d, server, protocol.BeginRecount, bindEditor(records, tenancy.Editor.BeginRecount))
	handleAsLeader(d, server, protocol.MergeTenancy, bindEditor(records, tenancy.Editor.MergeRecords))
	handleAsLeader(d, server, protocol.CreateTenant, bindOperatorChange(records, tenancy.Editor.CreateTenant))
	handleAsLeader(d, server, protocol.UpdateTenant, bindOperatorChange(records, tenancy.Editor.UpdateTenant))
	handleAsLeader(d, server, protocol.CreateCredential, bindOperatorChange(records, tenancy.Editor.CreateCredential))
	handleAsLeader(d, server, protocol.RevokeCredential, bindOperatorChange(records, tenancy.Editor.RevokeCredential))
}

func bindEditor[Request, Response any](records *tenancy.Records, edit func(tenancy.Editor, context.Context, Request) (Response, error),
) func(*leader, context.Context, Request) (Response, error) {
	return func(l *leader, ctx context.Context, request Request) (Response, error) {
		return edit(tenancy.Editor{Records: records, Sender: l.sender, CheckFence: l.CheckFence}, ctx, request)
	}
}

// bindOperatorChange is bindEditor for a change that a restore must not undo, and that no gateway has yet.
func bindOperatorChange[Request any](records *tenancy.Records, edit func(tenancy.Editor, context.Context, Request) (protocol.TenancyChange, error),
) func(*leader, context.Context, Request) (protocol.TenancyChange, error) {
	return func(l *leader, ctx context.Context, request Request) (protocol.TenancyChange, error) {
		change, err := bindEditor(records, edit)(l, ctx, request)
		if err == nil {
			err = l.saveTenancyOnGateway(ctx, change.Records)
		}
		return change, err
	}
}

func (l *leader) saveTenancyOnGateway(ctx context.Context, records metadata.TenancyRecords) error {
	gateways := l.listGateways()
	if len(gateways) == 0 { // the other site's gateways fetch the change
		return nil
	}
	if err := callAnyGateway(ctx, l, gateways, protocol.SaveTenancy, records); err != nil {
		return errcode.Errorf(errcode.Unavailable, "the change is committed, but no gateway has saved it for a restore, so repeat it, or after \"tenant create\" "+
			"run \"tenant set --rotate-url-secret\": %v", err)
	}
	return nil
}

// callAnyGateway returns nil once one of gateways, or else one of the other site's, has served the call.
func callAnyGateway[Request any](ctx context.Context, l *leader, gateways []cluster.Endpoint, method protocol.Method[Request, protocol.Empty], request Request) error {
	localCtx, cancel := context.WithTimeout(ctx, tenancySaveTimeout)
	defer cancel()
	err := rpc.CallAny(localCtx, l.options.Client, gateways, method, request)
	if err == nil {
		return nil
	}
	if peerErr := callAnyPeerGateway(ctx, l, method, request); peerErr != nil {
		return fmt.Errorf("site %s: %w; other site: %w", l.options.Endpoint.Site, err, peerErr)
	}
	return nil
}

func callAnyPeerGateway[Request any](ctx context.Context, l *leader, method protocol.Method[Request, protocol.Empty], request Request) error {
	ctx, cancel := context.WithTimeout(ctx, peerTenancySaveTimeout)
	defer cancel()
	sample, err := rpc.CallDirectory(ctx, l.options.PeerDirectory, protocol.SampleNodes, protocol.SampleNodesRequest{Count: peerGatewayCount})
	if err != nil {
		return err
	}
	var gateways []cluster.Endpoint
	for _, node := range sample.Nodes {
		if node.URL != "" {
			gateways = append(gateways, node.Endpoint)
		}
	}
	return rpc.CallAny(ctx, l.options.Client, gateways, method, request)
}

func runUsageMeter(l *leader) {
	tenancy.Meter{
		State: l.state, Peer: l.options.PeerDirectory, Logger: l.options.Logger,
		GetExpiryUnixMilli: l.time.GetExpiryUnixMilli, ListRanges: l.listTableRanges, ReadGarbage: l.readGarbage, ListObjects: l.outcomes.ListObjects,
		ListUnsettledUsage: l.outcomes.ListUnsettledUsage, AwaitCountedDeletes: l.deleteBacklog.AwaitCounted,
	}.Run(l.term)
}
