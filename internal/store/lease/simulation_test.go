// The simulation has one goroutine, so the race detector would only make it 20 times slower.
//go:build !race

package lease

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	simulatedVolumeCount = 6
	simulatedMemberCount = 5
)

var errStaleRead = errors.New("P3 violated")

// modelSite is one directory: a tombstone log, and members that hold sessions in memory.
type modelSite struct {
	incarnation cluster.Incarnation
	log         []cluster.NeedleKey // the version of an entry is its index plus one
	members     [simulatedMemberCount]modelMember
	peer        *modelSite
}

type modelMember struct {
	isDown, isSilent bool
	sessions         map[uint64]*modelSession
}

type modelSession struct {
	nextStep     uint64
	versions     map[cluster.VolumeID]uint64
	lastResponse protocol.RenewLeaseResponse
}

// renewLease returns at most updateLimit tombstones.
func (s *modelSite) renewLease(index int, request protocol.RenewLeaseRequest, updateLimit int) (protocol.RenewLeaseResponse, error) {
	member := &s.members[index]
	if member.isDown || member.isSilent {
		return protocol.RenewLeaseResponse{}, errors.New("member is unreachable")
	}
	if request.Step == 0 && member.sessions[request.Session] == nil {
		member.sessions[request.Session] = &modelSession{versions: map[cluster.VolumeID]uint64{}}
	}
	session := member.sessions[request.Session]
	if session != nil && session.nextStep == request.Step+1 {
		return session.lastResponse, nil
	}
	if session == nil || session.nextStep != request.Step {
		return protocol.RenewLeaseResponse{}, errcode.Errorf(errcode.Conflict, "unknown session or step")
	}
	session.nextStep++
	session.lastResponse = s.executeStep(session, request, updateLimit)
	return session.lastResponse, nil
}

func (s *modelSite) executeStep(session *modelSession, request protocol.RenewLeaseRequest, updateLimit int) protocol.RenewLeaseResponse {
	for _, subscription := range request.Subscribe {
		session.versions[subscription.Volume] = 0
		if subscription.Cursor.Incarnation == s.incarnation {
			session.versions[subscription.Volume] = subscription.Cursor.Version
		}
	}
	for _, volume := range request.Unsubscribe {
		delete(session.versions, volume)
	}
	var response protocol.RenewLeaseResponse
	for index, key := range s.log {
		version := uint64(index + 1)
		if applied, isSubscribed := session.versions[key.Volume]; !isSubscribed || applied >= version {
			continue
		}
		if len(response.Updates) == updateLimit {
			return response
		}
		session.versions[key.Volume] = version
		response.Updates = append(response.Updates, protocol.TombstoneUpdate{
			Volume: key.Volume, Cursor: metadata.Cursor{Incarnation: s.incarnation, Version: version}, Bitmap: encodeBitmap(uint32(key.Sequence)),
		})
	}
	response.Granted, response.Cursor = true, metadata.Cursor{Incarnation: s.incarnation, Version: uint64(len(s.log))}
	response.PeerCursor.Incarnation = s.peer.incarnation
	for _, key := range s.peer.log {
		if !slices.Contains(s.log, key) {
			break
		}
		response.PeerCursor.Version++
	}
	return response
}

// seededBug alters a reply, or the machine's record of it, just before the machine applies it.
type seededBug func(s *simulation, completed *call, response *protocol.RenewLeaseResponse)

type acknowledgedDelete struct {
	key cluster.NeedleKey
	at  clock.Instant
}

// simulation runs the real machine against model directories on a simulated clock.
type simulation struct {
	random  *rand.Rand
	now     clock.Instant
	machine *machine
	sites   [2]modelSite
	bug     seededBug
	// hasFaults enables message loss, pauses and background events.
	hasFaults bool
	// callBeganAt is when the latest call was sent, even if it was a repeat.
	callBeganAt clock.Instant
	// repeatCount counts the repeated steps that were answered.
	repeatCount int

	acquired []*Volume
	// handles also has the released volumes, which a paused reader may still use.
	handles      []*Volume
	nextSequence cluster.Sequence
	unforwarded  []cluster.NeedleKey
	// acknowledged is in order of time.
	acknowledged [simulatedVolumeCount][]acknowledgedDelete
	violation    error
}

func newSimulation(seed uint64, bug seededBug) *simulation {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{
		random: random, now: 1, bug: bug,
		machine: newMachine(cluster.SiteA, [2]int{simulatedMemberCount, simulatedMemberCount}, random),
	}
	s.machine.pageSize = 1 + random.IntN(4)
	s.machine.costlyVolumeCount = random.IntN(2 * simulatedVolumeCount)
	for site := range s.sites {
		s.rebuildSite(&s.sites[site])
		s.sites[site].peer = &s.sites[1-site]
	}
	for id := range simulatedVolumeCount {
		s.acquireVolume(cluster.VolumeID(id))
	}
	return s
}

