package httpserver

import (
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/latency/admission"
	"github.com/mipic/haystore/internal/sys/socket"
	"github.com/mipic/haystore/internal/testing/waittest"
)

// newOverloadedScheduler returns a scheduler whose queue of reads stays long.
func newOverloadedScheduler(t *testing.T) *admission.Scheduler {
	scheduler := admission.New(admission.Options{MaxWait: time.Hour, WaitUntilIdle: func() { time.Sleep(25 * time.Millisecond) }})
	ticket, err := scheduler.Admit(admission.ImageReads, admission.ReadCost, 0)
	require.NoError(t, err)
	ticket.WaitTime = time.Hour
	ticket.ReportClientTimeout()
	for range 20 {
		go func() {
			for t.Context().Err() == nil {
				_, _ = scheduler.Admit(admission.ImageReads, 16, 0)
			}
		}()
	}
	waittest.WaitUntil(t, "the queue of reads is long", func() bool { return scheduler.CountRoom(admission.ImageReads) <= 0 })
	return scheduler
}

func TestOverloadOpensHealthChecksAndTheNewestConnectionsAndRefusesOthersUnread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	sendRequest := func(methodAndPath string) net.Conn {
		conn, err := net.Dial("tcp", socketListener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = io.WriteString(conn, methodAndPath+" HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n")
		require.NoError(t, err)
		return conn
	}
	requireResponse := func(conn net.Conn, expected string) {
		response, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Contains(t, string(response), expected)
	}
	healthCheck, oldestWrite, reads := sendRequest("GET /healthz?verbose"), sendRequest("POST /"), []net.Conn{}
	for range 1000 {
		reads = append(reads, sendRequest("GET /"))
	}
	require.NoError(t, sendRequest("GET /closed").Close())
	waittest.WaitUntil(t, "all connections are queued", func() bool { return socket.CountQueuedConnections(socketListener) == 1003 })

	var hasServedClosedConn atomic.Bool
	start := time.Now()
	serveListener(t, socketListener, func(options *Options) {
		options.Scheduler, options.MaxConnections, options.MaxSlotWait, options.OverloadResponse = newOverloadedScheduler(t), 4000, time.Second, []byte("unread")
		options.IsHealthCheck = func(path []byte) bool { return string(path) == "/healthz" }
		options.Handle = func(request *fasthttp.RequestCtx) {
			hasServedClosedConn.CompareAndSwap(false, string(request.Path()) == "/closed")
		}
	})
	requireResponse(healthCheck, " 200 ")
	requireResponse(reads[999], " 200 ")
	requireResponse(oldestWrite, " 200 ")
	requireResponse(reads[500], "unread")
	require.GreaterOrEqual(t, time.Since(start), admission.MinRefusalDelay)
	require.False(t, hasServedClosedConn.Load())
}

func TestOnlyARefusalAmongManyOfUploadsClosesItsConnection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	scheduler := newOverloadedScheduler(t)
	address := startServer(t, func(options *Options) {
		options.Scheduler = scheduler
		options.Handle = func(request *fasthttp.RequestCtx) { PaceRefusal(request, time.Time{}, request.IsPost()) }
	})
	isClosedAfter := func(method string) bool {
		request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+address, nil)
		transport := &http.Transport{}
		defer transport.CloseIdleConnections()
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.Close
	}
	require.False(t, isClosedAfter(http.MethodPost))
	for range 1000 {
		go func() {
			for t.Context().Err() == nil {
				scheduler.PaceRefusal(0, true)
			}
		}()
	}
	waittest.WaitUntil(t, "a refusal closes its connection", func() bool { return isClosedAfter(http.MethodPost) })
	require.False(t, isClosedAfter(http.MethodGet))
}

func TestRequestsFromTheAddressOfAHealthCheckerAreNotAllUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var checkers healthCheckers
		address := netip.MustParseAddr("192.0.2.1")
		require.False(t, checkers.allowConn(address))
		for index := range 2 * maxHealthCheckRate {
			checkers.addAddress(net.ParseIP(address.String()))
			require.Equal(t, index < maxHealthCheckRate, checkers.allowConn(address))
		}
		time.Sleep(time.Second)
		require.True(t, checkers.allowConn(address))
	})
}

func TestLinkCutShortensTheHoldOfUnreadUploads(t *testing.T) {
	var linkErr error
	p := &pendingConns{listener: &listener{options: Options{Scheduler: newScheduler(), CheckLink: func() error { return linkErr }}}}
	p.writes.conns = make([]pendingConn, 100)
	require.Equal(t, time.Minute, p.getRefusalDelay(&p.writes))
	linkErr = io.EOF
	require.Less(t, p.getRefusalDelay(&p.writes), 2*time.Second)
	require.Equal(t, time.Minute, p.getRefusalDelay(&p.reads))
	p.reads.conns = make([]pendingConn, 50_000)
	require.Less(t, p.getRefusalDelay(&p.reads), 3*time.Second, "a long queue")
}
