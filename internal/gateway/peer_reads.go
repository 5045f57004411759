package gateway

import (
	"context"

	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// registerPeerReads serves other gateways from pools of their own, so that a stalled peer or a cut link holds no memory
// of this gateway's clients. ReadHotNeedle may wait for ReadFromSite, so they share no pool. It needs no reserve, since
// its callers can read from a holder.
func (s *Service) registerPeerReads(server *rpc.Server) {
	limit := int64(s.Config.ReadMemory / 2)
	siteReplies := s.Memory.AddSizeClasses(memory.Options{Name: "site_reply_memory", Limit: limit, Reserve: memory.MaxSegmentBytes, Registerer: s.Registerer})
	groupReplies := s.Memory.AddPool(memory.Options{Name: "group_reply_memory", Limit: limit, Registerer: s.Registerer})
	rpc.HandleRead(server, protocol.ReadFromSite, newPeerReadHandler(s.reader.ReadForPeer, siteReplies.SelectForRecord))
	rpc.HandleRead(server, protocol.ReadHotNeedle, newPeerReadHandler(s.reader.ReadForGroup, func(int) *memory.Pool { return groupReplies }))
}

// newPeerReadHandler validates another gateway's request, and charges the reply to a pool until it has been sent.
func newPeerReadHandler(
	read func(context.Context, reader.Query) (buffer.Ref, bool, error), selectPool func(recordLength int) *memory.Pool,
) func(context.Context, protocol.SiteReadRequest) (buffer.Ref, bool, error) {
	return func(ctx context.Context, request protocol.SiteReadRequest) (_ buffer.Ref, isHot bool, _ error) {
		query := reader.Query(request)
		if err := query.Validate(); err != nil {
			return buffer.Ref{}, false, err
		}
		length := query.LocateRecord().Length
		grant, err := selectPool(length).AcquireForRead(ctx, length, query.MaxWait)
		if err != nil {
			return buffer.Ref{}, false, err
		}
		reply, err := grant.ChargeBuffer(func() (record buffer.Ref, err error) {
			record, isHot, err = read(ctx, query)
			return record, err
		})
		return reply, isHot, err
	}
}