// rebuildSite gives the site a new incarnation, whose versions are unrelated to the previous ones.
func (s *simulation) rebuildSite(site *modelSite) {
	site.incarnation = cluster.Incarnation(s.random.Uint32())
	s.random.Shuffle(len(site.log), func(i, j int) { site.log[i], site.log[j] = site.log[j], site.log[i] })
	for index := range site.members {
		site.members[index] = modelMember{sessions: map[uint64]*modelSession{}}
	}
}

func (s *simulation) acquireVolume(id cluster.VolumeID) {
	volume := s.machine.acquireVolume(id, s.now)
	s.acquired = append(s.acquired, volume)
	if !slices.Contains(s.handles, volume) {
		s.handles = append(s.handles, volume)
	}
}

// forwardTombstone commits a tombstone wherever it is missing, which acknowledges the delete.
func (s *simulation) forwardTombstone(index int) {
	key := s.unforwarded[index]
	s.unforwarded = slices.Delete(s.unforwarded, index, index+1)
	for site := range s.sites {
		if !slices.Contains(s.sites[site].log, key) {
			s.sites[site].log = append(s.sites[site].log, key)
		}
	}
	s.acknowledged[key.Volume] = append(s.acknowledged[key.Volume], acknowledgedDelete{key, s.now})
}

func (s *simulation) applyRandomEvent() {
	site := &s.sites[s.random.IntN(2)]
	member := &site.members[s.random.IntN(simulatedMemberCount)]
	volumeID := cluster.VolumeID(s.random.IntN(simulatedVolumeCount))
	switch event := s.random.IntN(100); {
	case event < 20:
		key := cluster.NeedleKey{Volume: volumeID, Sequence: s.nextSequence}
		s.nextSequence++
		site.log, s.unforwarded = append(site.log, key), append(s.unforwarded, key)
	case event < 45 && len(s.unforwarded) > 0:
		s.forwardTombstone(s.random.IntN(len(s.unforwarded)))
	case event < 55:
		s.machine.signalChange(s.machine.session)
	case event < 62:
		s.acquireVolume(volumeID)
	case event < 70 && len(s.acquired) > 0:
		index := s.random.IntN(len(s.acquired))
		s.machine.releaseVolume(s.acquired[index])
		s.acquired = slices.Delete(s.acquired, index, index+1)
	case event < 78:
		member.isDown, member.isSilent = s.random.IntN(2) == 0, s.random.IntN(2) == 0
	case event < 95:
		*member = modelMember{sessions: map[uint64]*modelSession{}}
	case event < 97:
		for index := range site.members {
			site.members[index].isSilent = true
		}
	default:
		s.rebuildSite(site)
	}
}

// advanceTime lets duration pass, with background events and a check of every needle along the way.
func (s *simulation) advanceTime(duration time.Duration) {
	for end := s.now.Add(duration); s.now < end; {
		s.now = min(end, s.now.Add(time.Duration(s.random.Int64N(int64(4*time.Second)))))
		if s.hasFaults {
			s.applyRandomEvent()
		}
		s.checkSafety()
	}
}

func (s *simulation) checkSafety() {
	for _, volume := range s.handles {
		if volume.IsDeleted(s.nextSequence) {
			s.violation = fmt.Errorf("volume %s has a tombstone for a live needle", volume.id)
		}
		for _, deleted := range s.acknowledged[volume.id] {
			if age := s.now.Sub(deleted.at); age > protocol.LeaseDuration && volume.CheckNeedle(deleted.key.Sequence, s.now) == nil {
				s.violation = fmt.Errorf("%w: %s is served %s after its delete", errStaleRead, deleted.key, age)
			}
		}
	}
}

func (s *simulation) drawFault(percent int) bool { return s.hasFaults && s.random.IntN(100) < percent }

// drawDelay returns a network delay, or rarely a pause of the process that may outlast a lease.
func (s *simulation) drawDelay() time.Duration {
	if s.drawFault(4) {
		return time.Duration(s.random.Int64N(int64(2 * protocol.LeaseDuration)))
	}
	return time.Duration(1 + s.random.Int64N(int64(50*time.Millisecond)))
}

