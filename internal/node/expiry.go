package node

import (
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// expiryWarningTime is how long before a certificate's expiry the status names it. Automatic renewals come earlier.
const expiryWarningTime = 14 * 24 * time.Hour

// reportCertificates tells the directory of certificates that have expired, or soon will. The connection that carries
// heartbeats outlasts its certificate, so without this the node would look healthy while all new connections fail.
func (n *node) reportCertificates(request *protocol.HeartbeatRequest) {
	reportExpiry(request, "security.certificate_file", n.secrets.credentials.GetExpiry(), time.Now())
	if n.gateway != nil && n.config.Gateway.UsesTLS() {
		reportExpiry(request, "gateway.tls_certificate_file", n.gateway.GetCertificateExpiry(), time.Now())
	}
}

func reportExpiry(request *protocol.HeartbeatRequest, subject string, expiry, now time.Time) {
	switch date := expiry.UTC().Format(time.RFC3339); {
	case now.After(expiry):
		request.Problem = subject + " expired at " + date
	case expiry.Sub(now) < expiryWarningTime:
		request.Warnings = append(request.Warnings, protocol.Warning{Text: subject + " expires at " + date})
	}
}
