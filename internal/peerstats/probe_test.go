package peerstats

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

func TestProbeRecordsPingsUntilOneIsFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latencies := []time.Duration{200, 900, 200, 110, 200}
		recorder := Recorder{Ping: func(context.Context, cluster.Endpoint) error {
			time.Sleep(latencies[0] * time.Millisecond)
			latencies = latencies[1:]
			return nil
		}}
		for range 2 { // the second joins the first
			recorder.ProbeStore("slow", cluster.Endpoint{}, 20*time.Millisecond)
		}
		time.Sleep(time.Minute)
		require.Equal(t, []rpc.PeerReport{{Node: "slow", CallCount: 3, SlowCount: 3}}, recorder.DrainReports())
	})
}
