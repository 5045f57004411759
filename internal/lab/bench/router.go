package bench

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/api/locations"
)

const locationLifetime = 10 * time.Second

// router chooses the server for each request.
type router struct {
	config   Config
	sites    []*site
	gateways []*Server // of all sites
	servers  sync.Map  // URL to *Server, including servers that only a Target knows
	dialer   Dialer
	// isRoutedByID is Aging.IsRoutedByID.
	isRoutedByID bool
}

// Dialer is implemented by a Target that opens its own connections.
type Dialer interface {
	Dial(address string) (net.Conn, error)
}

type site struct {
	gateways  []*Server
	locations *locations.Cache
}

func (s *site) hasGateway() bool {
	return slices.ContainsFunc(s.gateways, func(gateway *Server) bool { return !gateway.isAvoided.Load() })
}

func newRouter(config Config, target Target) (*router, error) {
	r := &router{config: config}
	r.dialer, _ = target.(Dialer)
	for _, urls := range target.GetSites() {
		var gateways []*Server
		for _, url := range urls {
			server, err := r.GetServer(url)
			if err != nil {
				return nil, err
			}
			if clients, usesClients := target.(*GoClientTarget); usesClients {
				server.goClient = clients.findClient(url)
			}
			server.s3Target, _ = target.(*S3Target)
			if !server.isAvoided.Load() {
				gateways = append(gateways, server)
			}
		}
		if len(gateways) == 0 {
			continue
		}
		r.sites = append(r.sites, &site{gateways, r.newLocationCache(target, gateways)})
		r.gateways = append(r.gateways, gateways...)
	}
	if len(r.gateways) == 0 {
		return nil, errNoServer
	}
	return r, nil
}

func (r *router) newLocationCache(target Target, gateways []*Server) *locations.Cache {
	return locations.NewCache(locationLifetime, func(path string) (locations.Response, error) {
		gateway, err := pickServer(gateways, nil)
		if err != nil {
			return locations.Response{}, err
		}
		return target.Locate(r, gateway, path)
	})
}

func (r *router) GetServer(url string) (*Server, error) {
	server, exists := r.servers.Load(url)
	if !exists {
		created, err := newServer(url, r.config.Timeout)
		if err != nil {
			return nil, err
		}
		created.dialer = r.dialer
		created.isAvoided.Store(slices.Contains(r.config.ExcludedURLs, url))
		server, _ = r.servers.LoadOrStore(url, created)
	}
	return server.(*Server), nil
}

func (r *router) PickGateway() (*Server, error) { return pickServer(r.gateways, nil) }

func (r *router) PickHolder(object Reference) (*Server, error) {
	site := r.sites[rand.IntN(len(r.sites))]
	site.locations.Load(object.Key, object.Path)
	server, _, err := r.pickInSite(site, object, RouteDirect)
	return server, err
}

// pickServer returns a uniformly random server that is neither avoided nor in skippedURLs.
func pickServer(servers []*Server, skippedURLs []string) (*Server, error) {
	isEligible := func(server *Server) bool {
		return !server.isAvoided.Load() && !slices.Contains(skippedURLs, server.URL)
	}
	for range 16 {
		if server := servers[rand.IntN(len(servers))]; isEligible(server) {
			return server, nil
		}
	}
	if index := slices.IndexFunc(servers, isEligible); index >= 0 {
		return servers[index], nil
	}
	return nil, errNoServer
}

// pickForRead returns the server for a read, in requiredSite or else in the first site that has one.
// isRouted is false if the configured route was not followed, because no usable location was cached.
func (r *router) pickForRead(object Reference, requiredSite *site) (server *Server, isRouted bool, err error) {
	if requiredSite != nil {
		return r.pickInSite(requiredSite, object, r.config.Route)
	}
	first := r.pickFirstSite(object)
	for offset := range r.sites {
		if server, isRouted, err = r.pickInSite(r.sites[(first+offset)%len(r.sites)], object, r.config.Route); err == nil {
			break
		}
	}
	return server, isRouted, err
}

// pickFirstSite returns an index into sites.
func (r *router) pickFirstSite(object Reference) int {
	if r.isRoutedByID {
		return int(object.Key.Volume.GetReadSite()) % len(r.sites)
	}
	return rand.IntN(len(r.sites))
}

func (r *router) pickInSite(site *site, object Reference, route Route) (server *Server, isRouted bool, err error) {
	if route == RouteAny {
		server, err = pickServer(site.gateways, nil)
		return server, true, err
	}
	holders := site.locations.Get(object.Key, object.Path)
	if route == RouteNonHolder {
		server, err = pickServer(site.gateways, holders)
		return server, len(holders) > 0, err
	}
	first := rand.IntN(max(len(holders), 1))
	for offset := range holders {
		if server, err := r.GetServer(holders[(first+offset)%len(holders)]); err == nil && !server.isAvoided.Load() {
			return server, true, nil
		}
	}
	server, err = pickServer(site.gateways, nil)
	return server, false, err
}

func (r *router) loadLocations(object Reference) {
	if r.config.Route != RouteAny {
		for _, site := range r.sites {
			site.locations.Load(object.Key, object.Path)
		}
	}
}

// checkHealth avoids gateway while its last health check has failed, as a load balancer does, until ctx ends.
func (r *router) checkHealth(ctx context.Context, gateway *Server, path string) {
	prober := &Server{host: gateway.host, address: gateway.address, isTLS: gateway.isTLS, timeout: r.config.HealthInterval}
	defer prober.closeConnections()
	ticker := time.NewTicker(r.config.HealthInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			gateway.isAvoided.Store(prober.Call(Request{Method: http.MethodGet, Path: path}, nil) != nil)
		}
	}
}

func (r *router) closeConnections() {
	for _, server := range r.servers.Range {
		server.(*Server).closeConnections()
	}
}
