package interfaces

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestNginxRefusesAnHTTP10UploadWithoutALength(t *testing.T) {
	findProgram(t, "nginx")
	harness.RunInNetworkNamespace(t, func(network harness.Network) {
		t.Run("nginx", func(t *testing.T) {
			f := startFakeSites(t, network, "nginx", func(*fakeSites, http.ResponseWriter, *http.Request) {})
			for header, expectedStatus := range map[string]int{
				"POST /v1/objects?ttl=60 HTTP/1.0":                              http.StatusBadRequest,
				"PATCH /v1/uploads/x HTTP/1.0":                                  http.StatusBadRequest,
				"POST /v1/uploads/x HTTP/1.0\r\nX-HTTP-Method-Override: PATCH":  http.StatusBadRequest,
				"POST /v1/uploads/x HTTP/1.0\r\nX-HTTP-Method-Override: DELETE": http.StatusOK,
				"POST /v1/objects HTTP/1.0\r\nContent-Length: 0":                http.StatusOK,
				"POST /v1/objects HTTP/1.1":                                     http.StatusOK,
				"POST /v1/uploads?signature=x HTTP/1.0":                         http.StatusBadRequest,
				"POST /v1/uploads HTTP/1.0\r\nTus-Resumable: 1.0.0":             http.StatusOK,
			} {
				conn, err := harness.DialURL(f.url)
				require.NoError(t, err)
				require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
				fmt.Fprintf(conn, "%s\r\nHost: gateway\r\n\r\n", header)
				statusLine, _ := bufio.NewReader(conn).ReadString('\n')
				conn.Close()
				require.Contains(t, statusLine, fmt.Sprintf(" %d ", expectedStatus), header)
			}
		})
	})
}
