package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/tenancy"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func registerTenancyHandlers(d *Directory, server *rpc.Server) {
	records := &tenancy.Records{State: d.state}
	rpc.Handle(server, protocol.SyncTenancy, records.SyncTenancy)
	rpc.Handle(server, protocol.ListTenants, records.ListTenants)
	rpc.Handle(server, protocol.GetUsage, records.GetUsage)
	handleAsLeader(d, server, protocol.BeginRecount, bindEditor(records, tenancy.Editor.BeginRecount))
	handleAsLeader(d, server, protocol.MergeTenancy, bindEditor(records, tenancy.Editor.MergeRecords))
	handleAsLeader(d, server, protocol.CreateTenant, bindEditor(records, tenancy.Editor.CreateTenant))
	handleAsLeader(d, server, protocol.UpdateTenant, bindEditor(records, tenancy.Editor.UpdateTenant))
	handleAsLeader(d, server, protocol.CreateCredential, bindEditor(records, tenancy.Editor.CreateCredential))
	handleAsLeader(d, server, protocol.RevokeCredential, bindEditor(records, tenancy.Editor.RevokeCredential))
}

func bindEditor[Request, Response any](records *tenancy.Records, edit func(tenancy.Editor, context.Context, Request) (Response, error),
) func(*leader, context.Context, Request) (Response, error) {
	return func(l *leader, ctx context.Context, request Request) (Response, error) {
		return edit(tenancy.Editor{Records: records, Sender: l.sender, CheckFence: l.CheckFence}, ctx, request)
	}
}

func runUsageMeter(l *leader) {
	if l.upgrades.AwaitVersion(l.term, cluster.Version4) {
		tenancy.Meter{
			State: l.state, Peer: l.options.PeerDirectory, Logger: l.options.Logger,
			GetExpiryUnixMilli: l.time.GetExpiryUnixMilli, ScanGarbage: l.table.ScanGarbage, ListObjects: l.outcomes.ListObjects,
		}.Run(l.term)
	}
}
