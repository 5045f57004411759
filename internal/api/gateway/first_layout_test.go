package gateway

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRepeatThatOverlapsTheFirstLayoutLeavesNoDuplicate(t *testing.T) {
	f := newSlotFixture(t)
	layout := f.options.Registers.GetLayout()
	for _, store := range f.stores {
		store.registers.Store(register.NewTable(1<<20, time.Now(), nil))
	}
	f.restartWithOptions(func(options *Options) {
		options.FS, options.Registers = vfs.NewMemory(), register.NewTable(1<<20, time.Now(), nil)
	})
	waittest.WaitUntil(t, "the tables vote", f.options.Registers.IsReady)
	f.confirmClock()
	var isProposed atomic.Bool
	overtaken := make(chan struct{})
	f.setRegisterFault(func(request protocol.RegisterRequest, serve func() error) error {
		if request.Epoch == 0 && len(request.Value) > 0 {
			isProposed.Store(true)
			<-overtaken
		}
		return serve()
	})
	late := f.dialGateway()
	late.beginUpload("Content-Length: 2\r\nIdempotency-Key: " + localKey).sendText("12")
	waittest.WaitUntil(t, "the late request proposes in epoch 0", isProposed.Load)
	for _, store := range f.stores {
		store.registers.Load().SetLayout(layout)
	}
	f.options.Registers.SetLayout(layout)
	first := f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12"), headerIdempotencyKey, localKey)
	close(overtaken)
	require.Equal(t, f.parseCreated(first, []byte("12")).id, f.parseCreated(late.readResponse(), []byte("12")).id)
	f.requireFirstAppendIsLinked(f.parseCreated(first, []byte("12")))
	knownbug.ExpectFailure(t, "first-layout-keeps-duplicate", func(t require.TestingT) { require.True(t, f.isAppendDeleted(0)) })
}
