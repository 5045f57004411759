package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// deferralFixture has the followers 1 to 4, whose addresses are their IDs.
type deferralFixture struct {
	appendDeferral
	sent []string
}

func newDeferralFixture() *deferralFixture {
	f := &deferralFixture{}
	f.appendDeferral = appendDeferral{deferred: map[string][]*envelope{}, send: func(address string, outgoing *envelope) {
		f.sent = append(f.sent, address+":"+string(outgoing.Raft.message.GetContext()))
	}}
	f.rankFollowers(map[uint64]uint64{1: 0, 2: 0, 3: 0, 4: 0}, 2)
	return f
}

func (f *deferralFixture) takeSent() (sent []string) {
	sent, f.sent = f.sent, nil
	return sent
}

func (f *deferralFixture) broadcastMessage(kind raftpb.MessageType, label string, entries ...*raftpb.Entry) []string {
	for id := uint64(1); id <= 4; id++ {
		f.sendOrDefer(fmt.Sprint(id), &envelope{Raft: &raftMessage{&raftpb.Message{Type: &kind, To: new(id), Context: []byte(label), Entries: entries}}})
	}
	return f.takeSent()
}

func TestFollowersBeyondTheQuorumGetSmallAppendsWithTheNextOtherMessage(t *testing.T) {
	for kind, entries := range map[raftpb.MessageType][]*raftpb.Entry{raftpb.MsgHeartbeat: nil, raftpb.MsgApp: {{Data: make([]byte, maxDeferredAppendBytes+1)}}} {
		f := newDeferralFixture()
		require.Equal(t, []string{"1:a", "2:a"}, f.broadcastMessage(raftpb.MsgApp, "a", &raftpb.Entry{}))
		require.Equal(t, []string{"1:commit", "2:commit"}, f.broadcastMessage(raftpb.MsgApp, "commit"))
		require.Equal(t, []string{"1:b", "2:b"}, f.broadcastMessage(raftpb.MsgApp, "b", &raftpb.Entry{}))
		require.Equal(t, []string{"1:c", "2:c", "3:a", "3:b", "3:c", "4:a", "4:b", "4:c"}, f.broadcastMessage(kind, "c", entries...))
	}
}

func TestStalledFollowerDelaysOneCommitAndLosesItsRank(t *testing.T) {
	f, start := newDeferralFixture(), time.Unix(1, 0)
	f.broadcastMessage(raftpb.MsgApp, "a", &raftpb.Entry{})
	require.Equal(t, start.Add(maxQuorumWait), f.checkProgress(1, true, start))
	dueAt := f.checkProgress(2, true, start.Add(maxQuorumWait))
	require.Empty(t, f.takeSent(), "progress postpones the release")
	require.Zero(t, f.checkProgress(2, true, dueAt))
	require.ElementsMatch(t, []string{"3:a", "4:a"}, f.takeSent())

	f.rankFollowers(map[uint64]uint64{1: 0, 2: 5, 3: 0, 4: 5}, 2)
	f.rankFollowers(map[uint64]uint64{1: 5, 2: 5, 3: 5, 4: 5}, 2)
	require.Equal(t, []string{"2:b", "4:b"}, f.broadcastMessage(raftpb.MsgApp, "b", &raftpb.Entry{}))
	require.Zero(t, f.checkProgress(2, false, dueAt.Add(time.Hour)))
	require.Empty(t, f.takeSent(), "no entry awaits a quorum")

	f.rankFollowers(map[uint64]uint64{2: 6, 3: 5, 4: 6}, 2)
	require.Equal(t, []string{"1:b", "1:c", "2:c", "4:c"}, f.broadcastMessage(raftpb.MsgApp, "c", &raftpb.Entry{}), "a follower that catches up does not wait")
}
