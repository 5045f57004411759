package node

import (
	"encoding/json"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorsWithoutAGatewayHaveARequestIDAndDenyNoObject(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = new(process).serveHTTP(t.Context(), listener, http.HandlerFunc(serveUnknownPath)) }()
	for path, expected := range map[string]int{"/v2/objects": 404, "/v1/objects/x": 503, "/v1/uploads/x": 503, "/v1/deletes": 503} {
		response, err := http.Get("http://" + listener.Addr().String() + path)
		require.NoError(t, err)
		var fields map[string]string
		require.NoError(t, json.NewDecoder(response.Body).Decode(&fields))
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, path)
		require.NotEmpty(t, fields["request_id"])
		require.Equal(t, fields["request_id"], response.Header.Get("X-Request-Id"))
	}
}
