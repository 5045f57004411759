package interfaces

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func checkS3DocumentMemory(t *testing.T, f *s3Fixture) {
	document := "<Delete><Quiet>true</Quiet><Object><Key>key</Key></Object></Delete>" + strings.Repeat(" ", 5<<20)
	var stalled []net.Conn
	harness.WaitUntil(t, "stalled bodies fill the pool", func() error {
		for range 8 {
			request := f.signRequest(f.newRequest("POST", "?delete", document), time.Now())
			header, err := httputil.DumpRequestOut(request, false)
			require.NoError(t, err)
			conn, err := net.Dial("tcp", request.URL.Host)
			require.NoError(t, err)
			stalled = append(stalled, conn)
			_, err = conn.Write(append(header, '<'))
			require.NoError(t, err)
		}
		last := stalled[len(stalled)-1]
		require.NoError(t, last.SetReadDeadline(time.Now().Add(time.Second)))
		response, err := http.ReadResponse(bufio.NewReader(last), nil)
		if err == nil {
			defer response.Body.Close()
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		}
		return err
	})
	f.sendSigned("PUT", "/key", "text").requireResult(200, "")
	for _, conn := range stalled {
		require.NoError(t, conn.Close())
	}
	for range 8 { // more than the pool holds
		require.Contains(t, f.sendSigned("POST", "?delete", document).body, "<DeleteResult")
	}
}
