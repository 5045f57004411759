package register

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

// newSiteWithRemote returns a site whose directories know no log's position.
func newSiteWithRemote(t *testing.T, seed uint64) *site {
	s := newSite(t, seed, answerAsNewLeader, answerAsNewLeader)
	s.remote = newSite(t, seed)
	s.settleLayout()
	s.remote.settleLayout()
	return s
}

// copyLogs returns a function that restarts the named nodes with their present logs.
func (s *site) copyLogs(names ...string) (rollBack func()) {
	oldDisks := map[string]*vfs.Memory{}
	for _, name := range names {
		oldDisks[name] = s.nodes[name].disk.CloneAfterPowerLoss(0, 0)
	}
	return func() {
		for name, disk := range oldDisks {
			s.nodes[name].stopDetector()
			s.startNode(name, disk)
			s.nodes[name].StartRevision = s.layout.Load().Revision
		}
	}
}

// setSilent ends a silence only once the nodes have missed the requests that are queued or in transit.
func (s *site) setSilent(isSilent bool, names ...string) {
	if !isSilent {
		time.Sleep(maxLocalBatchDelay + s.maxDelay)
	}
	for _, name := range names {
		s.nodes[name].isSilent.Store(isSilent)
	}
}

// requireNoOtherValue expects register 0 to keep the value "first", or to be refused.
func (s *site) requireNoOtherValue(t require.TestingT) {
	if value, err := s.readChecked(0, 0); err == nil {
		require.Equal(t, "first", value)
	}
}

func TestTwoOldLogsHideNoValueThoughNoDirectoryHasTheirPositions(t *testing.T) {
	for _, settlesLayout := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newSiteWithRemote(t, 0)
			rollBack := s.copyLogs("0", "1")
			s.setSilent(true, "2")
			s.requireValues(t, 3, "first", "first")
			s.setSilent(false, "2")
			if rollBack(); settlesLayout {
				s.settleLayout()
			}
			s.requireValues(t, 3, "second", "first")
			s.remote.setSilent(true, s.remote.listNames()...) // the holders have the values again
			s.requireValues(t, 3, "third", "first")
		})
	}
}

func TestThreeOldLogsHideNoValueThoughNoDirectoryHasTheirPositions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithRemote(t, 0)
		rollBack := s.copyLogs(s.listNames()...)
		s.requireValues(t, 1, "first", "first")
		rollBack()
		s.settleLayout()
		knownbug.ExpectFailure(t, "two-old-register-logs-reuse-path", s.requireNoOtherValue)
	})
}

func TestTwoOldLogsHideNoValueThoughTheRemoteSiteIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithRemote(t, 0)
		rollBack := s.copyLogs("0", "1")
		s.setSilent(true, "2")
		s.requireValues(t, 1, "first", "first")
		s.setSilent(false, "2")
		rollBack()
		s.settleLayout()
		s.remote.setSilent(true, s.remote.listNames()...)
		knownbug.ExpectFailure(t, "two-old-register-logs-reuse-path", s.requireNoOtherValue)
	})
}

func TestTwoOldLogsWithAKeysEarlierStateHideNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithRemote(t, 0)
		s.requireValues(t, 1, "earlier", "earlier")
		rollBack := s.copyLogs("0", "1")
		s.setSilent(true, "2")
		_, err := s.openRegister(0).UpdateValue(t.Context(), func([]byte, bool) ([]byte, error) { return []byte("first"), nil })
		require.NoError(t, err)
		s.setSilent(false, "2")
		rollBack()
		s.settleLayout()
		knownbug.ExpectFailure(t, "two-old-register-logs-reuse-path", s.requireNoOtherValue)
	})
}

