package table

import (
	"bytes"
	"context"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/consensus/pair"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// A write is in its home group before it is in the peer. A read that has seen it waits for the peer's confirmation, so
// that no later read in the other site misses it. The wait outlasts an election in the peer. It ends when the link
// is down otherwise, since reads have to outlast that.

// trackConfirmedVersion derives member.confirmedVersion from the trimming of the outbox.
func (m *member) trackConfirmedVersion(ctx context.Context) {
	for sampled := m.machine.GetMeta(); ctx.Err() == nil; wakeup.Sleep(ctx, stepInterval) {
		if meta := m.machine.GetMeta(); meta.OutboxStart >= sampled.OutboxEnd {
			m.confirmedVersion.Store(sampled.Version)
			sampled = meta
		}
	}
}

// listRecentPrefixes returns the keys and the scan's prefix for which the outbox may have an unconfirmed write.
func (m *member) listRecentPrefixes(view state.View, meta state.Meta, request protocol.TableRead, rows []protocol.TableRow) (recent protocol.RecentRead, err error) {
	if meta.OutboxStart == meta.OutboxEnd {
		return recent, nil
	}
	recent.FirstKey, recent.OutboxEnd = m.firstKey, meta.OutboxEnd
	for index, key := range request.Keys {
		version := rows[index].Version
		if version == 0 {
			if version, err = view.GetTombstoneVersion(protocol.TableRow{Key: key}); err != nil {
				return recent, err
			}
		}
		if version > m.confirmedVersion.Load() {
			recent.Prefixes = append(recent.Prefixes, key)
		}
	}
	if request.Scan != nil {
		recent.Prefixes = append(recent.Prefixes, request.Scan.Prefix)
	}
	return recent, nil
}

// confirmRead calls protocol.AwaitTableConfirmation.
func (m *member) confirmRead(ctx context.Context, recent protocol.RecentRead) (err error) {
	if l := m.getLeader(); l != nil {
		_, err = l.awaitConfirmation(ctx, recent)
		return err
	}
	address := getLeaderAddress(m.group.GetStatus())
	if address == "" {
		return errNoLeader
	}
	_, err = rpc.Call(ctx, m.options.Client, cluster.Endpoint{Site: m.options.Endpoint.Site, Address: address}, protocol.AwaitTableConfirmation, recent)
	return err
}

// awaitConfirmation serves protocol.AwaitTableConfirmation.
func (l *leader) awaitConfirmation(ctx context.Context, recent protocol.RecentRead) (none protocol.Empty, _ error) {
	link := l.sender.GetStatus()
	if !link.IsUp() && !l.isPeerElecting() || link.ConfirmedEnd >= recent.OutboxEnd {
		return none, nil
	}
	isConfirmed := false
	err := l.viewWithPermit(ctx, func(view state.View) error {
		rows, end, err := view.ReadOutbox(link.ConfirmedEnd, pair.MaxPushBytes)
		isConfirmed = end >= recent.OutboxEnd && !slices.ContainsFunc(rows, func(row protocol.TableRow) bool {
			return slices.ContainsFunc(recent.Prefixes, func(prefix []byte) bool { return bytes.HasPrefix(row.Key, prefix) })
		})
		return err
	})
	if err != nil || isConfirmed {
		return none, err
	}
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, pair.PollInterval) {
		if err := l.sender.AwaitConfirmedEnd(ctx, recent.OutboxEnd); errcode.GetCode(err) != errcode.LinkDown {
			return none, err
		} else if !l.isPeerElecting() {
			return none, nil
		}
	}
	return none, context.Cause(ctx)
}
