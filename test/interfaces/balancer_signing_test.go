package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestBalancersRepeatASigningRequestWithItsBody(t *testing.T) {
	const bodyDelay = 100 * time.Millisecond
	findProgram(t, "haproxy")
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		for program := range harness.BalancerFiles {
			for name, path := range map[string]string{"read URL": imagePath + "/signed-url", "upload URL": "/v1/upload-urls"} {
				t.Run(program+"/"+name, func(t *testing.T) {
					f := startFakeSites(t, network, program, func(_ *fakeSites, response http.ResponseWriter, _ *http.Request) {
						response.WriteHeader(http.StatusServiceUnavailable)
					})
					conn, err := harness.DialURL(f.url)
					require.NoError(t, err)
					defer conn.Close()
					require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
					fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: gateway\r\nContent-Length: 2\r\n\r\n", path)
					time.Sleep(bodyDelay)
					fmt.Fprint(conn, "{}")
					response, err := http.ReadResponse(bufio.NewReader(conn), nil)
					require.NoError(t, err)
					defer response.Body.Close()
					content, err := io.ReadAll(response.Body)
					require.NoError(t, err)
					require.Equal(t, "other", string(content))
				})
			}
		}
	})
}