// Concurrent proposers increment a counter. Each round, one holder may miss their changes, and two lose them.
func TestCounterRepeatsNoValueAfterRollbacksOfTwoLogs(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			s := newSiteWithRemote(t, seed)
			if seed%2 == 0 {
				s.sharedBatcher, s.remote.sharedBatcher = s.getBatcher(), s.remote.getBatcher()
			}
			var returned sync.Map
			increment := func() {
				r := s.openRegister(0)
				r.HasUniqueKey = true
				next, err := r.UpdateValue(t.Context(), func(current []byte, _ bool) ([]byte, error) {
					count, _ := strconv.Atoi(string(current))
					return strconv.AppendInt(nil, int64(count+1), 10), nil
				})
				if assert.NoError(t, err, "seed %d", seed) {
					_, isRepeated := returned.LoadOrStore(string(next), true)
					assert.False(t, isRepeated, "seed %d returned %s twice", seed, next)
				}
			}
			for range 6 {
				names, intact := s.listNames(), s.drawNumber(holderCount)
				rollBack, silent := s.copyLogs(names[(intact+1)%holderCount], names[(intact+2)%holderCount]), names[s.drawNumber(holderCount)]
				s.setSilent(true, silent)
				var proposers sync.WaitGroup
				proposers.Go(increment)
				proposers.Go(increment)
				proposers.Wait()
				s.setSilent(false, silent)
				rollBack()
				s.settleLayout()
			}
		})
	}
}

// A stopped holder of the copy keeps it beyond the register's expiry, after which the ballots start again.
func TestRemoteCopyOfAnEarlierUseReplacesNoValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithRemote(t, 0)
		s.requireValues(t, 1, "second", "second")
		earlier := protocol.RegisterState{AcceptedEpoch: s.openRegister(0).Holders.Epoch, Accepted: 1 << 50, Value: []byte("first")}
		require.NoError(t, s.openRegister(0).writeRemoteCopy(t.Context(), s.remote.openRegister(0), earlier))
		s.copyLogs(s.listNames()...)() // an ordinary restart
		s.settleLayout()
		s.requireValues(t, 1, "third", "second")
	})
}

func TestRemoteCopyOfAnEarlierUseDoesNotBlockTheNextCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithRemote(t, 0)
		earlier := protocol.RegisterState{AcceptedEpoch: s.openRegister(0).Holders.Epoch, Accepted: 1 << 50, Value: []byte("first")}
		require.NoError(t, s.openRegister(0).writeRemoteCopy(t.Context(), s.remote.openRegister(0), earlier))
		rollBack := s.copyLogs("0", "1")
		s.setSilent(true, "2")
		s.requireValues(t, 1, "second", "second")
		s.setSilent(false, "2")
		rollBack()
		s.settleLayout()
		s.requireValues(t, 1, "third", "second")
	})
}

func TestLateRemoteCopyKeepsThatOfALaterChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithRemote(t, 0)
		s.setSilent(true, "2")
		s.requireValues(t, 1, "second", "second")
		r := s.openRegister(0)
		late := protocol.RegisterState{AcceptedEpoch: r.Holders.Epoch, Accepted: firstBallot + 1, Value: []byte("first")}
		require.NoError(t, r.writeRemoteCopy(t.Context(), s.remote.openRegister(0), late))
		require.Equal(t, "second", string(r.readRemoteCopy(t.Context()).Value))
	})
}

func TestRemoteCopyIsUnusedWithoutAFaultWithinMaxAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		for index := range 2 {
			r := s.openRegister(index)
			r.OpenRemoteCopy = func(context.Context, time.Duration) (*Register, error) {
				assert.Fail(t, "the remote copy was opened", "register %d", index)
				return nil, ErrNoLayout
			}
			_, err := setOnce(t.Context(), r, "first")
			require.NoError(t, err)
			s.cutPower(s.listNames()...)
			time.Sleep(r.MaxAge)
		}
	})
}

func TestSilentRemoteSiteRefusesNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSiteWithRemote(t, 0)
		s.copyLogs("0")()
		s.settleLayout()
		s.remote.setSilent(true, s.remote.listNames()...)
		s.setSilent(true, "2")
		startedAt := time.Now()
		s.requireValues(t, 1, "first", "first")
		require.InDelta(t, 2*remoteCopyTimeout, time.Since(startedAt), float64(remoteCopyTimeout))
	})
}
