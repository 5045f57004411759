package node

import (
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/mipic/haystore/internal/api/auth"
)

// adminListenerKey names a context value that is set for the requests of admin_listen.
type adminListenerKey struct{}

// newMetricsHandler serves the series that name a tenant only with an admin token, or on admin_listen.
func newMetricsHandler(registry prometheus.Gatherer, tokens *auth.Tokens) http.Handler {
	options := promhttp.HandlerOpts{DisableCompression: true}
	complete := promhttp.HandlerFor(registry, options)
	public := promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := registry.Gather()
		return slices.DeleteFunc(families, hasTenantLabel), err
	}), options)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(adminListenerKey{}) != nil || tokens.GetGrant([]byte(r.Header.Get("Authorization"))).Permits(auth.ScopeAdmin) {
			complete.ServeHTTP(w, r)
		} else {
			public.ServeHTTP(w, r)
		}
	})
}

// hasTenantLabel takes a gathered family, which has at least one series.
func hasTenantLabel(family *dto.MetricFamily) bool {
	return slices.ContainsFunc(family.GetMetric()[0].GetLabel(), func(label *dto.LabelPair) bool { return label.GetName() == "tenant" })
}

// markAdminListener wraps the handler of admin_listen.
func markAdminListener(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), adminListenerKey{}, true)))
	})
}
