package frontend

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// GetCertificateExpiry returns when the certificate that clients see expires. The gateway must use TLS.
func (s *Server) GetCertificateExpiry() time.Time {
	certificate, _ := s.HTTP.TLS.GetCertificate(nil) // the loader never fails
	return certificate.Leaf.NotAfter
}

func (s *Server) registerCertificateGauge() {
	promauto.With(s.Registerer).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "haystore_gateway_certificate_expiry_timestamp_seconds", Help: "When the public HTTPS certificate in use expires; 1e12 without HTTPS."},
		func() float64 {
			if s.HTTP.TLS == nil {
				return 1e12
			}
			return float64(s.GetCertificateExpiry().Unix())
		})
}
