package directory

import (
	"cmp"
	"context"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rangemap"
)

const (
	maxLocatedRanges = 64
	// maxLogGateways is the size of protocol.TableOrders.Gateways.
	maxLogGateways = 16
	// diskConfirmationAge is for how long "admin confirm-disks" also covers the table servers.
	diskConfirmationAge = 30 * time.Second
	garbageReadTimeout  = time.Second
)

// HasTableRanges implements table.Directory.
func (d *Directory) HasTableRanges() bool { return d.state.GetMeta().HasTableRanges }

// HasUnrecordedRanges implements table.Directory.
func (d *Directory) HasUnrecordedRanges() bool {
	l := d.leader.Load()
	return l != nil && l.ranges.HasUnrecordedRanges()
}

// locateTableRanges serves protocol.LocateTableRanges. It needs no leader, since an outdated answer is harmless.
func (d *Directory) locateTableRanges(_ context.Context, key []byte) (locations []protocol.RangeLocation, err error) {
	if d.state.GetMeta().Incarnation == 0 {
		return nil, errcode.Errorf(errcode.Unavailable, "this member has no state yet")
	}
	err = d.state.View(func(view state.View) (err error) {
		locations, err = view.LocateTableRanges(key, maxLocatedRanges)
		return err
	})
	return locations, err
}

// handleTableReport serves protocol.ReportTableReplicas.
func (l *leader) handleTableReport(ctx context.Context, report protocol.TableReport) (orders protocol.TableOrders, err error) {
	if protocol.IsTableServerName(report.Server.Name) {
		if err := l.upgrades.AdmitTableServer(report.Server.Name, report.Build); err != nil {
			return orders, err
		}
		meta := l.state.GetMeta()
		if origin := cmp.Or(meta.Origin, meta.Incarnation); report.Origin != origin { // it closes its replicas, and reports again
			return protocol.TableOrders{Origin: origin}, l.state.Group.AwaitReadBarrier(ctx)
		}
	}
	if orders.Ranges, err = l.ranges.HandleReport(ctx, report); err != nil {
		return orders, err
	}
	meta, link, gateways := l.state.GetMeta(), l.sender.GetStatus(), l.SampleLogGateways()
	orders.Origin, orders.Incarnation, orders.PeerIncarnation, orders.ClusterVersion = cmp.Or(meta.Origin, meta.Incarnation), meta.Incarnation, meta.Peer, meta.ClusterVersion
	orders.PeerGeneration = l.options.Client.GetCredentials().ExportPeerGeneration() // before the fence, which covers it
	if err := l.CheckFence(); err != nil {
		orders.FenceProblem = err.Error()
	}
	confirmedAt := l.disksConfirmedAt.Load()
	orders.AreDisksConfirmed = l.options.Config.UnattendedRestart || confirmedAt != nil && time.Since(*confirmedAt) < diskConfirmationAge
	orders.IsFirstIncarnation, orders.IsVerified, orders.IsLinkUp = l.IsFirstIncarnation(), l.IsVerified(), link.IsUp() && link.RoundTrip > 0
	orders.LeaderAge, orders.Gateways = time.Since(l.termStartedAt), gateways[:min(len(gateways), maxLogGateways)]
	return orders, nil
}

func (l *leader) giveUpTableRanges(context.Context, protocol.Empty) (protocol.Empty, error) {
	return protocol.Empty{}, l.ranges.GiveUpRanges()
}

func (l *leader) foundTableRanges(ctx context.Context, firstKeys [][]byte) (protocol.Empty, error) {
	return protocol.Empty{}, l.ranges.FoundRanges(ctx, firstKeys)
}

// getTableStatus returns nil on a follower that records ranges.
func (d *Directory) getTableStatus() *protocol.TableStatus {
	if !d.HasTableRanges() {
		return d.table.GetStatus()
	} else if l := d.leader.Load(); l != nil {
		return l.ranges.GetStatus()
	}
	return nil
}

// announceGarbage takes the response to a gateway.
func (l *leader) announceGarbage(response *protocol.HeartbeatResponse) {
	if l.HasTableRanges() {
		response.GarbageRanges = l.ranges.TakeGarbageRanges()
	} else {
		response.HasGarbage = l.table.TakeGarbageAnnouncement()
	}
}

func (l *leader) listTableRanges() []protocol.RangeBounds {
	if l.HasTableRanges() {
		return l.ranges.ListBounds()
	}
	return []protocol.RangeBounds{{}}
}

// readGarbage implements tenancy.Meter.ReadGarbage.
func (l *leader) readGarbage(firstKey, prefix, start []byte) (rows []protocol.TableRow, hasMore bool, _ error) {
	if !l.HasTableRanges() {
		return l.table.ReadGarbage(prefix, start)
	}
	ctx, cancel := context.WithTimeout(l.term, garbageReadTimeout)
	defer cancel()
	response, err := rangemap.Call(ctx, l.rangeMap, firstKey, protocol.ReadTableGarbage, protocol.TableRead{Key: firstKey, Scan: &protocol.TableScan{Prefix: prefix, Start: start}})
	return response.Rows, response.HasMore, err
}
