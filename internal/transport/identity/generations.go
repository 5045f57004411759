package identity

import (
	"context"
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
)

// ErrStandby keeps a standby away from the other site, which would take it for a rebuilt one if it ran an older build.
var ErrStandby = errors.New("this site is a standby, and accepts no generation of the other site")

// peerGeneration is the generation of the other site that a process accepts, until lifetime ends.
type peerGeneration struct {
	generation  cluster.SiteGeneration
	isStandby   bool
	lifetime    context.Context
	endLifetime context.CancelFunc
}

func newPeerGeneration(generation cluster.SiteGeneration, isStandby bool) *peerGeneration {
	lifetime, endLifetime := context.WithCancel(context.Background())
	return &peerGeneration{generation, isStandby, lifetime, endLifetime}
}

// IsStandby reports whether the process has a nonzero generation, and RaisePeerGeneration has not been called.
func (c *Credentials) IsStandby() bool { return c.peer.Load().isStandby }

// GetPeerGeneration returns the only generation of the other site that the process may accept.
func (c *Credentials) GetPeerGeneration() cluster.SiteGeneration { return c.peer.Load().generation }

// ExportPeerGeneration returns the argument of RaisePeerGeneration for the site's other processes. It is nil before any substitution.
func (c *Credentials) ExportPeerGeneration() *cluster.SiteGeneration {
	if peer := c.peer.Load(); !peer.isStandby && max(peer.generation, c.Identity.Generation) > 0 {
		return new(peer.generation)
	}
	return nil
}

// WatchPeerGeneration returns a context that the next effective RaisePeerGeneration ends.
func (c *Credentials) WatchPeerGeneration() context.Context { return c.peer.Load().lifetime }

// RaisePeerGeneration accepts generation, unless that is nil or lower than the accepted one. It reports whether that is a change.
func (c *Credentials) RaisePeerGeneration(generation *cluster.SiteGeneration) bool {
	for previous := c.peer.Load(); generation != nil && (previous.isStandby || previous.generation < *generation); previous = c.peer.Load() {
		if c.peer.CompareAndSwap(previous, newPeerGeneration(*generation, false)) {
			previous.endLifetime()
			return true
		}
	}
	return false
}

// CheckGeneration refuses a process of a replaced site or of a standby.
func (c *Credentials) CheckGeneration(other Identity) error {
	expected := c.Identity.Generation
	if other.Site != c.Identity.Site {
		peer := c.peer.Load()
		if expected = peer.generation; peer.isStandby {
			return ErrStandby
		}
	}
	if other.Generation != expected {
		return fmt.Errorf("the peer's certificate is for generation %d of site %s, expected generation %d", other.Generation, other.Site, expected)
	}
	return nil
}
