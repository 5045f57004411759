package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/auth"
)

func TestMetricsNameTenantsOnlyToOperators(t *testing.T) {
	registry := prometheus.NewRegistry()
	promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "all_requests_total"})
	promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "tenant_requests_total", ConstLabels: prometheus.Labels{"tenant": "unannounced"}})
	handler := newMetricsHandler(registry, auth.NewTokens([]string{"write"}, []string{"admin"}))
	fetchMetrics := func(handler http.Handler, token string) string {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(response, request)
		require.Contains(t, response.Body.String(), "all_requests_total")
		return response.Body.String()
	}
	require.NotContains(t, fetchMetrics(handler, ""), "unannounced")
	require.NotContains(t, fetchMetrics(handler, "write"), "unannounced")
	require.Contains(t, fetchMetrics(handler, "admin"), "unannounced")
	require.Contains(t, fetchMetrics(markAdminListener(handler), ""), "unannounced")
}
