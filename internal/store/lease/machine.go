package lease

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	renewalInterval = protocol.LeaseDuration / 5
	// maxPageSize bounds the subscriptions, the cancellations and the reported tombstones in one request.
	maxPageSize = 4096
	// minCostlyVolumeCount is the size from which a store repeats a failed step before it gives up its session.
	minCostlyVolumeCount = 1024
	// refetchPageSize is the number of volumes whose saved tombstones one renewal verifies. A member reads that many without queueing.
	refetchPageSize = 16
)

var errInvalidUpdate = errors.New("invalid tombstones")

// machine is the store's side of the lease protocol. It performs no I/O, reads no clock and is not safe for
// concurrent use. Its caller takes a call from beginCall, and reports its outcome before it takes the next.
type machine struct {
	failover          failover
	pageSize          int
	costlyVolumeCount int
	volumes           map[cluster.VolumeID]*Volume
	// released lists volumes whose reference count fell to zero. They may have been acquired again since.
	released []*Volume
	// trackers has one element for each disk.
	trackers []*tracker
	// unreported has the tombstones that a directory was found to lack.
	unreported tombstoneQueue
	// inTransit has those that this site's directory lacks, of volumes without an earlier cursor of it. They may have come
	// from the other site's, also before a restart, and have yet to cross the link.
	inTransit tombstoneQueue
	// unverified lists the volumes whose cursors come from a file, until all their tombstones have been fetched once.
	unverified []*Volume
	// mark is the latest cursor from this site's directory. Heartbeats carry it, so that a rollback shows at once.
	mark metadata.Cursor
	// session is nil after a failure that ended it.
	session *session

	lastSentAt clock.Instant
	// nextCallAt is when the session is renewed, or replaced if it is nil.
	nextCallAt clock.Instant
	// nextProbeAt is when a session that is large or in the other site tries to move to a local member.
	nextProbeAt clock.Instant
}

// session mirrors one member's record of the subscribed volumes. It cannot continue past a failed step, because
// the member may have advanced its cursors past updates that were lost.
//
// A session that is costly to replace is suspended instead of ended. The store then probes members with empty
// sessions. Once one is granted, the directory works again, and the store repeats the step. Only if that fails
// too does it move. An overload or an election therefore ends no session, and adds only probes to the load.
type session struct {
	id     uint64
	member member
	// endpoint is that of member when the session began. The Client sets it.
	endpoint cluster.Endpoint
	nextStep uint64
	// unsent lists the volumes to subscribe, and ungranted those subscribed since the last grant.
	unsent, ungranted []*Volume
	// uncompared lists the granted volumes while no grant has named the directory's incarnation.
	uncompared []*Volume
	// refetchCount is the length of the prefix of machine.unverified that the next grant covers.
	refetchCount int
	// isCatchingUp is set if the last reply was not a grant.
	isCatchingUp bool
	// expiry is separately allocated because volumes refer to it after the session has ended.
	expiry *atomic.Int64
	// cursor and peerCursor are those of the last grant. They hold for the volumes that refer to expiry.
	cursor, peerCursor metadata.Cursor
	// unanswered is the failed step of a suspended session, and successor the granted probe, if any.
	unanswered *call
	successor  *session
}

// call is one RenewLease request.
type call struct {
	session *session
	request protocol.RenewLeaseRequest
	// sentAt is no later than the real time of sending. A repeat keeps it, because the member may answer with
	// the result of the first request's linearizable read.
	sentAt  clock.Instant
	timeout time.Duration
	// isRepeatable is set if a failure suspends the session.
	isRepeatable bool
}

func newMachine(localSite cluster.Site, memberCounts [2]int, random *rand.Rand) *machine {
	return &machine{
		failover:          newFailover(localSite, memberCounts, random),
		pageSize:          maxPageSize,
		costlyVolumeCount: minCostlyVolumeCount,
		volumes:           map[cluster.VolumeID]*Volume{},
		unreported:        tombstoneQueue{},
		inTransit:         tombstoneQueue{},
	}
}

func (m *machine) acquireVolume(id cluster.VolumeID, now clock.Instant) *Volume {
	volume := m.volumes[id]
	if volume == nil {
		volume = &Volume{id: id, acquiredAt: now}
		m.volumes[id] = volume
		if m.session != nil {
			m.session.unsent = append(m.session.unsent, volume)
		}
	}
	volume.referenceCount++
	return volume
}

func (m *machine) releaseVolume(volume *Volume) {
	if volume.referenceCount--; volume.referenceCount == 0 {
		m.released = append(m.released, volume)
	}
}

