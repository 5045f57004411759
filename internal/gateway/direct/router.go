// Package direct chooses the gateway that should serve a read: a holder, unless the object is so popular that its
// holders alone could not. See journal/decisions/gateway/direct-reads.md.
package direct

import (
	"math/rand/v2"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/sys/clock"
)

// Routes is the part of routes.Map that a Router uses.
type Routes interface {
	LocateNeedle(cluster.NeedleKey) routes.Location
	CountNodes() int
}

// Router answers from memory, and is safe for concurrent use. Its answers are hints: any gateway can serve any read.
type Router struct {
	NodeName string
	Routes   Routes
	GetTime  func() clock.Instant

	servedReads, lookups rateTable
}

// FindHolders returns the location of an object with only the holders that should serve it. A large object has none,
// because its parts are in several volumes. A node that is asked has answered, so it does not suspect itself.
func (r *Router) FindHolders(id objectid.ID) (location routes.Location, isLocal bool) {
	if id.IsManifest {
		return location, false
	}
	location = r.Routes.LocateNeedle(id.Needle)
	location.Holders = slices.DeleteFunc(location.Holders, func(holder *metadata.NodeRecord) bool {
		return holder.Node.URL == "" || holder.Health == cluster.Down || holder.Health == cluster.Suspect && holder.Node.Name != r.NodeName
	})
	return location, slices.ContainsFunc(location.Holders, func(holder *metadata.NodeRecord) bool { return holder.Node.Name == r.NodeName })
}

// AdmitRead counts a read of byteCount bytes that was sent here because this node holds the needle. It returns false
// if other gateways should serve it. They cache a needle that is read so often.
func (r *Router) AdmitRead(needle cluster.NeedleKey, byteCount int64) bool {
	return r.servedReads.takeBytes(needle, max(byteCount, minChargedBytes), r.GetTime()) || r.Routes.CountNodes() <= cluster.ReplicasPerSite
}

// ChooseGateway returns the name of the node to which a load balancer should send a read. Balancers spread their
// lookups evenly, so each stands for one at every gateway, and all together stay within the holders' rate.
func (r *Router) ChooseGateway(id objectid.ID) string {
	location, _ := r.FindHolders(id)
	holderCount := len(location.Holders)
	siteBytes := max(id.Size, minChargedBytes) * int64(r.Routes.CountNodes())
	if holderCount == 0 || !r.lookups.takeBytes(id.Needle, siteBytes/int64(holderCount), r.GetTime()) {
		return r.NodeName
	}
	return location.Holders[rand.IntN(holderCount)].Node.Name
}
