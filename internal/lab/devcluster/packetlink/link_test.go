package packetlink

import (
	"errors"
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestQueueDelaysAndThenDrops(t *testing.T) {
	var d direction
	d.setConditions(Conditions{RoundTrip: 60 * time.Millisecond, Bandwidth: 12_000_000, QueueBytes: 10 * mtu}, false)
	now := time.Now()
	for index := range 11 {
		arrival, isDelivered := d.schedulePacket(now, mtu)
		require.True(t, isDelivered)
		require.InDelta(t, time.Duration(31+index)*time.Millisecond, arrival.Sub(now), 100)
	}
	_, isDelivered := d.schedulePacket(now, mtu)
	require.False(t, isDelivered)
	require.Equal(t, Counters{Packets: 12, Bytes: 12 * mtu, DroppedPackets: 1}, d.getCounters())
}

func TestLossFollowsLossPercent(t *testing.T) {
	var d direction
	d.setConditions(Conditions{LossPercent: 1}, false)
	for range 1_000_000 {
		d.schedulePacket(time.Time{}, mtu)
	}
	require.InDelta(t, 10_000, d.getCounters().LostPackets, 1000)
}

func TestTCPCrossesLossyLink(t *testing.T) {
	const roundTrip, byteCount = 10 * time.Millisecond, 1 << 20
	l, err := Open(Conditions{RoundTrip: roundTrip, LossPercent: 3})
	if errors.Is(err, ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
	listener, err := l.Listen(cluster.SiteB)
	require.NoError(t, err)
	defer listener.Close()

	start := time.Now()
	client, err := l.Dial(t.Context(), cluster.SiteA, listener.Addr().String())
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), roundTrip)
	go func() {
		_, _ = client.Write(make([]byte, byteCount))
		_ = client.Close()
	}()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Len(t, received, byteCount)
	counters := l.GetCounters()[cluster.SiteA]
	require.Greater(t, counters.Packets, int64(byteCount/mtu))
	require.Positive(t, counters.LostPackets)

	command := exec.Command("sleep", "600")
	require.NoError(t, l.StartCommand(cluster.SiteA, command))
	l.Close()
	require.ErrorContains(t, command.Wait(), "killed")
}
