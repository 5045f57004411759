package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
	"github.com/mipic/haystore/test/harness"
)

func TestBalancersAnswerAHalfClosedUpload(t *testing.T) {
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		for program := range harness.BalancerFiles {
			t.Run(program, func(t *testing.T) {
				f := startFakeSites(t, network, program, func(_ *fakeSites, response http.ResponseWriter, request *http.Request) {
					_, _ = io.Copy(io.Discard, request.Body)
					select { // the balancer has to see the client's FIN before the response
					case <-request.Context().Done():
					case <-time.After(10 * time.Second):
					}
					response.WriteHeader(http.StatusCreated)
				})
				statusLine := sendHalfClosedRequest(t, f.url, "POST /v1/objects HTTP/1.1\r\nHost: gateway\r\nContent-Length: 5\r\n\r\nphoto")
				require.Regexp(t, `^$| (400|502|503|201) `, statusLine)
				knownbug.ExpectFailure(t, "balancer-fails-half-closed-upload", func(t require.TestingT) { require.Contains(t, statusLine, " 201 ") })
			})
		}
	})
}

func TestBalancersAnswerAHalfClosedRead(t *testing.T) {
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		for program := range harness.BalancerFiles {
			t.Run(program, func(t *testing.T) {
				f := startFakeSites(t, network, program, func(*fakeSites, http.ResponseWriter, *http.Request) { time.Sleep(50 * time.Millisecond) })
				for _, path := range []string{imagePath, "/bucket/key"} {
					require.Contains(t, sendHalfClosedRequest(t, f.url, "GET "+path+" HTTP/1.1\r\nHost: gateway\r\n\r\n"), " 200 ")
				}
			})
		}
	})
}

// sendHalfClosedRequest returns "" if the connection ends without a response.
func sendHalfClosedRequest(t *testing.T, url, request string) (statusLine string) {
	conn, err := harness.DialURL(url)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprint(conn, request)
	require.NoError(t, conn.CloseWrite())
	statusLine, err = bufio.NewReader(conn).ReadString('\n')
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	return statusLine
}
