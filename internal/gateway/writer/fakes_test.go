package writer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/gateway/snapshotguard/snapshotguardtest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/peerstats"
	"github.com/mipic/haystore/internal/transport/replication"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

const (
	roundTrip = 20 * time.Millisecond
	syncTime  = 2 * time.Millisecond
	// pollInterval is the resolution with which the fakes notice the end of a pause or a cut.
	pollInterval = 10 * time.Millisecond
)

func TestMain(m *testing.M) {
	buffer.SetFreeLimit(1) // the pool's timers would outlive their synctest bubble
	os.Exit(m.Run())
}

type storeFault struct {
	isPaused, isFailing bool
	// extraDelay is added to each confirmation. serviceTime is too, but for one record at a time.
	extraDelay, serviceTime time.Duration
}

// fixture is a real writer on node a0 with real logs, in virtual time. It fakes every dependency.
type fixture struct {
	*Writer
	t          *testing.T
	stopWriter func()
	machine    *snapshotguardtest.Machine

	mutex                            sync.Mutex
	storesPerSite, writeReplicaCount int
	volumeBytes                      int64
	faults                           map[string]storeFault
	outage                           error
	outageBegan                      chan struct{}
	directoryErr                     error
	committedCounts                  []metadata.DurableCount
	// The link carries one record at a time, in transferTime.
	transferTime time.Duration
	linkIdleAt   time.Time
	isLinkStuck  bool
	// relaysOneRecord makes the relay refuse a record until the earlier ones of its volume are committed.
	relaysOneRecord atomic.Bool

	requests                  []protocol.AllocateVolumeRequest
	routes                    []replication.Route
	recordCount, prepareCount int
	seals                     map[cluster.VolumeID]cluster.Sequence
	sealRequests              []protocol.SealVolumeRequest
	// isDeleted is false for a needle that is only queued for its tombstone.
	isDeleted   map[cluster.NeedleKey]bool
	holderMasks map[cluster.NeedleKey]int
	// storedAttempts has the first record under each key, and earlierAttempts what that names.
	storedAttempts  map[cluster.NeedleKey]needle.Attempt
	earlierAttempts map[cluster.NeedleKey][]needle.Attempt
}

func runWithWriter(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			t: t, storesPerSite: 12, writeReplicaCount: cluster.ReplicasPerSite, volumeBytes: 1 << 40, faults: map[string]storeFault{}, outageBegan: make(chan struct{}),
			seals: map[cluster.VolumeID]cluster.Sequence{}, isDeleted: map[cluster.NeedleKey]bool{}, holderMasks: map[cluster.NeedleKey]int{},
			storedAttempts: map[cluster.NeedleKey]needle.Attempt{}, earlierAttempts: map[cluster.NeedleKey][]needle.Attempt{},
		}
		f.machine = snapshotguardtest.NewMachine()
		f.Writer = New(Options{
			Config: DefaultConfig(), Node: cluster.Node{Name: "a0", Process: 1}, Directory: f, Link: f, Transport: f, OpenReplicas: f.openReplicas,
			Deletion: f, Resumption: f.machine.Guard, Peers: &peerstats.Recorder{DisableHistory: true}, Logger: slog.New(slog.DiscardHandler),
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { f.Run(ctx) })
		f.stopWriter = func() { cancel(); running.Wait() }
		defer time.Sleep(time.Hour) // ends the fakes' goroutines
		defer f.stopWriter()
		test(t, f)
	})
}

func (f *fixture) runLocked(task func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	task()
}

func (f *fixture) setFault(fault storeFault, nodes ...string) {
	f.runLocked(func() {
		for _, node := range nodes {
			f.faults[node] = fault
		}
	})
}

// getFault takes the fault of "*" for a node that has none.
func (f *fixture) getFault(node string) (fault storeFault) {
	f.runLocked(func() { fault = cmp.Or(f.faults[node], f.faults["*"]) })
	return fault
}

func (f *fixture) WatchLink() (began <-chan struct{}) {
	f.runLocked(func() { began = f.outageBegan })
	return began
}

func (f *fixture) GetOutage() (err error) {
	f.runLocked(func() { err = f.outage })
	return err
}

