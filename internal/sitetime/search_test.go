package sitetime

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var seedCountFlag = flag.Int("seeds", 300, "number of random executions")

const (
	earlyNotFound = "an unexpired object gets 404"
	earlyVote     = "a site votes for an expiry in the future"
	earlyPurge    = "a delete leaves the trash within its retention"
	expiredServed = "a site serves an object that has expired by its committed time"
	notConverged  = "a gap remains after the faults and a confirmation"

	searchRetention = 10 * time.Minute
)

// search applies random faults to a model. Wall clocks are right, or wrong by more than MaxShortGap, and the operator
// confirms only right ones.
type search struct {
	*model
	random *rand.Rand
	// deletes has the true time and the date of each site's deletes within searchRetention.
	deletes [2][][2]time.Time
	// afterRound, if set, runs for each site that has a leader.
	afterRound func(*modelSite)
}

func (s *search) applyFault() {
	site := s.sites[s.random.IntN(2)]
	offset := []time.Duration{0, 0, 0, 2 * time.Minute, 2 * time.Hour, 40 * day, -2 * time.Minute, -2 * time.Hour}[s.random.IntN(8)]
	switch s.random.IntN(12) {
	case 0:
		site.wallOffset = offset
	case 1:
		s.setWallOffset(offset)
	case 2:
		s.isCut = !s.isCut
	case 3:
		site.stopMembers()
	case 4:
		site.stopProcesses()
	case 5, 6:
		site.startProcesses()
	case 7:
		site.electLeader(s.random.IntN(3))
	case 8:
		s.restartAfter([]time.Duration{0, 30 * time.Second, 2 * time.Hour, 10 * day}[s.random.IntN(4)], offset)
	case 9: // a rebuild or a restore
		if s.random.IntN(4) == 0 {
			site.stopMembers()
			site.record, s.deletes[slices.Index(s.sites[:], site)] = Record{}, nil
		}
	default:
		if s.runFor(2 * time.Second); site.wallOffset == 0 && site.getLeader() != nil {
			_ = site.confirmTime() // refused while the other site's clocks are wrong
		}
	}
}

func (s *search) findViolation() string {
	if slices.Contains(s.listStatuses(2*Tolerance), 404) {
		return earlyNotFound
	}
	for index, site := range s.sites {
		if site.getLeader() == nil {
			continue
		}
		if s.afterRound != nil {
			s.afterRound(site)
		}
		if getLead(site.getLeader().GetReading().ExpiredUnixMilli, time.Now().UnixMilli()) > Tolerance {
			return earlyVote
		}
		if readStatus(site.nodes[2], time.UnixMilli(site.record.Count.UnixMilli).Add(-2*Tolerance)) == 200 {
			return expiredServed
		}
		s.deletes[index] = slices.DeleteFunc(s.deletes[index], func(times [2]time.Time) bool { return time.Since(times[0]) > searchRetention-maxUnsavedLead })
		s.deletes[index] = append(s.deletes[index], [2]time.Time{time.Now(), site.dateDelete()})
		trashStart := site.record.GetTrashStart(site.getLeader().GetReading(), searchRetention)
		if slices.ContainsFunc(s.deletes[index], func(times [2]time.Time) bool { return times[1].Before(trashStart) }) {
			return earlyPurge
		}
	}
	return ""
}

func (s *search) runFaults() string {
	for range 40 {
		s.applyFault()
		for range 1 + s.random.IntN(20) {
			s.runFor(time.Second)
			if violation := s.findViolation(); violation != "" {
				return violation
			}
		}
	}
	s.isCut = false
	s.setWallOffset(0)
	s.startProcesses()
	s.runFor(5 * time.Second)
	err := s.sites[0].confirmTime()
	s.runFor(5 * time.Second)
	if err != nil || !slices.Equal(s.listStatuses(time.Minute), []int{200}) || !slices.Equal(s.listStatuses(-time.Minute), []int{404}) {
		return notConverged
	}
	return s.findViolation()
}

// searchSeeds returns the seeds of each violation. configure may add a rule to each execution.
func searchSeeds(t *testing.T, configure func(*search)) map[string][]int {
	seeds := map[string][]int{}
	for seed := range *seedCountFlag {
		synctest.Test(t, func(*testing.T) {
			s := &search{model: newModel(), random: rand.New(rand.NewPCG(uint64(seed), 0))}
			configure(s)
			if violation := s.runFaults(); violation != "" {
				seeds[violation] = append(seeds[violation], seed)
			}
		})
	}
	return seeds
}

func TestRandomFaultsEndNoLifetimeAndNoRetentionEarly(t *testing.T) {
	require.Empty(t, searchSeeds(t, func(*search) {}))
}

func TestSearchFindsTheRulesOfClusterVersion3(t *testing.T) {
	// acceptGapIf closes a gap without an operator.
	acceptGapIf := func(isAccepted func(Reading) bool) func(*search) {
		return func(s *search) {
			s.afterRound = func(site *modelSite) {
				if reading := site.getLeader().GetReading(); reading.Count.Certainty == Interrupted && isAccepted(reading) {
					_ = site.confirmTime() // refused while the sites disagree
				}
			}
		}
	}
	for name, test := range map[string]struct {
		configure func(*search)
		expected  string
	}{
		"the site's time gives 404": {func(s *search) { s.editReading = func(r *Reading) { r.ExpiredUnixMilli = r.SiteUnixMilli } }, earlyNotFound},
		"slow wall clocks become the site's time": {func(s *search) {
			s.editReading = func(r *Reading) {
				if r.Count.Certainty == Interrupted && r.GetGap() < 0 {
					*r = Reading{SiteUnixMilli: r.WallUnixMilli, ExpiredUnixMilli: r.WallUnixMilli}
				}
			}
		}, expiredServed},
		"a leader without a time takes the wall clocks": {acceptGapIf(func(r Reading) bool { return r.Count.UnixMilli == 0 }), earlyVote},
		"a long gap closes by itself":                   {acceptGapIf(func(r Reading) bool { return r.Count.UnixMilli != 0 && r.GetGap() > 0 }), earlyVote},
		"a closed gap counts towards every retention":   {func(s *search) { s.afterRound = func(site *modelSite) { site.record.Jumps = nil } }, earlyPurge},
	} {
		t.Run(name, func(t *testing.T) {
			seeds := searchSeeds(t, test.configure)[test.expected]
			require.NotEmpty(t, seeds)
			t.Logf("%s in %d of %d seeds", test.expected, len(seeds), *seedCountFlag)
		})
	}
}
