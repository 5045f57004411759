package replication

import (
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/latency/hedge"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

const (
	// A delivery is late resendMargin after the usual time, and as much again for each resendUnitBytes. A unit also costs one token.
	resendMargin    = 10 * time.Millisecond
	resendUnitBytes = 256 << 10
	// Resends add at most resendPercent to the records. The burst covers those in flight when a relay pauses.
	resendPercent = 20
	resendBurst   = 64
	// backupIdleTimeout ends a backup stream, whose relay repeats every confirmation.
	backupIdleTimeout = time.Second
)

// NewResendPolicy returns the value of Connector.Resends. Its latencies exclude the link's least round trip.
func NewResendPolicy() *hedge.Policy {
	return &hedge.Policy{Quantile: 0.5, MinDelay: time.Millisecond, Percent: resendPercent, Burst: resendBurst}
}

// linkStream is a *sitelink.Stream, except in tests.
type linkStream interface {
	Send(record buffer.Ref)
	Detach()
}

// resender repeats records through the second relay while their delivery to the first is late. The stores skip the later copy.
type resender struct {
	policy *hedge.Policy
	// getRoundTrip is sitelink.Sender.GetClearRoundTrip.
	getRoundTrip func() (time.Duration, bool)
	// openBackup opens a stream to the second relay. onStatus gets its statuses, and returns how many of its messages are confirmed.
	openBackup func(onStatus func(replicas []progress) int) linkStream

	mutex sync.Mutex
	// records has those that a store has yet to confirm, from the sequence number first on. A store takes them only in order.
	records               []sentRecord
	first, deliveredCount cluster.Sequence
	timer                 *time.Timer
	backup                *backupStream
	isClosed              bool
}

type sentRecord struct {
	buffer.Ref
	sentAt time.Time
}

type backupStream struct {
	linkStream
	// sequences has those of its messages from confirmedCount on, and end follows the last.
	sequences      []cluster.Sequence
	confirmedCount int
	end            cluster.Sequence
	usedAt         time.Time
}

func getResendCost(record sentRecord) int { return 1 + len(record.Bytes)/resendUnitBytes }

// addRecord takes over the reference.
func (r *resender) addRecord(record buffer.Ref) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		record.Release()
		return
	}
	r.records = append(r.records, sentRecord{record, time.Now()})
	r.resendIfLateLocked()
}

func (r *resender) listUndeliveredLocked() []sentRecord {
	return r.records[min(int(max(r.deliveredCount, r.first)-r.first), len(r.records)):]
}

// recordDelivery takes the count of the first relay.
func (r *resender) recordDelivery(deliveredCount cluster.Sequence) {
	roundTrip, _ := r.getRoundTrip()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.recordLatenciesLocked(deliveredCount, roundTrip); r.timer != nil && r.backup == nil && len(r.listUndeliveredLocked()) == 0 {
		r.timer.Stop()
	}
}

func (r *resender) recordLatenciesLocked(end cluster.Sequence, roundTrip time.Duration) {
	for _, record := range r.listUndeliveredLocked() {
		if r.deliveredCount = max(r.deliveredCount, r.first); r.deliveredCount >= end {
			return
		}
		r.policy.RecordLatency(time.Since(record.sentAt) - roundTrip)
		r.deliveredCount++
	}
}

// releaseBefore takes the number of records that all stores have confirmed.
func (r *resender) releaseBefore(end cluster.Sequence) {
	roundTrip, _ := r.getRoundTrip()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordLatenciesLocked(end, roundTrip) // a confirmation may overtake the delivery's reply
	r.releaseBeforeLocked(end)
}

func (r *resender) releaseBeforeLocked(end cluster.Sequence) {
	for ; len(r.records) > 0 && r.first < end; r.records, r.first = r.records[1:], r.first+1 {
		r.records[0].Release()
		r.records[0] = sentRecord{}
	}
}

// resendIfLateLocked also sets the timer for its next call.
func (r *resender) resendIfLateLocked() {
	delay := backupIdleTimeout
	if undelivered := r.listUndeliveredLocked(); len(undelivered) > 0 {
		roundTrip, isClear := r.getRoundTrip()
		margin := resendMargin * time.Duration(getResendCost(undelivered[0]))
		if delay = roundTrip + r.policy.GetDelay() + margin - time.Since(undelivered[0].sentAt); delay <= 0 {
			if isClear {
				r.resendLocked()
			}
			delay = max(margin, time.Since(undelivered[0].sentAt)/4)
		}
	} else if r.backup == nil {
		return
	}
	if r.backup != nil && len(r.backup.sequences) == 0 && time.Since(r.backup.usedAt) >= backupIdleTimeout {
		r.detachBackupLocked()
	}
	if r.timer == nil {
		r.timer = time.AfterFunc(delay, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.resendIfLateLocked()
		})
	} else {
		r.timer.Reset(delay)
	}
}

// resendLocked sends the records that the backup stream lacks, if the budget covers all of them.
func (r *resender) resendLocked() {
	start := r.first
	if r.backup != nil {
		start = max(start, r.backup.end)
	}
	records, cost := r.records[start-r.first:], 0
	for _, record := range records[:min(len(records), resendBurst+1)] {
		cost += getResendCost(record)
	}
	if cost == 0 || !r.policy.TakeTokens(cost) {
		return
	}
	if r.backup == nil {
		backup := &backupStream{}
		backup.linkStream, r.backup = r.openBackup(func(replicas []progress) int { return r.confirmResends(backup, replicas) }), backup
	}
	for index, record := range records {
		r.backup.Send(record.Retain())
		r.backup.sequences = append(r.backup.sequences, start+cluster.Sequence(index))
	}
	r.backup.end, r.backup.usedAt = start+cluster.Sequence(len(records)), time.Now()
}

// confirmResends drops a backup stream that has failed, since the first relay may still reach the store.
func (r *resender) confirmResends(backup *backupStream, replicas []progress) (confirmedCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.backup == backup && slices.ContainsFunc(replicas, progress.hasFailed) {
		r.detachBackupLocked()
	}
	count, _ := slices.BinarySearch(backup.sequences, getLeastCount(replicas))
	backup.sequences, backup.confirmedCount = backup.sequences[count:], backup.confirmedCount+count
	return backup.confirmedCount
}

func (r *resender) detachBackupLocked() {
	if r.backup != nil {
		r.backup.Detach()
		r.backup = nil
	}
}

func (r *resender) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.releaseBeforeLocked(cluster.SequenceLimit)
	if r.detachBackupLocked(); r.timer != nil {
		r.timer.Stop()
	}
}

// newResender returns nil unless the other site has three write replicas and the records are images.
func (c Connector) newResender(log *Log, route Route, header []byte) *resender {
	site := c.Node.Endpoint.Site.GetPeer()
	if c.Resends == nil || route.Class != sitelink.Interactive || log.Volume.GetReadQuorum(site) == 1 {
		return nil
	}
	openBackup := func(onStatus func([]progress) int) linkStream {
		return c.Link.OpenStream(sitelink.StreamOptions{
			Class: route.Class, RelayIndex: 1 - route.RelayIndex, Header: header, OnDelivery: func(int) {},
			OnStatus: func(status []byte) int {
				replicas, _ := decodeStatus(status, log.Volume.CountWriteReplicas(site)) // an invalid one fails the first replica
				recordConfirmations(log, site, replicas)
				return onStatus(replicas)
			},
		})
	}
	return &resender{policy: c.Resends, getRoundTrip: c.Link.GetClearRoundTrip, openBackup: openBackup}
}
