package directory

import (
	"context"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func (d *Directory) registerVersion3TimeHandlers(server *rpc.Server) {
	handleAsLeader(d, server, protocol.GetSiteTime, func(*leader, context.Context, protocol.Empty) (int64, error) {
		return d.time.GetReading().SiteUnixMilli, nil
	})
	handleAsLeader(d, server, protocol.GetElapsedTime, func(*leader, context.Context, protocol.Empty) (int64, error) {
		return d.time.GetCount().UnixMilli, nil
	})
}