// runStep does what Client.Run does in one iteration.
func (s *simulation) runStep() {
	next, wakeAt := s.machine.beginCall(s.now)
	if next == nil {
		s.advanceTime(min(wakeAt.Sub(s.now), 3*time.Second))
		return
	}
	s.callBeganAt = s.now
	s.advanceTime(s.drawDelay())
	site, index := &s.sites[next.session.member.site], next.session.member.index
	updateLimit := 1 + s.random.IntN(8)
	var response protocol.RenewLeaseResponse
	err := errors.New("request was lost")
	if !s.drawFault(4) {
		response, err = site.renewLease(index, next.request, updateLimit)
	}
	if s.drawFault(3) { // the transport repeats the request and returns the second reply
		response, err = site.renewLease(index, next.request, updateLimit)
	}
	if site.members[index].isSilent || s.drawFault(8) {
		s.advanceTime(next.timeout)
		err = errors.New("timeout")
	} else {
		s.advanceTime(s.drawDelay())
	}
	if err == nil {
		if next.session.unanswered != nil {
			s.repeatCount++
		}
		if s.bug != nil {
			s.bug(s, next, &response)
		}
		err = s.machine.completeCall(next, response)
	}
	if err != nil {
		s.machine.failCall(next, err, s.now)
	}
	s.checkSafety()
}

func (s *simulation) runFor(duration time.Duration, afterStep func()) {
	for end := s.now.Add(duration); s.now < end && s.violation == nil; afterStep() {
		s.runStep()
	}
}

func (s *simulation) runFaults() error {
	s.hasFaults = true
	s.runFor(5*time.Minute, func() {})
	s.hasFaults = false
	return s.violation
}

func (s *simulation) setSiteSilent(site cluster.Site, isSilent bool) {
	for index := range simulatedMemberCount {
		member := &s.sites[site].members[index]
		member.isDown, member.isSilent = false, isSilent
	}
}

func (s *simulation) areAllVolumesLeased() bool {
	return !slices.ContainsFunc(s.acquired, func(volume *Volume) bool { return !volume.isLeased(s.now) })
}

func TestSimulationKeepsP3AndConverges(t *testing.T) {
	repeatCount := 0
	for seed := range uint64(3000) {
		s := newSimulation(seed, nil)
		require.NoError(t, s.runFaults(), "seed %d", seed)
		repeatCount += s.repeatCount

		s.setSiteSilent(cluster.SiteA, false)
		s.setSiteSilent(cluster.SiteB, false)
		s.runFor(time.Minute, func() {})
		require.NoError(t, s.violation, "seed %d", seed)
		require.True(t, s.areAllVolumesLeased(), "seed %d", seed)
		require.Equal(t, cluster.SiteA, s.machine.session.member.site, "seed %d", seed)

		expected := map[cluster.VolumeID]bool{}
		for _, volume := range s.acquired {
			expected[volume.id] = true
		}
		subscribed := s.sites[cluster.SiteA].members[s.machine.session.member.index].sessions[s.machine.session.id].versions
		require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(subscribed)), "seed %d", seed)
	}
	t.Logf("%d repeated steps were answered", repeatCount)
	require.Greater(t, repeatCount, 1000)
}

func TestSimulationDetectsSeededBugs(t *testing.T) {
	bugs := map[string]seededBug{
		"lease counts from the reply": func(s *simulation, completed *call, _ *protocol.RenewLeaseResponse) {
			completed.sentAt = s.now
		},
		"lease counts from the repeat": func(s *simulation, completed *call, _ *protocol.RenewLeaseResponse) {
			completed.sentAt = s.callBeganAt
		},
		"session cursor covers ungranted volumes": func(_ *simulation, completed *call, _ *protocol.RenewLeaseResponse) {
			for _, volume := range slices.Concat(completed.session.ungranted, completed.session.unsent) {
				volume.cursors[completed.session.member.site] = completed.session.cursor
			}
		},
		"peer cursor covers unconfirmed tombstones": func(s *simulation, completed *call, response *protocol.RenewLeaseResponse) {
			peer := s.sites[completed.session.member.site].peer
			response.PeerCursor = metadata.Cursor{Incarnation: peer.incarnation, Version: uint64(len(peer.log))}
		},
		"partial reply counts as a grant": func(_ *simulation, _ *call, response *protocol.RenewLeaseResponse) {
			response.Granted = true
		},
		"grant covers unsent subscriptions": func(_ *simulation, completed *call, _ *protocol.RenewLeaseResponse) {
			completed.session.ungranted = append(completed.session.ungranted, completed.session.unsent...)
		},
		"cursor is reused in another incarnation": func(s *simulation, _ *call, _ *protocol.RenewLeaseResponse) {
			for _, volume := range s.acquired {
				for site := range volume.cursors {
					volume.cursors[site].Incarnation = s.sites[site].incarnation
				}
			}
		},
		"released volume keeps its lease": func(s *simulation, completed *call, _ *protocol.RenewLeaseResponse) {
			for _, volume := range s.handles {
				if volume.subscribedIn == completed.session && s.machine.volumes[volume.id] != volume {
					volume.expiry.Store(completed.session.expiry)
				}
			}
		},
	}
	for name, bug := range bugs {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3000) {
				if err := newSimulation(seed, bug).runFaults(); err != nil {
					require.ErrorIs(t, err, errStaleRead)
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Fatal("no schedule exposed the bug")
		})
	}
}