func (f *fixture) PrepareRelay(index int) string {
	f.runLocked(func() { f.prepareCount++ })
	return fmt.Sprint("relay", index)
}

func (f *fixture) CheckLink() error                                { return f.GetOutage() }
func (f *fixture) EstimateQueueDelay(sitelink.Class) time.Duration { return 0 }

func (f *fixture) GetProgressTime(sitelink.Class) (progressAt time.Time) {
	f.runLocked(func() {
		if !f.isLinkStuck {
			progressAt = f.linkIdleAt.Add(-max(time.Until(f.linkIdleAt), 0))
		}
	})
	return progressAt
}

func (f *fixture) DiscardNeedles(needles ...cluster.NeedleKey) {
	for _, key := range needles {
		f.runLocked(func() { f.isDeleted[key] = false })
	}
}

func (f *fixture) DiscardAttempts(_ context.Context, request []protocol.LosingAttempt) (outcomes []protocol.AttemptOutcome, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.directoryErr != nil {
		return nil, f.directoryErr
	}
	for _, losing := range request {
		outcome := protocol.AttemptKept
		if f.storedAttempts[losing.Attempt.Key] == losing.Attempt {
			outcome, f.isDeleted[losing.Attempt.Key] = protocol.AttemptDiscarded, true
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

// AllocateVolume chooses the first stores that are not avoided, and then the last that are.
func (f *fixture) AllocateVolume(_ context.Context, request protocol.AllocateVolumeRequest) (protocol.AllocateVolumeResponse, error) {
	time.Sleep(2 * roundTrip)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requests = append(f.requests, request)
	response := protocol.AllocateVolumeResponse{MaxBytes: f.volumeBytes, Volume: cluster.Volume{ID: cluster.VolumeID(len(f.routes) + 1), CommitsManifests: request.CommitsManifests}}
	for site := range cluster.Site(2) {
		var nodes []string
		for index := range f.storesPerSite {
			nodes = append(nodes, fmt.Sprint(site.String(), index))
		}
		getRank := func(node string) uint { return uint(slices.Index(request.Avoid[site], node)) }
		slices.SortStableFunc(nodes, func(a, b string) int { return cmp.Compare(getRank(b), getRank(a)) })
		var replicas []cluster.WriteReplica
		for _, node := range nodes[:f.writeReplicaCount] {
			replicas = append(replicas, cluster.WriteReplica{Node: node, Shard: 1})
			response.Endpoints[site] = append(response.Endpoints[site], cluster.Endpoint{Site: site, Address: node})
		}
		response.Volume.SetWriteReplicas(site, replicas)
	}
	response.Volume.StoredWriter = request.WriterProcess
	return response, f.directoryErr
}

func (f *fixture) SealVolume(_ context.Context, request protocol.SealVolumeRequest) error {
	assert.Equal(f.t, f.options.Node.Process, request.WriterProcess)
	f.runLocked(func() {
		f.seals[request.Volume], f.sealRequests = *request.NeedleCount, append(f.sealRequests, request)
	})
	return nil
}

type fakeReplicas struct {
	*fixture
	log         *replication.Log
	sentCount   cluster.Sequence
	storeIdleAt [6]time.Time
}

func (f *fixture) openReplicas(log *replication.Log, route replication.Route) replication.Replicas {
	r := &fakeReplicas{fixture: f, log: log}
	f.runLocked(func() { f.routes = append(f.routes, route) })
	r.startConfirmations(roundTrip)
	return r
}

func (r *fakeReplicas) SendRecord(record buffer.Ref) {
	header, err := needle.ParseHeader(record.Bytes, r.log.Volume.Salt)
	assert.NoError(r.t, err)
	r.runLocked(func() {
		if _, isStored := r.storedAttempts[header.Key]; !isStored {
			r.storedAttempts[header.Key], r.earlierAttempts[header.Key] = header.GetAttempt(r.log.Volume.Salt), header.Layout.ListEarlierAttempts(record.Bytes)
		}
	})
	record.Release()
	var delay time.Duration
	r.runLocked(func() {
		delay = max(time.Until(r.linkIdleAt), 0) + r.transferTime
		r.linkIdleAt, r.recordCount = time.Now().Add(delay), r.recordCount+1
	})
	r.sentCount++
	r.startConfirmations(delay + roundTrip)
}

func (r *fakeReplicas) Close() {}

func (r *fakeReplicas) waitWhile(condition func() bool) {
	for condition() && r.log.GetStatus().Failure == nil {
		time.Sleep(pollInterval)
	}
}

func (r *fakeReplicas) startConfirmations(linkDelay time.Duration) {
	count, sentAt := r.sentCount, time.Now()
	replicaCount := r.log.Volume.CountWriteReplicas(cluster.SiteA)
	for index := range 2 * replicaCount {
		site, position := cluster.Site(index/replicaCount), index%replicaCount
		node := r.log.Volume.ListWriteReplicas(site)[position].Node
		go func() {
			if site == cluster.SiteB {
				time.Sleep(linkDelay)
				r.waitWhile(func() bool {
					return r.relaysOneRecord.Load() && r.log.GetStatus().Oldest.AppendedAt.Before(sentAt) && count > 0
				})
				r.log.RecordDelivery(int(count))
			}
			r.waitWhile(func() bool { return r.getFault(node).isPaused || site == cluster.SiteB && r.GetOutage() != nil })
			fault := r.getFault(node)
			if fault.isFailing || fault.isPaused {
				r.log.RecordProgress(site, position, 0, errors.New("injected failure"))
				return
			}
			var delay time.Duration
			r.runLocked(func() {
				delay = max(time.Until(r.storeIdleAt[index]), 0) + fault.serviceTime
				r.storeIdleAt[index] = time.Now().Add(delay)
			})
			time.Sleep(delay + syncTime + fault.extraDelay)
			r.runLocked(func() {
				for key := (cluster.NeedleKey{Volume: r.log.Volume.ID, Sequence: count - 1}); key.Sequence < count && r.holderMasks[key]>>index&1 == 0; key.Sequence-- {
					r.holderMasks[key] |= 1 << index
				}
			})
			r.log.RecordProgress(site, position, count, nil)
		}()
	}
}

func (f *fixture) tryAppend(length int) (cluster.NeedleKey, error) {
	builder := needletest.NewRecordBuilder(make([]byte, length), "")
	defer builder.Release()
	receipt, err := f.Append(f.t.Context(), builder)
	return receipt.Needle, err
}

// appendDurably asserts that an append succeeds, and only after two stores in each site have confirmed it.
func (f *fixture) appendDurably(length int) cluster.NeedleKey {
	key, err := f.tryAppend(length)
	assert.NoError(f.t, err)
	f.runLocked(func() {
		mask := uint(f.holderMasks[key])
		assert.GreaterOrEqual(f.t, min(bits.OnesCount(mask>>f.writeReplicaCount), bits.OnesCount(mask%(1<<f.writeReplicaCount))), cluster.ReplicasPerSite)
	})
	return key
}

const allHolders = 0b1111

// openBothVolumes leaves the primary on a0, a1, b0 and b1, and the spare on the next stores.
func (f *fixture) openBothVolumes() {
	f.appendDurably(1)
	time.Sleep(time.Second)
}

type outcome struct {
	key     cluster.NeedleKey
	latency time.Duration
}

// appendImages starts count appends at a fixed interval, and waits for them.
func (f *fixture) appendImages(count int, interval time.Duration) []outcome {
	outcomes := make([]outcome, count)
	var appends sync.WaitGroup
	for index := range outcomes {
		start := time.Now()
		appends.Go(func() { outcomes[index] = outcome{f.appendDurably(1000), time.Since(start)} })
		time.Sleep(interval)
	}
	appends.Wait()
	return outcomes
}

func countSlowerThan(outcomes []outcome, limit time.Duration) int {
	return len(slices.DeleteFunc(slices.Clone(outcomes), func(o outcome) bool { return o.latency <= limit }))
}

func (f *fixture) assertVolumeCounts(openedCount, sealedCount int) {
	f.t.Helper()
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	assert.Equal(f.t, []int{openedCount, sealedCount}, []int{len(f.routes), len(f.seals)}, "opened and sealed volumes")
}