// signalChange brings the next renewal of the session forward, within the rate limit.
func (m *machine) signalChange(signalled *session) {
	if signalled == m.session && !m.isSuspended() {
		m.nextCallAt = min(m.nextCallAt, m.lastSentAt.Add(protocol.PushInterval))
	}
}

// beginCall returns the call to send now, or nil and the time at which to ask again.
func (m *machine) beginCall(now clock.Instant) (*call, clock.Instant) {
	if m.isSuspended() {
		return m.beginSuspendedCall(now)
	}
	current := m.session
	hasBacklog := current != nil && (current.isCatchingUp || len(current.unsent) > 0)
	switch {
	case !hasBacklog && current != nil && now >= m.nextProbeAt && (current.member.site != m.failover.localSite || len(m.volumes) >= m.costlyVolumeCount):
		// The probe is an empty session, which replaces the current one only if it is granted.
		m.nextProbeAt = now.Add(localProbeInterval)
		if current.member.site == m.failover.localSite {
			m.failover.shuffleMembers()
		}
		return m.newCall(m.newSession(m.failover.localSite), now), 0
	case !hasBacklog && now < m.nextCallAt:
		return nil, m.nextCallAt
	case current == nil:
		m.adoptSession(m.newSession(m.failover.site), now)
	}
	m.lastSentAt = now
	m.nextCallAt = now.Add(m.failover.addJitter(renewalInterval))
	next := m.newCall(m.session, now)
	next.request.Unsubscribe = m.dropReleasedVolumes()
	isCostly := m.session.isCatchingUp || len(m.volumes) >= m.costlyVolumeCount
	if isCostly && next.request.Step == 0 {
		return next, 0 // step 0 cannot be repeated, so it carries no work that a timeout would waste
	}
	if !m.session.isCatchingUp { // otherwise new subscriptions would postpone the grant for the earlier ones
		next.request.Subscribe = m.takeSubscriptions()
	}
	if current != nil && !hasBacklog && current.member.site == m.failover.localSite {
		m.addRefetches(next)
	}
	if isCostly {
		next.timeout, next.isRepeatable = maxCallTimeout, true
	}
	return next, 0
}

// addRefetches subscribes some unverified volumes again, without a cursor. That heals a file whose cursor has skipped tombstones.
func (m *machine) addRefetches(next *call) {
	next.session.refetchCount = min(len(m.unverified), refetchPageSize)
	for _, volume := range m.unverified[:next.session.refetchCount] {
		if m.volumes[volume.id] == volume {
			next.request.Subscribe = append(next.request.Subscribe, protocol.Subscription{Volume: volume.id})
		}
	}
}

func (m *machine) isSuspended() bool { return m.session != nil && m.session.unanswered != nil }

func (m *machine) beginSuspendedCall(now clock.Instant) (*call, clock.Instant) {
	switch {
	case m.session.successor != nil:
		repeat := *m.session.unanswered
		repeat.timeout, repeat.isRepeatable = m.failover.getCallTimeout(), false
		return &repeat, 0
	case now < m.nextCallAt:
		return nil, m.nextCallAt
	}
	return m.newCall(m.newSession(m.failover.site), now), 0
}

func (m *machine) newSession(site cluster.Site) *session {
	return &session{id: m.failover.random.Uint64(), member: m.failover.pickMember(site), expiry: new(atomic.Int64)}
}

// adoptSession queues every volume for subscription. Each keeps its previous lease until it gets a new one.
func (m *machine) adoptSession(adopted *session, now clock.Instant) {
	m.session, m.nextProbeAt = adopted, now.Add(localProbeInterval)
	if adopted.member.site == m.failover.localSite {
		m.nextProbeAt = now.Add(m.failover.drawMoveDelay())
	}
	for _, id := range slices.Sorted(maps.Keys(m.volumes)) {
		adopted.unsent = append(adopted.unsent, m.volumes[id])
	}
}

func (m *machine) newCall(target *session, now clock.Instant) *call {
	request := protocol.RenewLeaseRequest{Session: target.id, Step: target.nextStep}
	target.nextStep++
	return &call{session: target, request: request, sentAt: now, timeout: m.failover.getCallTimeout()}
}

// dropReleasedVolumes forgets one page of unreferenced volumes, and returns the subscriptions to cancel.
func (m *machine) dropReleasedVolumes() (cancelled []cluster.VolumeID) {
	for _, volume := range takePage(&m.released, m.pageSize) {
		if volume.referenceCount > 0 || m.volumes[volume.id] != volume {
			continue
		}
		delete(m.volumes, volume.id)
		// A paused reader may still hold the volume. Later grants no longer attest its tombstones.
		volume.expiry.Store(nil)
		if volume.subscribedIn == m.session {
			cancelled = append(cancelled, volume.id)
		}
	}
	return cancelled
}

