package lease

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// A read waits up to maxFirstLeaseWait for a volume that was acquired within firstLeaseWindow. Older volumes
	// without a lease fail at once, so that a directory outage does not make every read slow. The wait outlasts an
	// election, and the gateway tries other holders meanwhile.
	maxFirstLeaseWait = 2 * time.Second
	firstLeaseWindow  = 5 * time.Second
)

// Options are the dependencies of a Client.
type Options struct {
	Clock clock.Clock
	Site  cluster.Site
	// Directory is in Site. PeerDirectory may be nil.
	Directory, PeerDirectory *rpc.DirectoryClient
	Logger                   *slog.Logger
	Registerer               prometheus.Registerer
	// Simulation is nil except in "haystore-lab scale".
	Simulation Simulation
}

// Simulation observes a client that keeps no tombstones, so that one process can run hundreds of large ones.
type Simulation interface {
	ObserveRenewal(site cluster.Site, sentAt time.Time, err error)
	ObserveUpdates(updates []protocol.TombstoneUpdate)
}

// Client keeps leases on the volumes that its users have acquired. It is safe for concurrent use.
type Client struct {
	clock       clock.Clock
	site        cluster.Site
	directories [2]*rpc.DirectoryClient
	logger      *slog.Logger
	simulation  Simulation
	renewals    *prometheus.CounterVec
	// wakeup is for the renewals, reportWakeup for machine.unreported, and inTransitWakeup for machine.inTransit.
	wakeup, reportWakeup, inTransitWakeup wakeup.Signal

	mutex   sync.Mutex
	machine *machine
	// granted is closed and replaced after each grant.
	granted chan struct{}
	// expiry is that of the last grant.
	expiry clock.Instant
}

// NewClient returns a client, which gets no lease before Run.
func NewClient(options Options) *Client {
	c := &Client{site: options.Site, logger: options.Logger, granted: make(chan struct{})}
	c.wakeup, c.reportWakeup, c.inTransitWakeup = wakeup.NewSignal(), wakeup.NewSignal(), wakeup.NewSignal()
	c.clock, c.simulation = options.Clock, options.Simulation
	c.directories[options.Site], c.directories[options.Site.GetPeer()] = options.Directory, options.PeerDirectory
	random := rand.New(rand.NewPCG(cluster.NewRandomID[uint64](), cluster.NewRandomID[uint64]()))
	c.machine = newMachine(options.Site, [2]int{}, random)

	factory := promauto.With(options.Registerer)
	c.renewals = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "haystore_store_lease_renewals_total", Help: "RenewLease calls by directory site and result.",
	}, []string{"directory_site", "result"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "haystore_store_lease_remaining_seconds", Help: "Time left on the last granted lease.",
	}, func() float64 { return c.GetRemainingTime().Seconds() })
	return c
}

// AcquireVolume subscribes to a volume until every acquisition has been passed to ReleaseVolume.
func (c *Client) AcquireVolume(id cluster.VolumeID) *Volume {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.wakeup.Notify()
	return c.machine.acquireVolume(id, c.clock.Now())
}

// ReleaseVolume ends one acquisition. The volume stays safe to use, but may lose its lease.
func (c *Client) ReleaseVolume(volume *Volume) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.machine.releaseVolume(volume)
}

// IsSettled reports whether the current session has been granted for every acquired volume.
func (c *Client) IsSettled() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine.isSettled()
}

// GetMark returns the latest cursor that the store has from its site's directory.
func (c *Client) GetMark() metadata.Cursor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machine.mark
}

// GetRemainingTime returns the time left on the last granted lease.
func (c *Client) GetRemainingTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(c.expiry.Sub(c.clock.Now()), 0)
}

// AwaitNeedle is volume.CheckNeedle at the current time, after a brief wait for a new volume's first lease.
func (c *Client) AwaitNeedle(ctx context.Context, volume *Volume, sequence cluster.Sequence) error {
	now := c.clock.Now()
	if volume.expiry.Load() == nil && now.Sub(volume.acquiredAt) < firstLeaseWindow && !volume.IsDeleted(sequence) {
		c.awaitFirstLease(ctx, volume)
		now = c.clock.Now()
	}
	return volume.CheckNeedle(sequence, now)
}

