package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/trash"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxLocalLogPeers bounds the gateways of this site that are asked to take a log entry.
const maxLocalLogPeers = 3

// openDeleteLog precedes every other use of Options.DataDirectory.
func (g *Gateway) openDeleteLog() {
	g.deleteLog = trash.NewLog(g.options.FS, g.options.DataDirectory, g.options.Logger)
	g.deleteLog.DetectNewDirectory()
	g.deleteLog.SetForwarding(g.forwardLogLines)
}

// RecordPredecessor takes each heartbeat's response, from which a new delete log learns whether it has replaced another.
func (g *Gateway) RecordPredecessor(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	if response.PredecessorUnix != nil {
		g.deleteLog.RecordPredecessor(*response.PredecessorUnix)
	}
}

// forwardLogLines prefers this site, whose logs "recover --only-site" selects from.
func (g *Gateway) forwardLogLines(ctx context.Context, lines protocol.LogLines) error {
	var local []cluster.Endpoint
	for _, record := range g.routes.ListNodes() {
		if record.Node.URL != "" && record.Node.Name != g.options.Node.Name && !record.Removed && record.Health != cluster.Down {
			local = append(local, record.Node.Endpoint)
		}
	}
	rand.Shuffle(len(local), func(left, right int) { local[left], local[right] = local[right], local[left] })
	endpoints := slices.Concat(local[:min(len(local), maxLocalLogPeers)], g.link.ListPeerGateways())
	return rpc.CallAny(ctx, g.options.Client, endpoints, protocol.AppendLogLines, lines)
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
