package sitetime

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/clock"
)

func runScenario(t *testing.T, scenario func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) { scenario(t, newModel()) })
}

// requireStatuses checks objects that expire in an hour, and that expired an hour ago.
func (m *model) requireStatuses(t *testing.T, unexpired, expired int) {
	t.Helper()
	require.Equal(t, [][]int{{unexpired}, {expired}}, [][]int{m.listStatuses(time.Hour), m.listStatuses(-time.Hour)})
}

func (m *model) confirmTime(t *testing.T) {
	for _, site := range m.sites {
		require.NoError(t, site.confirmTime())
	}
	m.runFor(2 * time.Second)
}

func TestAnswersAfterAnOutageOfAllProcesses(t *testing.T) {
	for name, test := range map[string]struct {
		outage, wallOffset time.Duration
		unexpired, expired int
	}{
		"short outage":              {40 * time.Second, 0, 200, 404},
		"long outage":               {day, 0, 200, 503},
		"fast clocks":               {0, day, 503, 404},
		"slow clocks":               {0, -day, 503, 503},
		"clocks slow by the outage": {day, -day, 200, 200}, // no process can tell this from a short outage
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, m *model) {
				m.restartAfter(test.outage, test.wallOffset)
				m.requireStatuses(t, test.unexpired, test.expired)
			})
		})
	}
}

func TestRestartWithFastClocksSetsNewExpiriesAndEndsNone(t *testing.T) {
	for _, keepsMachinesRunning := range []bool{false, true} {
		for _, offset := range []time.Duration{45 * time.Second, 70 * time.Second} {
			runScenario(t, func(t *testing.T, m *model) {
				m.keepsMachinesRunning = keepsMachinesRunning
				m.restartAfter(0, offset)
				require.Equal(t, []int{503}, m.listStatuses(40*time.Second))
				now, err := m.sites[0].nodes[0].GetTime()
				require.NoError(t, err)
				require.WithinDuration(t, time.Now().Add(offset), now, time.Second)
			})
		}
	}
}

func TestOutageOfAMinuteNeedsNoOperator(t *testing.T) {
	// The machines' clocks measure an outage of the processes. After a reboot, the count approaches the wall clocks.
	for keepsMachinesRunning, closingTime := range map[bool]time.Duration{true: 0, false: maxRestartGap * slewDivisor} {
		for uptime := range SaveInterval / time.Second {
			if !keepsMachinesRunning && uptime != 6 {
				continue
			}
			runScenario(t, func(t *testing.T, m *model) {
				m.keepsMachinesRunning = keepsMachinesRunning
				m.runFor(uptime * time.Second)
				m.restartAfter(MaxShortGap, 0)
				m.runFor(closingTime)
				require.Equal(t, []int{404}, m.listStatuses(-2*time.Second))
				require.Equal(t, Exact, m.sites[0].getLeader().GetCount().Certainty)
			})
		}
	}
}

func TestHeartbeatsThatWaitForAnElectionLoseNoTime(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		site := m.sites[0]
		m.isCut = true
		for range 14 {
			site.stopMembers()
			site.bootedAt = time.Time{} // of the members' machines
			time.Sleep(4 * time.Second)
			site.startProcesses()
			var counts []Count
			for _, node := range site.nodes {
				counts = append(counts, node.GetCount())
			}
			time.Sleep(2 * time.Second)
			for index := range site.nodes {
				site.getLeader().RecordWallClock(strconv.Itoa(index), time.Now().UnixMilli())
			}
			for index, node := range site.nodes {
				node.FollowLeader(site.getLeader().ExchangeCount(counts[index]))
			}
			m.runFor(4 * time.Second)
		}
		require.WithinDuration(t, time.Now(), site.dateDelete(), time.Second)
		m.requireStatuses(t, 200, 404)
	})
}

func TestRestartWithWrongClocksMovesNoGatewaysCorrectedTime(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		for _, m.sites[0].wallOffset = range []time.Duration{3 * time.Hour, -3 * time.Hour} {
			m.sites[0].stopProcesses()
			m.sites[1].nodes[0] = nil
			m.startProcesses()
			m.runFor(3 * time.Second)
			for _, site := range m.sites {
				require.WithinDuration(t, time.Now(), site.nodes[0].GetCorrectedTime(), Tolerance)
			}
		}
	})
}

func TestLongGapOutlastsFourDays(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		m.restartAfter(0, 2*time.Hour)
		for range 4 * 24 {
			time.Sleep(time.Hour)
			m.runFor(time.Minute)
		}
		require.InDelta(t, 2*time.Hour, m.sites[0].getGap(), float64(time.Minute))
	})
}

func TestAnyRunningProcessCoversAnOutage(t *testing.T) {
	for name, stop := range map[string]func(*model){
		"nodes":      func(m *model) { m.sites[0].stopMembers(); m.sites[1].stopProcesses() },
		"other site": func(m *model) { m.sites[0].stopProcesses() },
		"nodes, for restored directories": func(m *model) {
			for _, site := range m.sites {
				site.stopMembers()
				site.record = Record{}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, m *model) {
				stop(m)
				m.runFor(2 * time.Hour)
				m.requireStatuses(t, 200, 404)
				m.startProcesses()
				m.runFor(4 * time.Second)
				m.requireStatuses(t, 200, 404)
			})
		})
	}
}

func TestUnknownTimeKeepsOnlyDatedTombstonesInTheTrash(t *testing.T) {
	require.EqualValues(t, 2, Record{}.GetTrashStart(Reading{WallUnixMilli: time.Now().UnixMilli()}, time.Hour).Unix())
}

