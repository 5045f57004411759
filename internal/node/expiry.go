package node

import (
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// reportCertificates tells the directory of certificates that have expired, or soon will. The connection that carries
// heartbeats outlasts its certificate, so without this the node would look healthy while all new connections fail.
func (n *node) reportCertificates(request *protocol.HeartbeatRequest) {
	reportExpiry(request, "security.certificate_file", n.secrets.credentials.GetExpiry(), time.Now())
	if n.gateway != nil && n.config.Gateway.UsesTLS() {
		reportExpiry(request, "gateway.tls_certificate_file", n.gateway.GetCertificateExpiry(), time.Now())
	}
}

func reportExpiry(request *protocol.HeartbeatRequest, subject string, expiry, now time.Time) {
	switch text := protocol.DescribeExpiry(subject, expiry, now); {
	case now.After(expiry):
		request.Problem = text
	case text != "":
		request.Warnings = append(request.Warnings, protocol.Warning{Text: text})
	}
}
