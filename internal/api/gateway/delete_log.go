package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxLocalLogPeers bounds the gateways of this site that are asked to take a log entry.
const maxLocalLogPeers = 3

// checkpointTimeout covers a round trip and the receiver's wait for its sync.
const checkpointTimeout = 2 * time.Second

// openDeleteLog precedes every other use of Options.DataDirectory.
func (g *Gateway) openDeleteLog() {
	g.deleteLog = trash.NewLog(g.options.FS, g.options.DataDirectory, g.options.Logger)
	g.deleteLog.DetectNewDirectory()
	g.deleteLog.SetForwarding(g.forwardLogLines)
}

// RecordPredecessor takes each heartbeat's response, from which a new delete log learns whether it has replaced another.
func (g *Gateway) RecordPredecessor(request protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	g.deleteLog.RecordRejoin(request, response)
	if response.PredecessorUnix != nil {
		g.deleteLog.RecordPredecessor(*response.PredecessorUnix)
	}
}

// forwardLogLines prefers this site, whose logs "recover --only-site" selects from.
func (g *Gateway) forwardLogLines(ctx context.Context, lines protocol.LogLines) error {
	return rpc.CallAny(ctx, g.options.Client, slices.Concat(g.sampleLocalGateways(), g.link.ListPeerGateways()), protocol.AppendLogLines, lines)
}

// sendCheckpoint prefers the other site, which a rollback of this one spares. It does not hedge, because each duplicate
// costs "recover" a search of the log.
func (g *Gateway) sendCheckpoint(ctx context.Context, lines protocol.LogLines) error {
	err := errors.New("no other gateway is known")
	for _, endpoint := range slices.Concat(g.link.ListPeerGateways(), g.sampleLocalGateways()) {
		callCtx, cancel := context.WithTimeout(ctx, checkpointTimeout)
		_, err = rpc.Call(callCtx, g.options.Client, endpoint, protocol.AppendLogLines, lines)
		if cancel(); err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (g *Gateway) sampleLocalGateways() (local []cluster.Endpoint) {
	for _, record := range g.routes.ListNodes() {
		if record.Node.URL != "" && record.Node.Name != g.options.Node.Name && !record.Removed && record.Health != cluster.Down {
			local = append(local, record.Node.Endpoint)
		}
	}
	rand.Shuffle(len(local), func(left, right int) { local[left], local[right] = local[right], local[left] })
	return local[:min(len(local), maxLocalLogPeers)]
}

func (g *Gateway) listLoggedCopyLinks(request protocol.ListGatewayRecordsRequest) (response protocol.GatewayRecords, err error) {
	if !slices.Contains(protocol.CopyLinkLogNames, request.CopyLinkLogName) {
		return response, errcode.Errorf(errcode.Invalid, "CopyLinkLogName is %q, expected one of %q", request.CopyLinkLogName, protocol.CopyLinkLogNames)
	}
	response.CopyLinks, response.Next, err = g.deleteLog.FindLog(request.CopyLinkLogName).ListCopyLinks(request.ListDeletesRequest)
	if errors.Is(err, trash.ErrLogIncomplete) {
		response.LogProblem, err = err.Error(), nil
	}
	return response, err
}
