package link

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// silenceTimeout is how long a test waits to conclude that a cut holds something back.
const silenceTimeout = 200 * time.Millisecond

// testLink leads from site a to one listener in site b.
type testLink struct {
	Link
	proxy, target *net.TCPListener
}

func listenOnLoopback(t testing.TB) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func getPort(listener net.Listener) uint16 { return listener.Addr().(*net.TCPAddr).AddrPort().Port() }

func startLink(t testing.TB, conditions Conditions) *testLink {
	link := &testLink{proxy: listenOnLoopback(t), target: listenOnLoopback(t)}
	link.SetConditions(conditions)
	link.SetTargetPorts(map[uint16]cluster.Site{getPort(link.target): cluster.SiteB})
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() { link.Serve(ctx, link.proxy, cluster.SiteA) })
	t.Cleanup(func() { cancel(); server.Wait() })
	return link
}

func (l *testLink) sendRequest(t testing.TB, target string) net.Conn {
	client, err := net.Dial("tcp", l.proxy.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	_, err = fmt.Fprintf(client, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", target)
	require.NoError(t, err)
	return client
}

func readStatusCode(t testing.TB, client net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(client), &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // the body is the tunnel
	require.NoError(t, err)
	return response.StatusCode
}

func (l *testLink) openTunnel(t testing.TB) (client, server net.Conn) {
	client = l.sendRequest(t, l.target.Addr().String())
	require.Equal(t, http.StatusOK, readStatusCode(t, client))
	server, err := l.target.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return client, server
}

func requireSilence(t *testing.T, connection net.Conn) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(silenceTimeout)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, connection.SetReadDeadline(time.Time{}))
}

func transferByte(t testing.TB, sender, receiver net.Conn) {
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	_, err = io.ReadFull(receiver, make([]byte, 1))
	require.NoError(t, err)
}

func TestBytesArriveInOrderAndNoFasterThanConditionsAllow(t *testing.T) {
	link := startLink(t, Conditions{RoundTrip: 100 * time.Millisecond, Jitter: 20 * time.Millisecond, Bandwidth: 80e6})
	client, server := link.openTunnel(t)
	sent := make([]byte, 2e6)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	start := time.Now()
	go func() { _, _ = client.Write(sent); _ = client.Close() }()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	require.GreaterOrEqual(t, time.Since(start), 250*time.Millisecond, "200 ms of transmission and 50 ms of delay")
	require.Equal(t, [2]int64{2e6, 0}, link.GetStatus().BytesFrom)
}

func TestCutHoldsBytesAndCloseInOneDirection(t *testing.T) {
	link := startLink(t, Conditions{})
	client, server := link.openTunnel(t)
	link.SetConditions(Conditions{CutFrom: [2]bool{cluster.SiteA: true}})
	transferByte(t, server, client)
	_, err := client.Write([]byte("held"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	requireSilence(t, server)

	link.SetConditions(Conditions{})
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "held", string(received))
}

func TestCutInEitherDirectionHoldsNewConnections(t *testing.T) {
	for _, cutFrom := range [][2]bool{{true, false}, {false, true}} {
		link := startLink(t, Conditions{CutFrom: cutFrom})
		abandoned := link.sendRequest(t, link.target.Addr().String())
		client := link.sendRequest(t, link.target.Addr().String())
		requireSilence(t, client)
		require.NoError(t, abandoned.Close())
		waittest.WaitUntil(t, "one tunnel is open", func() bool { return link.GetStatus().TunnelCount == 1 })
		link.SetConditions(Conditions{})
		require.Equal(t, http.StatusOK, readStatusCode(t, client))
	}
}

func TestOnlyPortsOfTheOtherSiteAreReachable(t *testing.T) {
	link := startLink(t, Conditions{})
	unlisted, sameSite := listenOnLoopback(t), listenOnLoopback(t)
	link.SetTargetPorts(map[uint16]cluster.Site{getPort(link.target): cluster.SiteB, getPort(sameSite): cluster.SiteA})
	for _, target := range []string{unlisted.Addr().String(), sameSite.Addr().String(), fmt.Sprint("localhost:", getPort(link.target))} {
		require.Equal(t, http.StatusForbidden, readStatusCode(t, link.sendRequest(t, target)), target)
	}
}

func TestParseBandwidth(t *testing.T) {
	var bandwidth Bandwidth
	for text, expected := range map[string]Bandwidth{"1Gbit": 1e9, "2.5Mbit/s": 2.5e6, "800kbit": 8e5, "unlimited": 0} {
		require.NoError(t, bandwidth.Set(text))
		require.Equal(t, expected, bandwidth)
	}
	require.Error(t, bandwidth.Set("1GB"))
}

// BenchmarkRoundTrip shows the error of a 20 ms round trip.
func BenchmarkRoundTrip(b *testing.B) {
	client, server := startLink(b, Conditions{RoundTrip: 20 * time.Millisecond}).openTunnel(b)
	for b.Loop() {
		transferByte(b, client, server)
		transferByte(b, server, client)
	}
}

func BenchmarkThroughput(b *testing.B) {
	for _, bandwidth := range []Bandwidth{0, 1e9} {
		b.Run(bandwidth.String(), func(b *testing.B) {
			client, server := startLink(b, Conditions{RoundTrip: 20 * time.Millisecond, Bandwidth: bandwidth}).openTunnel(b)
			sent, received := make([]byte, 150<<10), make([]byte, 150<<10)
			go func() {
				for err := error(nil); err == nil; {
					_, err = client.Write(sent)
				}
			}()
			b.SetBytes(int64(len(sent)))
			for b.Loop() {
				_, err := io.ReadFull(server, received)
				require.NoError(b, err)
			}
		})
	}
}
