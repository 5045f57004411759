package firstattempts

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

const process = 7

var (
	key      = protocol.RegisterKey{1}
	needleID = objectid.ID{Needle: cluster.NeedleKey{Volume: 1}, MediaCode: 1}
)

type fixture struct {
	*Table
	t   *testing.T
	now time.Time
	// first was sent when the fixture began.
	first uploadtoken.Attempt
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Unix(1_800_000_000, 0)}
	f.Table = New(process, clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(f.now.UnixNano()) }}, func() time.Time { return f.now })
	f.first = f.newAttempt()
	return f
}

func (f *fixture) newAttempt() uploadtoken.Attempt {
	return uploadtoken.Attempt{Token: uploadtoken.Token{Process: process}, FirstUnixMilli: f.now.UnixMilli()}
}

func (f *fixture) advanceTime(duration time.Duration, hasHeartbeats bool) {
	for range duration / time.Second {
		if f.now = f.now.Add(time.Second); hasHeartbeats {
			f.RecordHeartbeat(nil)
		}
	}
}

func (f *fixture) queryAttempt(firstUnixMilli int64) protocol.FirstAttempt {
	response, err := f.ListAttempts(protocol.FirstAttemptsRequest{Writer: process, Queries: []protocol.FirstAttemptQuery{{Key: key, FirstUnixMilli: firstUnixMilli}}})
	require.NoError(f.t, err)
	return response.Results[0]
}

func (f *fixture) fillTable() {
	for index := range uint64(maxEntryCount) {
		var other protocol.RegisterKey
		binary.LittleEndian.PutUint64(other[8:], index)
		require.NotNil(f.t, f.BeginAttempt(other, f.newAttempt()))
	}
}

func TestOnlyOneTimelyFirstAttemptAtItsIssuerSkipsTheRegister(t *testing.T) {
	require.NotNil(t, newFixture(t).BeginAttempt(key, newFixture(t).first))
	for name, prepare := range map[string]func(*fixture){
		"retry":           func(f *fixture) { f.first.IsRetry = true },
		"another process": func(f *fixture) { f.first.Token.Process++ },
		"late":            func(f *fixture) { f.advanceTime(uploadtoken.MaxLag+time.Second, true) },
		"replay":          func(f *fixture) { f.BeginAttempt(key, f.first) },
		"evicted replay":  func(f *fixture) { f.BeginAttempt(key, f.first); f.fillTable() },
		"after a query":   func(f *fixture) { f.queryAttempt(f.first.FirstUnixMilli) },
		"after snapshot":  func(f *fixture) { f.RecordResumption(0) },
	} {
		f := newFixture(t)
		prepare(f)
		require.Nil(t, f.BeginAttempt(key, f.first), name)
	}
}

func TestQueryReturnsAnAcknowledgedAttemptAndNeedsASearchAfterItsEviction(t *testing.T) {
	f, attributes := newFixture(t), protocol.UploadAttributes{TypeChecksum: 1, HeaderChecksum: 3}
	require.NoError(t, f.BeginAttempt(key, f.first).Acknowledge(needleID, attributes))
	f.RecordResumption(0)
	require.Equal(t, protocol.FirstAttempt{IsComplete: true, UnsignedIDs: []string{needleID.FormatUnsigned()}, Attributes: attributes}, f.queryAttempt(f.first.FirstUnixMilli))
	f.advanceTime(retention+time.Second, true)
	require.Empty(t, f.entries)
	require.Zero(t, f.queryAttempt(f.first.FirstUnixMilli))
	_, err := f.ListAttempts(protocol.FirstAttemptsRequest{Writer: process + 1})
	require.Error(t, err)
}

func TestClaimFailsARunningAttemptAndRulesItOutUnlessTheMemoryMayBeOld(t *testing.T) {
	for name, test := range map[string]struct {
		hasResumed, isExpectedComplete bool
		callerLead                     time.Duration
	}{"running": {isExpectedComplete: true}, "resumed": {hasResumed: true}, "clock omits a gap": {callerLead: maxCallerLead + time.Millisecond}} {
		f := newFixture(t)
		entry := f.BeginAttempt(key, f.first)
		if test.hasResumed {
			f.RecordResumption(0)
		}
		result, err := f.ClaimAttempt(protocol.FirstAttemptClaim{Writer: process, Query: entry.query, CallerUnixMilli: f.now.Add(test.callerLead).UnixMilli()})
		require.NoError(t, err)
		require.Equal(t, protocol.FirstAttempt{IsComplete: test.isExpectedComplete}, result, name)
		require.Equal(t, ErrNotFindable, entry.Acknowledge(needleID, protocol.UploadAttributes{}), name)
		require.Empty(t, f.queryAttempt(f.first.FirstUnixMilli).UnsignedIDs, name)
	}
}

func TestQueryWithAFutureTimeBarsNoLaterAttempt(t *testing.T) {
	f := newFixture(t)
	f.queryAttempt(f.now.Add(24 * time.Hour).UnixMilli())
	f.advanceTime(retention+time.Second, true)
	require.NotNil(t, f.BeginAttempt(key, f.newAttempt()))
}

func TestAttemptFailsIfASearchCanMissIt(t *testing.T) {
	const longSilence = uploadtoken.MaxSilence + time.Second
	for name, test := range map[string]struct {
		delay       func(*fixture)
		expectedErr error
	}{
		"slow body":     {func(f *fixture) { f.advanceTime(uploadtoken.MaxDuration, true) }, nil},
		"short silence": {func(f *fixture) { f.advanceTime(uploadtoken.MaxSilence, false) }, nil},
		"too slow":      {func(f *fixture) { f.advanceTime(uploadtoken.MaxDuration+time.Second, true) }, ErrNotFindable},
		"silence":       {func(f *fixture) { f.advanceTime(longSilence, false) }, ErrNotFindable},
		"ended silence": {func(f *fixture) { f.advanceTime(longSilence, false); f.advanceTime(time.Second, true) }, ErrNotFindable},
		"evicted":       {(*fixture).fillTable, ErrNotFindable},
	} {
		f := newFixture(t)
		entry := f.BeginAttempt(key, f.first)
		test.delay(f)
		require.Equal(t, test.expectedErr, entry.CheckFindable(), name)
	}
	f := newFixture(t)
	f.advanceTime(time.Hour, false)
	require.NoError(t, f.BeginAttempt(key, f.newAttempt()).CheckFindable(), "a fast attempt needs no directory")
}
