package sitetime_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/sitetime"
)

func TestUploadTimeFollowsAStepOfAllWallClocks(t *testing.T) {
	const step = 3 * time.Hour
	for name, test := range map[string]struct{ nodeOffset, wallOffset, expectedOffset time.Duration }{
		"all clocks ahead": {step, step, step}, "one clock ahead": {step, 0, 0}, "one clock behind": {-step, 0, 0}, "all clocks behind": {-step, -step, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var clock sitetime.Clock
			now := time.Now()
			clock.Local.ReadWallTime = func() time.Time { return time.Now().Add(test.nodeOffset) }
			clock.FollowLeader(sitetime.Reading{SiteUnixMilli: now.UnixMilli(), WallUnixMilli: now.Add(test.wallOffset).UnixMilli()})
			assert.WithinDuration(t, now.Add(test.expectedOffset), clock.GetUploadTime(), time.Minute, name)
		})
	}
}