func TestLeaseNeverLapsesWhileOneSiteHasAQuorum(t *testing.T) {
	for seed := range uint64(500) {
		s := newSimulation(seed, nil)
		s.runFor(time.Duration(1+seed%20)*time.Second, func() {})
		s.setSiteSilent(cluster.SiteA, true)
		for range 2 {
			s.sites[cluster.SiteB].members[s.random.IntN(simulatedMemberCount)].isSilent = true
		}
		s.runFor(5*time.Minute, func() { require.True(t, s.areAllVolumesLeased(), "seed %d", seed) })
		require.Equal(t, cluster.SiteB, s.machine.session.member.site)
	}
}

func TestCostlySessionSurvivesAnOutageOfBothSites(t *testing.T) {
	for seed := range uint64(200) {
		s := newSimulation(seed, nil)
		s.machine.costlyVolumeCount = 1
		s.runFor(time.Second, func() {})
		original := s.machine.session
		for _, isSilent := range []bool{true, false} {
			s.setSiteSilent(cluster.SiteA, isSilent)
			s.setSiteSilent(cluster.SiteB, isSilent)
			s.runFor(time.Duration(20+seed%30)*time.Second, func() {})
		}
		require.Same(t, original, s.machine.session, "seed %d", seed)
		require.True(t, s.areAllVolumesLeased(), "seed %d", seed)
	}
}

func TestLargeStoresSpreadOverTheMembersWithoutLosingALease(t *testing.T) {
	sessionCounts := make([]int, simulatedMemberCount)
	for seed := range uint64(100) {
		s := newSimulation(seed, nil)
		s.machine.costlyVolumeCount = 1
		slices.Sort(s.machine.failover.orders[cluster.SiteA]) // every store begins with member 0
		s.runFor(time.Second, func() {})
		s.runFor(2*meanMoveInterval, func() { require.True(t, s.areAllVolumesLeased(), "seed %d", seed) })
		require.Equal(t, cluster.SiteA, s.machine.session.member.site)
		sessionCounts[s.machine.session.member.index]++
	}
	for _, count := range sessionCounts {
		require.InDelta(t, 100/simulatedMemberCount, count, 10)
	}
}

func TestNewSessionSubscribesWithTheCursorOfTheLastGrant(t *testing.T) {
	s := newSimulation(1, nil)
	s.machine.costlyVolumeCount = simulatedVolumeCount + 1
	site := &s.sites[cluster.SiteA]
	site.log = []cluster.NeedleKey{{Volume: simulatedVolumeCount}}
	s.runFor(time.Second, func() {})
	s.machine.session = nil
	next, _ := s.machine.beginCall(s.now.Add(renewalInterval))
	require.Equal(t, metadata.Cursor{Incarnation: site.incarnation, Version: 1}, next.request.Subscribe[0].Cursor)
}

func TestFirstSessionInTheOtherSiteHasACursor(t *testing.T) {
	s := newSimulation(1, nil)
	for site := range s.sites {
		s.sites[site].log = []cluster.NeedleKey{{}}
	}
	s.nextSequence++
	s.runFor(time.Second, func() {})
	s.setSiteSilent(cluster.SiteA, true)
	s.bug = func(_ *simulation, _ *call, response *protocol.RenewLeaseResponse) {
		require.Empty(t, response.Updates)
	}
	s.runFor(time.Minute, func() {})
	require.Equal(t, cluster.SiteB, s.machine.session.member.site)
}

func TestLeaderElectionDoesNotMoveSessionsToTheOtherSite(t *testing.T) {
	s := newSimulation(1, nil)
	for index := range simulatedMemberCount {
		s.sites[cluster.SiteA].members[index].isDown = true
	}
	s.runFor(3*time.Second, func() { require.Equal(t, cluster.SiteA, s.machine.failover.site) })
}

func TestSignalsAreRateLimited(t *testing.T) {
	s := newSimulation(1, nil)
	s.runFor(time.Second, func() {})
	firstStep := s.machine.session.nextStep
	s.runFor(10*time.Second, func() { s.machine.signalChange(s.machine.session) })
	renewalCount := s.machine.session.nextStep - firstStep
	require.Greater(t, renewalCount, uint64(20))
	require.LessOrEqual(t, renewalCount, uint64(10*time.Second/protocol.PushInterval)+1)
}