func (m *machine) takeSubscriptions() (subscriptions []protocol.Subscription) {
	current := m.session
	for _, volume := range takePage(&current.unsent, m.pageSize) {
		if m.volumes[volume.id] != volume {
			continue
		}
		if previous := volume.subscribedIn; previous != nil && volume.expiry.Load() == previous.expiry && previous.cursor.Version > 0 {
			volume.cursors[previous.member.site] = previous.cursor
			// A cursor for a new incarnation of this site would skip the comparison in advanceCursor.
			peer := previous.member.site.GetPeer()
			if previous.peerCursor.Version > 0 && (peer != m.failover.localSite || volume.cursors[peer].Incarnation == previous.peerCursor.Incarnation) {
				volume.cursors[peer] = previous.peerCursor
			}
		}
		volume.subscribedIn = current
		current.ungranted = append(current.ungranted, volume)
		subscriptions = append(subscriptions, protocol.Subscription{Volume: volume.id, Cursor: volume.cursors[current.member.site]})
	}
	return subscriptions
}

func takePage(queue *[]*Volume, pageSize int) []*Volume {
	if len(*queue) <= pageSize {
		page := *queue
		*queue = nil
		return page
	}
	page := (*queue)[:pageSize]
	*queue = (*queue)[pageSize:]
	return page
}

// completeCall applies a reply. If it returns an error, the caller reports that with failCall.
func (m *machine) completeCall(completed *call, response protocol.RenewLeaseResponse) error {
	current := completed.session
	switch {
	case current == m.session:
		current.unanswered, current.successor = nil, nil
	case !response.Granted:
		return nil
	case m.isSuspended():
		m.session.successor = current
		return nil
	default:
		m.adoptSession(current, completed.sentAt)
	}
	for _, update := range response.Updates {
		volume := m.volumes[update.Volume]
		if volume == nil || volume.subscribedIn != current {
			continue // the update continues an earlier subscription, so its cursor may skip tombstones
		}
		tombstones, err := metadata.DecodeBitmap(update.Bitmap)
		if err != nil {
			return fmt.Errorf("%w of volume %s: %w", errInvalidUpdate, update.Volume, err)
		}
		m.advanceCursor(volume, current.member.site, update.Cursor, tombstones)
		m.addTombstones(volume, tombstones)
	}
	current.isCatchingUp = !response.Granted
	if !response.Granted {
		return nil
	}
	m.unverified, current.refetchCount = m.unverified[current.refetchCount:], 0
	current.cursor, current.peerCursor = response.Cursor, response.PeerCursor
	current.expiry.Store(int64(completed.sentAt.Add(protocol.LeaseDuration)))
	for _, volume := range current.ungranted {
		if m.volumes[volume.id] == volume {
			volume.expiry.Store(current.expiry)
		}
	}
	current.uncompared, current.ungranted = append(current.uncompared, current.ungranted...), nil
	if current.cursor.Version > 0 {
		if current.member.site == m.failover.localSite {
			m.mark = current.cursor
		}
		for _, volume := range current.uncompared {
			m.advanceCursor(volume, current.member.site, current.cursor, roaring.New())
		}
		current.uncompared = nil
	}
	m.failover.recordGrant(current.member.site)
	return nil
}

func (m *machine) addTombstones(volume *Volume, tombstones *roaring.Bitmap) {
	volume.tombstones.addBitmap(tombstones)
	for _, disk := range m.trackers {
		if tracked := disk.volumes[volume.id]; tracked != nil {
			tracked.addUnsaved(tombstones)
		}
	}
}

// failCall suspends or ends the call's session.
func (m *machine) failCall(failed *call, err error, now clock.Instant) {
	current := failed.session
	switch {
	case current != m.session && !m.isSuspended():
		return // a probe of the local site
	case current != m.session: // a probe for a successor
	case failed.isRepeatable && errcode.GetCode(err) != errcode.Conflict && !errors.Is(err, errInvalidUpdate):
		current.unanswered = failed
	default:
		successor := current.successor
		current.unsent, current.ungranted, current.uncompared, current.unanswered, current.successor = nil, nil, nil, nil, nil
		if m.session = nil; successor != nil {
			m.adoptSession(successor, now)
			return
		}
	}
	m.nextCallAt = now.Add(m.failover.recordFailure(failed.sentAt, now))
}

// isSettled reports whether the session has been granted for every volume.
func (m *machine) isSettled() bool {
	return m.session != nil && !m.isSuspended() && m.session.expiry.Load() != 0 && len(m.session.unsent)+len(m.session.ungranted) == 0
}
