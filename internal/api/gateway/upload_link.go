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
func (g *Gateway) CheckLinkReadiness() error {
	g.sender.RequestDataPathCheck()
	return cmp.Or(g.CheckLink(), g.readiness.CheckIsolation())
}

// IsIsolated reports whether the gateway reaches no other store of its site.
func (g *Gateway) IsIsolated() bool { return g.readiness.CheckIsolation() != nil }

func (l uploadLink) GetOutage() error { return cmp.Or(l.Monitor.GetOutage(), l.sender.CheckDataPath()) }
