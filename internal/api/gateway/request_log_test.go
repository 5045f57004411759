package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryResponseHasARequestID(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	for _, path := range []string{f.uploadObject(10).path, objectsPath + "/unknown", "/healthz", "/other"} {
		require.Equal(t, "trace-17", f.sendRequest(http.MethodGet, path, nil, requestIDHeader, "trace-17").header.Get(requestIDHeader))
		require.Len(t, f.sendRequest(http.MethodGet, path, nil, requestIDHeader, strings.Repeat("x", 129)).header.Get(requestIDHeader), 16)
	}
}

func TestLogsNameNeedlesAndPeersButNoID(t *testing.T) {
	f := newFixture(t, fixtureOptions{holders: []int{1}, configure: func(config *Config) { config.AccessLog = true }})
	stored := f.uploadObject(10)
	f.stores[1].delay.Store(int64(slowRequestLatency))
	f.remoteStore.isCold.Store(true)
	f.remoteStore.delay.Store(int64(slowRequestLatency))
	f.requireContent(stored)
	logs := f.logs.String()
	require.Regexp(t, "operation=upload status=201 .*"+stored.id.Needle.String(), logs)
	require.Regexp(t, "request was slow.*holder "+f.stores[1].node.Name, logs)
	require.NotContains(t, logs, stored.id.String()[40:])
}
