package gateway

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

func TestGatewayWithoutARelayRefusesUploadsWhileTheLinkIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logger := slog.New(slog.DiscardHandler)
		g := &Gateway{options: Options{Config: DefaultConfig(), Logger: logger}, link: remotesite.NewMonitor(nil, logger)}
		g.openWriter()
		var running sync.WaitGroup
		running.Go(func() { g.sender.Run(t.Context()) })
		t.Cleanup(running.Wait)
		g.sender.PrepareRelay(0)
		require.NoError(t, g.CheckLink())
		time.Sleep(time.Minute)
		require.ErrorIs(t, g.CheckLink(), sitelink.ErrDataStalled)
		require.NoError(t, g.link.CheckLink(), "deletes need no relay")
	})
}
