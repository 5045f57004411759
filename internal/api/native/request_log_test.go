package native

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/gateway"
)

func TestEveryResponseHasARequestID(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	for _, path := range []string{f.uploadObject(10).path, objectsPath + "/unknown", "/healthz", "/other"} {
		require.Equal(t, "trace-17", f.sendRequest(http.MethodGet, path, nil, auth.RequestIDHeader, "trace-17").header.Get(auth.RequestIDHeader))
		require.Len(t, f.sendRequest(http.MethodGet, path, nil, auth.RequestIDHeader, strings.Repeat("x", 129)).header.Get(auth.RequestIDHeader), 16)
	}
}

func TestLogsNameNeedlesAndPeersButNoID(t *testing.T) {
	f := newFixture(t, fixtureOptions{holders: []int{1}, configure: func(config *gateway.Config) { config.AccessLog = true }})
	stored := f.uploadObject(10)
	f.stores[1].delay.Store(int64(frontend.SlowRequestLatency))
	f.remoteStore.isCold.Store(true)
	f.remoteStore.delay.Store(int64(frontend.SlowRequestLatency))
	f.requireContent(stored)
	logs := f.logs.String()
	require.Regexp(t, "operation=upload status=201 .*"+stored.id.Needle.String(), logs)
	require.Regexp(t, "request was slow.*holder "+f.stores[1].node.Name, logs)
	require.NotContains(t, logs, stored.id.String()[40:])
}
