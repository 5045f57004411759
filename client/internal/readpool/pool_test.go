package readpool

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	completeResponse = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nbody"
	dialTime         = 100 * time.Millisecond
	// closeMarker at the end of a response makes the server close the connection.
	closeMarker = "<close>"
)

// pipeServer answers each request with the next element of responses, or else with completeResponse.
type pipeServer struct {
	pool                 *Pool
	responses            chan string
	dialCount, openCount atomic.Int64
}

func (s *pipeServer) dialPipe(context.Context, string, string) (net.Conn, error) {
	time.Sleep(dialTime)
	local, remote := net.Pipe()
	s.dialCount.Add(1)
	s.openCount.Add(1)
	go func() {
		defer s.openCount.Add(-1)
		defer remote.Close()
		for reader, isLast := bufio.NewReader(remote), false; !isLast; {
			if _, err := http.ReadRequest(reader); err != nil {
				return
			}
			response := completeResponse
			if len(s.responses) > 0 {
				response, isLast = strings.CutSuffix(<-s.responses, closeMarker)
			}
			if response != "" {
				_, _ = io.WriteString(remote, response)
			}
		}
	}()
	return local, nil
}

func (s *pipeServer) sendGet(ctx context.Context) (*http.Response, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://gateway/object", nil)
	return s.pool.RoundTrip(request)
}

func (s *pipeServer) fetchBody(ctx context.Context) (string, error) {
	response, err := s.sendGet(ctx)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func (s *pipeServer) requireBody(t *testing.T) {
	body, err := s.fetchBody(t.Context())
	require.NoError(t, err)
	require.Equal(t, "body", body)
}

func runWithServer(t *testing.T, test func(*testing.T, *pipeServer)) {
	synctest.Test(t, func(t *testing.T) {
		server := &pipeServer{responses: make(chan string, 4)}
		server.pool = &Pool{Dial: server.dialPipe, IdleTimeout: time.Minute, MaxIdleCount: 3}
		test(t, server)
		server.pool.CloseIdleConnections()
		synctest.Wait()
		require.Zero(t, server.openCount.Load())
	})
}

func TestConnectionIsReusedOnlyAfterACleanResponse(t *testing.T) {
	for name, test := range map[string]struct {
		response          string
		expectedDialCount int64
		expectedError     error
	}{
		"complete":      {completeResponse, 1, nil},
		"informational": {"HTTP/1.1 103 Early Hints\r\n\r\n" + completeResponse, 1, nil},
		"chunked":       {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n", 1, nil},
		"close header":  {"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 4\r\n\r\nbody", 2, nil},
		"surplus bytes": {completeResponse + "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwrong", 2, nil},
		"closed later":  {completeResponse + closeMarker, 2, nil},
		"closed early":  {closeMarker, 2, nil},
		"idle timeout":  {"HTTP/1.1 408 Request Timeout\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", 2, nil},
		"cut header":    {completeResponse[:17] + closeMarker, 2, io.ErrUnexpectedEOF},
		"cut body":      {strings.TrimSuffix(completeResponse, "y") + closeMarker, 2, io.ErrUnexpectedEOF},
		"long header":   {"HTTP/1.1 200 OK\r\nName: " + strings.Repeat("x", maxHeaderBytes) + "\r\nContent-Length: 4\r\n\r\nbody", 2, io.ErrUnexpectedEOF},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, server *pipeServer) {
				server.requireBody(t)
				server.responses <- test.response
				body, err := server.fetchBody(t.Context())
				if require.ErrorIs(t, err, test.expectedError); err == nil {
					require.Equal(t, "body", body)
				}
				server.requireBody(t)
				require.Equal(t, test.expectedDialCount, server.dialCount.Load())
			})
		})
	}
}

func TestFailureOfANewConnectionIsNotRepeated(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *pipeServer) {
		server.responses <- closeMarker
		_, err := server.fetchBody(t.Context())
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}

func TestCancellationEndsAnExchangeButNotADial(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *pipeServer) {
		cause := errors.New("cause")
		requireCancellation := func() {
			ctx, cancel := context.WithTimeoutCause(t.Context(), dialTime/2, cause)
			defer cancel()
			_, err := server.fetchBody(ctx)
			require.ErrorIs(t, err, cause)
		}
		requireCancellation()
		time.Sleep(dialTime)
		for index, response := range []string{"", strings.TrimSuffix(completeResponse, "y")} {
			server.requireBody(t)
			require.EqualValues(t, index+1, server.dialCount.Load())
			server.responses <- response
			requireCancellation()
		}
	})
}

func TestIdleConnectionsAreBoundedAndExpire(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *pipeServer) {
		var bodies []io.ReadCloser
		for range 6 {
			response, err := server.sendGet(t.Context()) //nolint:bodyclose // closed below
			require.NoError(t, err)
			bodies = append(bodies, response.Body)
		}
		requireOpenCount := func(expected int64) {
			synctest.Wait()
			require.Equal(t, expected, server.openCount.Load())
		}
		require.NoError(t, bodies[0].Close())
		requireOpenCount(5)
		for _, body := range bodies[1:] {
			_, _ = io.Copy(io.Discard, body)
			require.NoError(t, body.Close())
		}
		requireOpenCount(3)
		time.Sleep(server.pool.IdleTimeout / 2)
		server.requireBody(t)
		time.Sleep(server.pool.IdleTimeout / 2)
		requireOpenCount(1)
		time.Sleep(server.pool.IdleTimeout / 2)
		requireOpenCount(0)
	})
}
