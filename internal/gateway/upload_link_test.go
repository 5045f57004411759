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
		s := &Service{Options: Options{Config: DefaultConfig(), Logger: logger}, Link: remotesite.NewMonitor(nil, logger)}
		s.openWriter()
		var running sync.WaitGroup
		running.Go(func() { s.sender.Run(t.Context()) })
		t.Cleanup(running.Wait)
		s.sender.PrepareRelay(0)
		require.NoError(t, s.CheckLink())
		time.Sleep(time.Minute)
		require.ErrorIs(t, s.CheckLink(), sitelink.ErrDataStalled)
		require.NoError(t, s.Link.CheckLink(), "deletes need no relay")
	})
}
