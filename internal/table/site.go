package table

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// What a replica has to know of its site comes from the directory member in its process, or else from the last orders.

func (t *Table) getMemberName() string {
	if t.options.Directory != nil {
		return t.options.Directory.GetGroup().GetStatus().Name
	}
	return protocol.TableServerPrefix + t.options.Server.Name
}

// GetClusterVersion returns a lower bound of the committed one.
func (t *Table) GetClusterVersion() cluster.Version {
	if t.options.Directory != nil {
		return max(t.options.Directory.GetClusterVersion(), t.orders.Load().ClusterVersion)
	}
	return max(t.orders.Load().ClusterVersion, cluster.Version6) // a table server gets no replica earlier
}

// IsReady reports whether a table server has current orders.
func (t *Table) IsReady() bool { return time.Since(t.orders.Load().receivedAt) < cutOffTimeout }

// getIncarnation returns that of this site's directory.
func (t *Table) getIncarnation() cluster.Incarnation {
	if t.options.Directory != nil {
		own, _ := t.options.Directory.GetIncarnations()
		return own
	}
	return t.orders.Load().Incarnation
}

func (t *Table) isFirstIncarnation() bool {
	if t.options.Directory != nil {
		return t.options.Directory.IsFirstIncarnation()
	}
	return t.orders.Load().IsFirstIncarnation
}

// checkPeerDirectory leaves it to the directory to choose between a rebuilt site and the one that it has replaced.
func (t *Table) checkPeerDirectory(ctx context.Context, presented cluster.Incarnation) error {
	var expected cluster.Incarnation
	if directory := t.options.Directory; directory != nil {
		if err := directory.GetGroup().AwaitReadBarrier(ctx); err != nil {
			return err
		}
		_, expected = directory.GetIncarnations()
	} else if orders, err := t.sendReport(ctx); err != nil {
		return errcode.Errorf(errcode.Unavailable, "ask the directory for the other site's: %v", err)
	} else {
		expected = orders.PeerIncarnation
	}
	if presented != expected {
		return errcode.Errorf(errcode.Conflict, "the sender belongs to directory %#x, expected %#x", presented, expected)
	}
	return nil
}

// checkFence refuses writes while a replaced site may serve names.
func (t *Table) checkFence() error {
	if t.options.Directory != nil {
		return t.options.Directory.CheckFence()
	}
	switch orders, accepted := t.orders.Load(), t.options.Client.GetCredentials().GetPeerGeneration(); {
	case orders.FenceProblem != "":
		return errcode.Errorf(errcode.FencePending, "%s", orders.FenceProblem)
	case accepted > 0 && (orders.PeerGeneration == nil || accepted > *orders.PeerGeneration):
		return errcode.Errorf(errcode.FencePending, "this table server has no orders from after the substitution yet")
	}
	return nil
}

// logRotation has the gateways of the sample with that first element, from the one that has last answered.
type logRotation struct {
	sample   *cluster.Endpoint
	gateways []cluster.Endpoint
}

func (t *Table) logNameRows(ctx context.Context, rows []protocol.TableRow) protocol.NameLogResult {
	gateways := t.listLogGateways()
	if len(gateways) == 0 {
		return protocol.NameLogSkipped
	}
	sample := &gateways[0]
	if rotation := t.logRotation.Load(); rotation != nil && rotation.sample == sample {
		gateways = rotation.gateways
	}
	index, err := rpc.FindServer(ctx, t.options.Client, gateways, protocol.LogNameRows, rows)
	if err != nil {
		t.options.Logger.Debug("no gateway of this site has written its name log", "error", err)
		return protocol.NameLogFailed
	}
	if index > 0 { // a paused gateway delays only one call
		t.logRotation.Store(&logRotation{sample, slices.Concat(gateways[index:], gateways[:index])})
	}
	return protocol.NameLogSynced
}

func (t *Table) listLogGateways() []cluster.Endpoint {
	if t.options.Directory != nil {
		return t.options.Directory.SampleLogGateways()
	}
	return t.orders.Load().Gateways
}