func (c *Client) awaitFirstLease(ctx context.Context, volume *Volume) {
	ctx, cancel := context.WithTimeout(ctx, maxFirstLeaseWait)
	defer cancel()
	for ctx.Err() == nil {
		c.mutex.Lock()
		granted := c.granted
		c.mutex.Unlock()
		if volume.expiry.Load() != nil {
			return
		}
		select {
		case <-granted:
		case <-ctx.Done():
		}
	}
}

// Run renews the leases until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var reporters sync.WaitGroup
	defer reporters.Wait()
	reporters.Go(func() { c.drainQueue(ctx, c.machine.unreported, c.reportWakeup, c.reportTombstones) })
	reporters.Go(func() { c.drainQueue(ctx, c.machine.inTransit, c.inTransitWakeup, c.verifyInTransit) })
	watcher := watcher{client: c, renewed: wakeup.NewSignal()}
	defer watcher.stopWatching()
	for ctx.Err() == nil {
		now := c.clock.Now()
		c.mutex.Lock()
		next, wakeAt := c.beginCall(now)
		current := c.machine.session
		c.mutex.Unlock()
		if next != nil {
			c.performCall(ctx, next)
			watcher.renewed.Notify()
			continue
		}
		watcher.watchSession(ctx, current)
		c.wakeup.Wait(ctx, wakeAt.Sub(now))
	}
}

func (c *Client) performCall(ctx context.Context, next *call) {
	site := next.session.member.site
	callCtx, cancel := context.WithTimeout(ctx, next.timeout)
	sentAt := time.Now()
	response, err := rpc.Call(callCtx, c.directories[site].Client, next.session.endpoint, protocol.RenewLease, next.request)
	cancel()
	if c.simulation != nil {
		c.simulation.ObserveRenewal(site, sentAt, err)
	}
	c.filterUpdates(response.Updates)

	c.mutex.Lock()
	previousSite := c.machine.failover.site
	if err == nil {
		err = c.machine.completeCall(next, response)
	}
	result := "pending"
	switch {
	case err != nil:
		result = "failed"
		c.machine.failCall(next, err, c.clock.Now())
	case response.Granted:
		result = "granted"
		close(c.granted)
		c.granted = make(chan struct{})
		c.expiry = max(c.expiry, clock.Instant(next.session.expiry.Load()))
	}
	nextSite := c.machine.failover.site
	for _, disk := range c.machine.trackers {
		disk.changed.Notify()
	}
	if len(c.machine.unreported) > 0 {
		c.reportWakeup.Notify()
	}
	if len(c.machine.inTransit) > 0 {
		c.inTransitWakeup.Notify()
	}
	c.mutex.Unlock()

	c.renewals.WithLabelValues(site.String(), result).Inc()
	switch {
	case nextSite != previousSite && err == nil:
		c.logger.Info("lease renewal returned to this site's directory")
	case nextSite != previousSite:
		c.logger.Warn("lease renewal fails over", "directory_site", nextSite, "error", err)
	case err != nil:
		c.logger.Debug("lease renewal failed", "error", err)
	}
}

// filterUpdates removes the bitmaps in a simulation.
func (c *Client) filterUpdates(updates []protocol.TombstoneUpdate) {
	if c.simulation == nil {
		return
	}
	c.simulation.ObserveUpdates(updates)
	for index := range updates {
		updates[index].Bitmap = nil
	}
}

// beginCall is that of the machine, for the members that are known now. The caller holds the mutex.
func (c *Client) beginCall(now clock.Instant) (*call, clock.Instant) {
	var members [2][]cluster.Endpoint
	for site, directory := range c.directories {
		if directory != nil {
			members[site] = directory.ListMembers()
		}
	}
	c.machine.failover.setMemberCounts([2]int{len(members[0]), len(members[1])})
	next, wakeAt := c.machine.beginCall(now)
	if next != nil && next.request.Step == 0 {
		next.session.endpoint = members[next.session.member.site][next.session.member.index]
	}
	return next, wakeAt
}
