package protocol

import (
	"time"

	"github.com/mipic/haystore/internal/sitetime"
)

// ExchangeTime gives the leader's times to the members of both directories, and to a gateway that gets none from its
// own site. A follower sends its count.
var ExchangeTime = NewDirectoryMethod[sitetime.Count, sitetime.Reading]("ExchangeTime", AllowAll|LeaderOnly)

// GetSiteTime returns Reading.SiteUnixMilli. Builds of cluster version 5 call it to find the leader before ExchangeTime.
var GetSiteTime = NewDirectoryMethod[Empty, int64]("GetSiteTime", AllowAll|LeaderOnly)

// These let a gateway detect that its monotonic clock has omitted time.
var (
	// GetLeaderElapsedTime answers after a read barrier, because a deposed leader may share the gateway's machine.
	GetLeaderElapsedTime = NewDirectoryMethod[Empty, sitetime.Count]("GetLeaderElapsedTime", AllowLocalNode|LeaderOnly)
	GetNodeElapsedTime   = NewNodeMethod[Empty, sitetime.Count]("GetNodeElapsedTime", AllowLocalNode)
)

// DescribeTimeGap shows what ConfirmTime would do.
var DescribeTimeGap = NewDirectoryMethod[Empty, TimeGap]("DescribeTimeGap", AllowNodes|LeaderOnly)

// ConfirmTime sets the elapsed time to the wall clocks. The request is TimeGap.Gap, which must not have changed.
var ConfirmTime = NewDirectoryMethod[time.Duration, Empty]("ConfirmTime", AllowNodes|LeaderOnly)

// TimeGap compares a site's elapsed time with its wall clocks.
type TimeGap struct {
	// ElapsedUnixMilli is zero if it is unknown.
	ElapsedUnixMilli int64 `cbor:"Elapsed"`
	WallUnixMilli    int64 `cbor:"Wall"`
	// Gap is sitetime.Reading.GetGap.
	Gap time.Duration `cbor:"Gap"`
	// These count the volumes that expire within the gap. IsCountPartial is set if the scan has timed out.
	ExpiringVolumeCount int64 `cbor:"ExpiringVolumeCount"`
	ExpiringBytes       int64 `cbor:"ExpiringBytes"`
	IsCountPartial      bool  `cbor:"IsCountPartial"`
}
