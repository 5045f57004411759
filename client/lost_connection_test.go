package client

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUploadTimerDistinguishesPacketLossFromBackpressure(t *testing.T) {
	// Loopback packets have a TTL below 255, so the socket drops them.
	for expected, minTTL := range map[string]int{"abort": 255, "wait": 0} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			accepted := make(chan struct{})
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
			server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
				defer close(accepted)
				raw, _ := connection.(*net.TCPConn).SyscallConn()
				assert.NoError(t, raw.Control(func(descriptor uintptr) {
					assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, minTTL))
				}))
				return ctx
			}
			server.Start()
			t.Cleanup(server.Close)
			connection, err := net.Dial("tcp", server.Listener.Addr().String())
			require.NoError(t, err)
			<-accepted

			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			decisions := make(chan string, 2)
			recordDecision := func(decision string) bool { decisions <- decision; cancel(); return false }
			ctx, _ = startUploadTimer(ctx, 3*time.Second, func(time.Duration) bool { return recordDecision("wait") }, func() { recordDecision("abort") })
			upload, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, bytes.NewReader(make([]byte, 32<<20)))
			require.NoError(t, err)
			transport := http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil }}
			if response, err := transport.RoundTrip(upload); !assert.Error(t, err) {
				response.Body.Close()
			}
			require.Equal(t, expected, <-decisions)
		})
	}
}
