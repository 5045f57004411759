package gateway

import "time"

// GetCertificateExpiry returns when the certificate that clients see expires. The gateway must use TLS.
func (g *Gateway) GetCertificateExpiry() time.Time {
	certificate, _ := g.server.TLS.GetCertificate(nil) // the loader never fails
	return certificate.Leaf.NotAfter
}
