package directory

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// Table is the member of the name table in the same process, until the directory records ranges. Its methods do not wait for its group.
type Table interface {
	// ExchangeWitness takes a heartbeat's witness and returns that of the response.
	ExchangeWitness(protocol.TableWitness) protocol.TableWitness
	ConfirmDisks()
	// TakeGarbageAnnouncement reports whether the next gateway is to collect.
	TakeGarbageAnnouncement() bool
	// ReadGarbage returns a page of the garbage queue, whose objects the table has yet to delete.
	ReadGarbage(prefix, start []byte) (rows []protocol.TableRow, hasMore bool, _ error)
	// GetStatus returns nil until the table has started.
	GetStatus() *protocol.TableStatus
}

// absentTable is the Table of a member that runs alone.
type absentTable struct{}

func (absentTable) ExchangeWitness(protocol.TableWitness) (none protocol.TableWitness) { return none }
func (absentTable) ConfirmDisks()                                                      {}
func (absentTable) TakeGarbageAnnouncement() bool                                      { return false }
func (absentTable) ReadGarbage(_, _ []byte) ([]protocol.TableRow, bool, error) {
	return nil, false, nil
}
func (absentTable) GetStatus() *protocol.TableStatus { return nil }

// SetTable has to precede Run.
func (d *Directory) SetTable(table Table) { d.table = table }

// GetGroup returns the directory's Raft group, whose membership and leader the table follows.
func (d *Directory) GetGroup() *consensus.Group { return d.state.Group }

// GetIncarnations returns those of this directory and of the other site's.
func (d *Directory) GetIncarnations() (own, peer cluster.Incarnation) {
	meta := d.state.GetMeta()
	return meta.Incarnation, meta.Peer
}

// IsFirstIncarnation implements table.Directory. Each rebuild, restore, substitution and detected rollback adds a key.
func (d *Directory) IsFirstIncarnation() bool {
	meta, err := d.state.GetUsableMeta()
	return err == nil && len(meta.Keys) == 2 && len(meta.LostKeys) == 0
}

// IsVerified implements table.Directory.
func (d *Directory) IsVerified() bool { return d.state.CanAttestHistory() }

// GetClusterVersion returns the committed one.
func (d *Directory) GetClusterVersion() cluster.Version { return d.state.GetMeta().ClusterVersion }

// GetTableGroup returns the applied record.
func (d *Directory) GetTableGroup() protocol.TableGroup { return d.state.GetMeta().TableGroup }

// RecordTableGroup commits state.RecordTableGroup, on the leader.
func (d *Directory) RecordTableGroup(group protocol.TableGroup) error {
	l := d.leader.Load()
	if l == nil {
		return errcode.ErrNotLeader
	}
	_, err := d.state.Propose(l.term, state.RecordTableGroup(group))
	return err
}

// commitRepeatLinks serves protocol.CommitRepeatLinks.
func (l *leader) commitRepeatLinks(ctx context.Context, links []metadata.CopyLink) (none protocol.Empty, err error) {
	if _, err = l.state.GetUsableMeta(); err == nil {
		_, err = l.state.Propose(ctx, state.DeleteNeedles{CopyLinks: links})
	}
	return none, err
}

// confirmDisks serves protocol.ConfirmDisks.
func (d *Directory) confirmDisks(ctx context.Context, request protocol.Empty) (protocol.Empty, error) {
	response, err := d.guard.ConfirmDisks(ctx, request)
	if err == nil {
		d.table.ConfirmDisks()
		d.disksConfirmedAt.Store(new(time.Now()))
	}
	return response, err
}

// exchangeTableWitness has to precede the heartbeat's effect on the node's health.
func (l *leader) exchangeTableWitness(request protocol.HeartbeatRequest) protocol.TableWitness {
	request.Table.IsWitness = request.Table.IsWitness && !l.guard.IsOutOfContact(request.Node.Name)
	if l.HasTableRanges() {
		return l.ranges.ExchangeWitness(request.Table)
	}
	return l.table.ExchangeWitness(request.Table)
}
