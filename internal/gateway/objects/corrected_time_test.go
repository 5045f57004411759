package objects

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestCorrectedTimeIgnoresOneWrongSite(t *testing.T) {
	for name, siteOffsets := range map[string][][2]time.Duration{
		"own site behind from the start":   {{-3 * time.Hour, 0}},
		"other site behind from the start": {{0, -3 * time.Hour}},
		"own site falls behind":            {{0, 0}, {-3 * time.Hour, 0}},
		"own site steps ahead":             {{0, 0}, {3 * time.Hour, 0}},
		"other site steps ahead":           {{0, 0}, {0, 3 * time.Hour}},
	} {
		now, expiryClock := time.Now(), NewExpiryClock(clock.Clock{})
		for _, offsets := range siteOffsets {
			expiryClock.RecordSiteTime(now.Add(offsets[0]).UnixMilli(), now.Add(offsets[1]).UnixMilli())
		}
		require.WithinDuration(t, now, expiryClock.GetCorrectedTime(), time.Minute, name)
	}
}

func TestCorrectedTimeIgnoresASiteThatIsAheadFromTheStart(t *testing.T) {
	now, expiryClock := time.Now(), NewExpiryClock(clock.Clock{})
	expiryClock.RecordSiteTime(now.UnixMilli(), now.Add(3*time.Hour).UnixMilli())
	knownbug.ExpectFailure(t, "recover-omits-site-with-slow-clocks", func(t require.TestingT) {
		require.WithinDuration(t, now, expiryClock.GetCorrectedTime(), time.Minute)
	})
}
