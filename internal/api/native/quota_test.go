package native

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// reduceFreeBytes returns once the gateway applies freeBytes to the default tenant.
func (f *fixture) reduceFreeBytes(freeBytes int64) {
	for _, directory := range f.directories {
		directory.freeBytes.Store(&freeBytes)
	}
	waittest.WaitUntil(f.t, "the gateway applies the quota", func() bool {
		_, _ = f.Tenants.FindTenant("absent") // an unknown tenant triggers a sync
		return f.Tenants.CheckQuota(cluster.DefaultTenant, freeBytes+1) != nil
	})
}

func TestQuotaAppliesToChunkedUploads(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.reduceFreeBytes(2)
	sendChunked := func(content string) response {
		return f.sendWithToken(http.MethodPost, objectsPath, io.MultiReader(strings.NewReader(content)))
	}
	sendChunked("123").requireError(t, http.StatusForbidden, "quota_exceeded")
	f.parseCreated(sendChunked("12"), []byte("12"))
}

func TestQuotaAppliesToUnfinishedTusUploads(t *testing.T) {
	f := newIdempotencyFixture(t)
	unfinished, complete := f.createTusUpload(signedurl.UploadsPath), f.createTusUpload(signedurl.UploadsPath)
	f.sendLastPatch(complete).requireOffset(t, 2)
	f.reduceFreeBytes(1)
	f.sendLastPatch(unfinished).requireError(t, http.StatusForbidden, "quota_exceeded")
	f.startPatch(complete, 2, "").readResponse().requireOffset(t, 2)
}

func TestQuotaCountsUnreportedUploads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	f.reduceFreeBytes(3)
	f.directories[cluster.SiteA].stop()
	f.uploadObject(2)
	waittest.WaitUntil(t, "a report has failed", func() bool { return f.Objects.Ledger.GetUnreportedBytes(cluster.DefaultTenant) > 0 })
	f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12")).requireError(t, http.StatusForbidden, "quota_exceeded")
	f.uploadObject(1)
	f.uploadObject(0)
}
