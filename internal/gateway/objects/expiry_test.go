package objects

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/sys/clock"
)

func TestExpiryNeedsTheOtherSitesTimeUnlessThatSiteIsDark(t *testing.T) {
	const day, dark = 24 * time.Hour, time.Duration(-1)
	type offsets struct{ site, peer time.Duration }
	for name, test := range map[string]struct {
		heartbeats               []offsets
		unexpiredErr, expiredErr error
	}{
		"sites agree":                    {[]offsets{{}}, nil, errcode.ErrDeleted},
		"peer dark since the start":      {[]offsets{{peer: dark}}, nil, errcode.ErrDeleted},
		"site steps ahead":               {[]offsets{{}, {site: day}}, ErrClockUnconfirmed, ErrClockUnconfirmed},
		"site steps back":                {[]offsets{{}, {site: -day}}, ErrClockUnconfirmed, ErrClockUnconfirmed},
		"site steps while peer is dark":  {[]offsets{{}, {site: day, peer: dark}}, ErrClockUnconfirmed, ErrClockUnconfirmed},
		"site ahead since the start":     {[]offsets{{site: day}}, ErrClockUnconfirmed, ErrClockUnconfirmed},
		"site is corrected":              {[]offsets{{site: day}, {}}, nil, errcode.ErrDeleted},
		"peer steps ahead":               {[]offsets{{}, {peer: day}}, nil, errcode.ErrDeleted},
		"peer steps back":                {[]offsets{{}, {peer: -day}}, nil, ErrClockUnconfirmed},
		"peer steps back and turns dark": {[]offsets{{}, {peer: -day}, {peer: dark}}, nil, errcode.ErrDeleted},
	} {
		var current offsets
		expiry := ExpiryClock{local: clock.Clock{ReadWallTime: func() time.Time { return time.Now().Add(current.site) }}}
		for _, current = range test.heartbeats {
			var peerUnixMilli int64
			if current.peer != dark {
				peerUnixMilli = time.Now().Add(current.peer).UnixMilli()
			}
			expiry.RecordSiteTime(expiry.local.GetWallTime().UnixMilli(), peerUnixMilli)
		}
		for lifetime, expected := range map[time.Duration]error{time.Hour: test.unexpiredErr, -time.Hour: test.expiredErr} {
			_, err := expiry.GetRemainingLifetime(objectid.ID{ExpiresUnix: uint32(time.Now().Add(lifetime).Unix())})
			require.ErrorIs(t, err, expected, "%s, lifetime %s", name, lifetime)
		}
	}
}
