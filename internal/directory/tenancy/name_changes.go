package tenancy

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// RecordNameChanges serves protocol.RecordNameChanges.
func (e Editor) RecordNameChanges(ctx context.Context, changes []protocol.TableChange) (isInBothSites bool, _ error) {
	if version := e.State.GetMeta().ClusterVersion; version < cluster.Version6 {
		return false, errcode.Errorf(errcode.Unavailable, "the feeds take names from cluster version %d, and the directory has %d", cluster.Version6, version)
	}
	set, err := e.readSet(ctx)
	if err != nil {
		return false, err
	}
	names := make([]metadata.NameChange, len(changes))
	for index, change := range changes {
		tenant, _ := set.FindTenant(change.Tenant) // only an administrator's feed has the changes of a lost tenant
		names[index] = metadata.NameChange{Kinds: change.Kinds, Tenant: tenant.ID, Name: change.Name}
	}
	result, err := e.State.Propose(ctx, state.DeleteNeedles{Requests: []metadata.DeleteRequest{{Names: names}}, WallUnixMilli: e.State.GetSiteTime().UnixMilli()})
	return err == nil && e.Sender.AwaitConfirmation(ctx, result.OutboxEnd) == nil, err
}