func TestConfirmedOutageShortensNoTrash(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		site := m.sites[0]
		earlier := site.dateDelete()
		m.runFor(2 * SaveInterval)
		m.restartAfter(10*day, 0)
		later := site.dateDelete()
		m.runFor(20 * time.Minute)
		m.confirmTime(t)
		m.requireStatuses(t, 200, 404)
		m.runFor(39 * time.Minute)
		require.True(t, site.isTrash(earlier) && site.isTrash(later))
		m.runFor(2 * time.Minute)
		require.False(t, site.isTrash(later))
	})
}

func TestConfirmedStepShortensNoTrashAndCanBeReverted(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		date := m.sites[0].dateDelete()
		m.runFor(time.Minute)
		for _, offset := range []time.Duration{day, 0} {
			m.setWallOffset(offset)
			m.runFor(time.Minute)
			m.requireStatuses(t, 503, 503)
			m.confirmTime(t)
			require.True(t, m.sites[0].isTrash(date))
		}
		m.restartAfter(0, 0)
		m.requireStatuses(t, 200, 404)
	})
}

func TestConfirmationNeedsAgreeingSitesAndTheGapThatWasShown(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		m.restartAfter(day, 0)
		require.ErrorContains(t, m.sites[0].getLeader().ConfirmWallClocks(time.Hour), "expected 1h0m0s")
		m.sites[1].wallOffset = time.Hour
		m.runFor(3 * time.Second)
		require.ErrorContains(t, m.sites[0].confirmTime(), "correct them first")
	})
}

// The gap disables the slew, which would hide a steady error.
func TestLeaderChangesNeitherLoseNorGainTime(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		m.restartAfter(day, 0)
		m.isCut = true
		gap := m.sites[0].getGap()
		for index := range 10_000 {
			m.sites[0].electLeader(index % 3)
			m.runFor(2 * time.Second)
		}
		require.InDelta(t, gap, m.sites[0].getGap(), float64(time.Second))
	})
}

func TestDriftOfTheLeadersMonotonicClockIsCorrected(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		m.sites[1].electLeader(2)
		m.runFor(3 * time.Hour)
		for _, site := range m.sites {
			require.WithinDuration(t, time.Now(), site.dateDelete(), 100*time.Millisecond)
		}
	})
}

func TestOneWrongMonotonicClockMovesNoCount(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		site, future := m.sites[0], Count{UnixMilli: time.Now().Add(day).UnixMilli(), Certainty: Exact}
		for _, wrong := range []*counter{&site.nodes[0].witness, &site.members[1].counter, &site.getLeader().counter} {
			wrong.setCount(site.getLeader().Local, future)
			m.runFor(2 * time.Second)
			m.requireStatuses(t, 200, 404)
			require.WithinDuration(t, time.Now(), time.UnixMilli(wrong.getCount().UnixMilli), Tolerance)
		}
	})
}

func TestSiteThatHasDriftedAheadHidesNothingAndAcceptsItsCorrection(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		m.isCut, m.sites[0].wallOffset = true, 40*time.Second
		m.runFor(time.Minute)
		require.NoError(t, m.sites[0].confirmTime()) // has the effect of a drift
		m.isCut = false
		for _, offset := range []time.Duration{40 * time.Second, 0} {
			m.sites[0].wallOffset = offset
			m.runFor(3 * time.Second)
			m.requireStatuses(t, 200, 404)
			require.NotContains(t, m.listStatuses(20*time.Second), 404)
		}
	})
}

func TestStepOfOneSiteLeavesTheOtherInService(t *testing.T) {
	runScenario(t, func(t *testing.T, m *model) {
		for _, m.sites[0].wallOffset = range []time.Duration{day, -day, 30 * time.Second} {
			m.runFor(time.Minute)
			for lifetime, expected := range map[time.Duration]int{time.Hour: 200, -time.Hour: 404} {
				require.Equal(t, 503, readStatus(m.sites[0].nodes[0], time.Now().Add(lifetime)))
				require.Equal(t, expected, readStatus(m.sites[1].nodes[0], time.Now().Add(lifetime)))
			}
		}
	})
}

func TestSuspensionIsNoClockStep(t *testing.T) {
	var suspended time.Duration
	node := Clock{Local: clock.Clock{
		ReadWallTime: func() time.Time { return time.Now().Add(suspended) },
		ReadInstant:  func() clock.Instant { return clock.Clock{}.Now().Add(suspended) },
	}}
	node.RecordSiteTime(time.Now().UnixMilli(), time.Now().UnixMilli())
	suspended = time.Hour
	now, err := node.GetTime()
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(suspended), now, Tolerance)
}

func TestWallTimeNeedsAMajorityOfAtLeastTwoMachines(t *testing.T) {
	const correct, ahead, behind = 1_000_000, 9_000_000, 1
	for _, test := range []struct {
		readings []int64
		expected int64
	}{
		{[]int64{ahead}, 0},
		{[]int64{correct, ahead}, 0},
		{[]int64{correct, correct}, correct},
		{[]int64{ahead, correct, correct}, correct},
		{[]int64{behind, correct, correct, correct}, correct},
		{[]int64{behind, correct, ahead}, 0},
	} {
		var walls wallClocks
		now := time.Now()
		for index, reading := range test.readings {
			walls.recordSample(strconv.Itoa(index), reading, now)
		}
		require.Equal(t, test.expected, walls.getMedian(now), test.readings)
		require.Zero(t, walls.getMedian(now.Add(2*sampleLifetime)))
	}
}
