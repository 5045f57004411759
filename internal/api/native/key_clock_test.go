package native

import (
	"net/http"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/registerlayout"
	"github.com/mipic/haystore/internal/gateway"
)

// restartWithClockOffset leaves the site's time right.
func (f *fixture) restartWithClockOffset(offset time.Duration) {
	f.restartWithOptions(func(options *gateway.Options) {
		options.Clock.ReadWallTime = func() time.Time { return time.Now().Add(offset) }
	})
	now := time.Now().UnixMilli()
	f.Objects.ExpiryClock.RecordSiteTime(now, now)
}

func (f *fixture) reviseLayout(change func(*metadata.RegisterLayout)) {
	layout := *f.Registers.GetLayout()
	layout.Revision++
	change(&layout)
	f.Registers.SetLayout(&layout)
	for _, store := range f.stores {
		store.registers.Load().SetLayout(&layout)
	}
}

func TestWrongClockDoesNotFreeTheKeyOfADeletedObject(t *testing.T) {
	for name, offsets := range map[string][2]time.Duration{"first is behind": {-2 * time.Hour, 0}, "repeat is ahead": {0, 2 * time.Hour}} {
		t.Run(name, func(t *testing.T) {
			f := newIdempotencyFixture(t)
			f.restartWithClockOffset(offsets[0])
			first := f.uploadWithKey()
			f.pushTombstone(first.id.Needle)
			f.reviseLayout(func(layout *metadata.RegisterLayout) { layout.Epochs = []uint64{layout.Revision} })
			f.restartWithClockOffset(offsets[1])
			f.sendWithKey().requireError(t, http.StatusGone, "object_deleted")
		})
	}
}

func TestWrongClockHidesNoLostRevocation(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.restartWithClockOffset(2 * time.Hour)
	f.pushTombstone(f.uploadWithKey().id.Needle)
	f.reviseLayout(func(layout *metadata.RegisterLayout) { registerlayout.RecordSiteLoss(layout, time.Now().Unix()+1) })
	f.restartWithClockOffset(0)
	f.sendWithKey().requireError(t, http.StatusServiceUnavailable, "idempotency_key_unavailable")
}
