package readiness

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	sampleSize = 16
	// While nothing is wrong, a round probes only one sampled volume in screeningStride.
	screeningStride = 8
	probeTimeout    = 500 * time.Millisecond
	// slowLatency is far above any round trip within a site.
	slowLatency = 100 * time.Millisecond
	// probeSequence lies beyond the needles of any volume, and so never has a tombstone.
	probeSequence = 1 << 23
	// extraStoreCount bounds the stores that a round probes besides the holders of the sample.
	extraStoreCount = 4
)

// probeRound is the outcome of one check of the sampled volumes.
type probeRound struct {
	mutex                        sync.Mutex
	volumeCount, unreadableCount int
	// The remaining fields concern the calls to other nodes that the directory considers healthy.
	callCount, slowCount int
	responders           []cluster.Node
}

func (r *probeRound) isUnanswered() bool { return r.callCount > 0 && len(r.responders) == 0 }

// probeSample probes the whole sample, unless the gateway is healthy and a rotating part of it answers promptly.
func (m *Monitor) probeSample(ctx context.Context) *probeRound {
	if m.IsHealthy() && m.GetReadProblem() == "" && !m.wasSlow {
		var part []cluster.VolumeID
		m.roundCount++
		for offset := 0; offset < len(m.sample); offset += screeningStride {
			part = append(part, m.sample[(m.roundCount+offset)%len(m.sample)])
		}
		screeningCtx, cancel := context.WithTimeout(ctx, slowLatency)
		defer cancel()
		if round := m.probeVolumes(screeningCtx, part); round.unreadableCount == 0 && round.callCount > 0 && len(round.responders) == round.callCount {
			return round
		}
	}
	// Stores that answer late may be overloaded, and the probes of all withdrawn gateways would keep them so.
	if m.GetReadProblem() != "" {
		wakeup.Sleep(ctx, m.probeBackoff)
	}
	start := time.Now()
	round := m.probeVolumes(ctx, m.sample)
	if m.probeBackoff = 0; len(round.responders) > 0 && 2*round.slowCount > round.callCount {
		m.probeBackoff = 2 * min(time.Since(start), 2*probeTimeout)
	}
	wasUnanswered := m.wasUnanswered // further probes would delay the first round, which withdraws an isolated gateway
	if m.wasUnanswered = round.isUnanswered(); m.wasUnanswered && wasUnanswered {
		m.probeRandomStores(ctx, round)
	}
	return round
}

// probeRandomStores distinguishes isolation from dead holders with healthy records, as a restore with skipped stores
// leaves them. A store without the volume answers errcode.ErrNotHeld, which makes it a responder.
func (m *Monitor) probeRandomStores(ctx context.Context, round *probeRound) {
	key := cluster.NeedleKey{Volume: m.sample[0], Sequence: probeSequence}
	countConcurrently(m.sampleOtherStores(), func(store *metadata.NodeRecord) bool { return m.probeHolder(ctx, store, key, round) })
}

func (m *Monitor) sampleOtherNodes(isEligible func(*metadata.NodeRecord) bool) []*metadata.NodeRecord {
	records := slices.DeleteFunc(m.Routes.ListNodes(), func(record *metadata.NodeRecord) bool {
		return record.Node.Endpoint == m.Endpoint || record.Health != cluster.Healthy || !isEligible(record)
	})
	rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	return records[:min(len(records), extraStoreCount)]
}

func (m *Monitor) sampleOtherStores() []*metadata.NodeRecord {
	return m.sampleOtherNodes(func(record *metadata.NodeRecord) bool { return len(record.Node.Disks) > 0 })
}

func (m *Monitor) sampleOtherGateways() (gateways []cluster.Node) {
	for _, record := range m.sampleOtherNodes(func(record *metadata.NodeRecord) bool { return record.Node.URL != "" && !record.Removed }) {
		gateways = append(gateways, record.Node)
	}
	return gateways
}

// probeVolumes asks the holders of each volume for a lease check, which reads no disk.
func (m *Monitor) probeVolumes(ctx context.Context, volumes []cluster.VolumeID) *probeRound {
	round := &probeRound{volumeCount: len(volumes)}
	round.unreadableCount = countConcurrently(volumes, func(volume cluster.VolumeID) bool {
		key := cluster.NeedleKey{Volume: volume, Sequence: probeSequence}
		return !isReadable(m.Routes.LocateNeedle(key), func(holder *metadata.NodeRecord) bool { return m.probeHolder(ctx, holder, key, round) })
	})
	return round
}

func isReadable(location routes.Location, probe func(*metadata.NodeRecord) bool) bool {
	return slices.ContainsFunc(location.Holders, probe) || location.Stripe != nil && countConcurrently(location.Fragments, probe) >= location.Stripe.GetWidth()
}

func (m *Monitor) probeHolder(ctx context.Context, holder *metadata.NodeRecord, key cluster.NeedleKey, round *probeRound) bool {
	if holder == nil || holder.Health == cluster.Down {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	start := time.Now()
	err := m.CheckLease(ctx, holder.Node.Endpoint, key)
	if holder.Node.Endpoint != m.Endpoint && holder.Health == cluster.Healthy {
		round.mutex.Lock()
		defer round.mutex.Unlock()
		if round.callCount++; time.Since(start) > slowLatency {
			round.slowCount++
		}
		if errcode.GetCode(err) != errcode.Unavailable {
			round.responders = append(round.responders, holder.Node)
		}
	}
	return err == nil
}

// hasHealthyMajority reports whether most of gateways state now that they are healthy.
func (m *Monitor) hasHealthyMajority(ctx context.Context, gateways []cluster.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	gateways = slices.DeleteFunc(slices.Clone(gateways), func(node cluster.Node) bool { return node.URL == "" })
	return 2*countConcurrently(gateways, func(node cluster.Node) bool { return m.IsPeerHealthy(ctx, node.Endpoint) }) > len(gateways)
}

func countConcurrently[T any](elements []T, isCounted func(T) bool) int {
	var count atomic.Int64
	var calls sync.WaitGroup
	for _, element := range elements {
		calls.Go(func() {
			if isCounted(element) {
				count.Add(1)
			}
		})
	}
	calls.Wait()
	return int(count.Load())
}
