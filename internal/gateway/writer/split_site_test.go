package writer

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/replication"
)

// partitionedReplicas confirms each record on the replicas that the relay reaches. The others fail after dialTimeout.
type partitionedReplicas struct {
	log         *replication.Log
	unreachable replication.ReplicaSet
	sentCount   cluster.Sequence
}

func openPartitionedReplicas(log *replication.Log, relayPartition int, getPartition func(storeIndex int) int) replication.Replicas {
	const dialTimeout = 3 * time.Second
	r := &partitionedReplicas{log: log}
	for position, replica := range log.Volume.WriteReplicas[cluster.SiteB] {
		if storeIndex, _ := strconv.Atoi(replica.Node[1:]); getPartition(storeIndex) != relayPartition {
			r.unreachable[cluster.SiteB][position] = true
			time.AfterFunc(dialTimeout+time.Duration(position), func() { log.RecordProgress(cluster.SiteB, position, 0, errors.New("dial timeout")) })
		}
	}
	r.scheduleConfirmations(0)
	return r
}

func (r *partitionedReplicas) scheduleConfirmations(recordCount cluster.Sequence) {
	time.AfterFunc(roundTrip, func() {
		r.log.RecordDelivery(int(recordCount))
		for index := range 4 {
			if site, position := cluster.Site(index/2), index%2; !r.unreachable[site][position] {
				r.log.RecordProgress(site, position, recordCount, nil)
			}
		}
	})
}

func (r *partitionedReplicas) SendRecord(record buffer.Ref) {
	record.Release()
	r.sentCount++
	r.scheduleConfirmations(r.sentCount)
}

func (r *partitionedReplicas) Close() {}

func TestUploadsResumeWhileTheOtherSiteIsPartitioned(t *testing.T) {
	// Each digit of a layout is the partition of one store of site b.
	for _, layout := range []string{"001", "010", "100", "0011", "0101", "0110", "000111", "010101", "00001111", "01100110"} {
		for _, relayPartitions := range [][2]int{{0, 0}, {0, 1}, {1, 0}} {
			for _, interval := range []time.Duration{50 * time.Millisecond, time.Second} {
				t.Run(fmt.Sprint(layout, relayPartitions, interval), func(t *testing.T) {
					runWithWriter(t, func(t *testing.T, f *fixture) {
						f.storesPerSite = len(layout)
						f.options.OpenReplicas = func(log *replication.Log, route replication.Route) replication.Replicas {
							f.runLocked(func() { f.routes = append(f.routes, route) })
							return openPartitionedReplicas(log, relayPartitions[route.RelayIndex], func(storeIndex int) int { return int(layout[storeIndex] - '0') })
						}
						for range 20 * time.Second / interval {
							go func() { _, _ = f.tryAppend(1) }()
							time.Sleep(interval)
						}
						start := time.Now()
						_, err := f.tryAppend(1)
						require.NoError(t, err)
						require.Equal(t, roundTrip, time.Since(start))
					})
				})
			}
		}
	}
}
