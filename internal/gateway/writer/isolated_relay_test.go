package writer

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/replication"
)

// stallingReplicas was opened before the cut, after which the unreachable replicas are silent and report no error.
type stallingReplicas struct {
	partitionedReplicas
	isCut *atomic.Bool
}

func (r *stallingReplicas) SendRecord(record buffer.Ref) {
	current := r.partitionedReplicas
	if r.sentCount++; !r.isCut.Load() {
		current.unreachable = replication.ReplicaSet{}
	}
	current.SendRecord(record)
}

// prepareIsolatedRelay makes one of site b's three stores a relay. Setting the result cuts it from the other two.
func (f *fixture) prepareIsolatedRelay(storeIndex, relayIndex int) *atomic.Bool {
	var isCut atomic.Bool
	partitions := [3]int{1 - relayIndex, 1 - relayIndex, 1 - relayIndex}
	partitions[storeIndex], f.storesPerSite = relayIndex, len(partitions)
	f.options.OpenReplicas = func(log *replication.Log, route replication.Route) replication.Replicas {
		f.runLocked(func() { f.routes = append(f.routes, route) })
		if isCut.Load() {
			return openPartitionedReplicas(log, route.RelayIndex, func(index int) int { return partitions[index] })
		}
		(&partitionedReplicas{log: log}).scheduleConfirmations(0)
		replicas := &stallingReplicas{partitionedReplicas{log: log}, &isCut}
		for position, replica := range log.Volume.WriteReplicas[cluster.SiteB] {
			replicas.unreachable[cluster.SiteB][position] = partitions[replica.Node[1]-'0'] != route.RelayIndex
		}
		return replicas
	}
	return &isCut
}

func TestUploadAvoidsAnIsolatedRelayOfASmallSite(t *testing.T) {
	for storeIndex := range 3 {
		for relayIndex := range 2 {
			for _, contentBytes := range []int{1, 2 << 20} {
				t.Run(fmt.Sprint(storeIndex, relayIndex, contentBytes), func(t *testing.T) {
					runWithWriter(t, func(t *testing.T, f *fixture) {
						isCut := f.prepareIsolatedRelay(storeIndex, relayIndex)
						for range 60 {
							start := time.Now()
							_, err := f.tryAppend(contentBytes)
							require.NoError(t, err)
							require.Less(t, time.Since(start), 10*time.Second)
							time.Sleep(time.Second)
							isCut.Store(true)
						}
					})
				})
			}
		}
	}
}
