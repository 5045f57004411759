package replication

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
)

const testRoundTrip = 20 * time.Millisecond

// resendFixture is a resender with a fake backup stream. Each record is the byte of its sequence number.
type resendFixture struct {
	*resender
	sentCount   byte
	isCongested bool

	streamMutex sync.Mutex
	resent      []byte
	isAttached  bool
	onStatus    func([]progress) int
}

func runWithResender(t *testing.T, test func(*testing.T, *resendFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &resendFixture{}
		f.resender = &resender{
			policy: NewResendPolicy(), getRoundTrip: func() (time.Duration, bool) { return testRoundTrip, !f.isCongested },
			openBackup: func(onStatus func([]progress) int) linkStream {
				f.streamMutex.Lock()
				defer f.streamMutex.Unlock()
				f.isAttached, f.onStatus = true, onStatus
				return f
			},
		}
		defer f.close()
		test(t, f)
	})
}

func (f *resendFixture) Send(record buffer.Ref) {
	f.streamMutex.Lock()
	defer f.streamMutex.Unlock()
	f.resent = append(f.resent, record.Bytes...)
}

func (f *resendFixture) Detach() {
	f.streamMutex.Lock()
	defer f.streamMutex.Unlock()
	f.isAttached = false
}

func (f *resendFixture) sendAndSleep(duration time.Duration) {
	f.addRecord(buffer.Ref{Bytes: []byte{f.sentCount}})
	f.sentCount++
	time.Sleep(duration)
	synctest.Wait()
}

func newOpenReplicas(durableCounts ...cluster.Sequence) (replicas []progress) {
	for _, count := range durableCounts {
		replicas = append(replicas, newProgress(count, nil))
	}
	return replicas
}

func TestLateRecordIsResentWithAllThatAStoreLacks(t *testing.T) {
	runWithResender(t, func(t *testing.T, f *resendFixture) {
		for count := range cluster.Sequence(3) {
			f.sendAndSleep(testRoundTrip + resendMargin/2)
			f.recordDelivery(count + 1)
		}
		f.releaseBefore(2)
		require.Empty(t, f.resent)

		f.sendAndSleep(testRoundTrip + 2*resendMargin)
		require.Equal(t, []byte{2, 3}, f.resent)
		f.sendAndSleep(0)
		require.Equal(t, []byte{2, 3, 4}, f.resent, "the first relay is still late")
		require.Equal(t, 2, f.onStatus(newOpenReplicas(5, 4, 5)))
		require.Equal(t, 3, f.onStatus(newOpenReplicas(5, 5, 5)))

		f.releaseBefore(5)
		f.sendAndSleep(testRoundTrip)
		f.releaseBefore(6)
		time.Sleep(3 * backupIdleTimeout)
		synctest.Wait()
		require.Len(t, f.resent, 3)
		require.False(t, f.isAttached)
	})
}

func TestResendsEndWithTheirBudgetOrAFailureOfTheSecondRelay(t *testing.T) {
	runWithResender(t, func(t *testing.T, f *resendFixture) {
		for range 2 * resendBurst {
			f.sendAndSleep(testRoundTrip)
		}
		require.Len(t, f.resent, resendBurst)
		f.onStatus([]progress{{state: stateFailed}, {}, {}})
		require.False(t, f.isAttached)
	})
}

func TestNothingIsResentOnACongestedLink(t *testing.T) {
	runWithResender(t, func(t *testing.T, f *resendFixture) {
		f.isCongested = true
		f.sendAndSleep(time.Second)
		require.Empty(t, f.resent)
	})
}
