package gateway

import (
	"cmp"

	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// uploadLink is the writer.LinkMonitor for which a link that carries no object data has an outage too.
type uploadLink struct {
	*remotesite.Monitor
	sender *sitelink.Sender
}

func (l uploadLink) CheckLink() error { return cmp.Or(l.Monitor.CheckLink(), l.sender.CheckDataPath()) }

// CheckLinkReadiness is CheckLink for a report on the gateway, which also has to find a wrong MTU without uploads,
// and a lost connection to its own site.
func (s *Service) CheckLinkReadiness() error {
	s.sender.RequestDataPathCheck()
	return cmp.Or(s.CheckLink(), s.readiness.CheckIsolation())
}

// IsIsolated reports whether the gateway reaches no other store of its site.
func (s *Service) IsIsolated() bool { return s.readiness.CheckIsolation() != nil }

func (l uploadLink) GetOutage() error { return cmp.Or(l.Monitor.GetOutage(), l.sender.CheckDataPath()) }
