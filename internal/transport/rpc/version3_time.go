package rpc

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
)

// exchangeVersion3Time allows for a leader that lacks protocol.ExchangeTime. The first call finds that leader.
func (d *DirectoryClient) exchangeVersion3Time(ctx context.Context, count sitetime.Count) (sitetime.Reading, error) {
	siteUnixMilli, err := CallDirectory(ctx, d, protocol.GetSiteTime, protocol.Empty{})
	if err != nil {
		return sitetime.Reading{}, err
	}
	members := d.members.Load()
	if reading, err := Call(ctx, d.Client, members.endpoints[members.leader.Load()], protocol.ExchangeTime, count); err == nil {
		return reading, nil
	}
	reading := sitetime.NewVersion3Reading(siteUnixMilli, 0)
	if d.Client.GetIdentity().Role == cluster.DirectoryRole {
		reading.WallUnixMilli = siteUnixMilli
		reading.Count.UnixMilli, err = CallDirectory(ctx, d, protocol.GetElapsedTime, protocol.Empty{})
	}
	return reading, err
}
