package main

import (
	"math/rand/v2"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
)

const laggingReplicaKind = "lagging-replica"

// crashWhileReplicasLag makes one of three write replicas in each site miss an acknowledged upload. Its gateway or another
// holder then stops.
func crashWhileReplicasLag(f *fault) {
	writer := pickElement(f.listNodes(bothSites...))
	uploadObject := func() history.Event {
		return f.client.UploadObject(writer.getURL(), history.Content{Seed: rand.Uint64(), Size: 100})
	}
	id, err := objectid.Parse(uploadObject().ID)
	if err != nil {
		return
	}
	stopped := writer
	for _, site := range bothSites {
		replicas := filterShards(f.listShards(id.Needle.Volume), func(h shard) bool { return h.WriteReplica && h.machine != nil && h.machine.site == site })
		if len(replicas) != cluster.MaxWriteReplicasPerSite {
			continue
		}
		others := pickElements(filterShards(replicas, func(h shard) bool { return h.machine != writer }), 2)
		f.addTargets(others[0].machine)
		defer addTemporarily(&others[0].disk.hangCount, 1)()
		if drawChance(0.3) {
			stopped = others[len(others)-1].machine
		}
	}
	uploadObject()
	defer f.addTargets(stopped)[0].keepStopped(pickElement([]func(*machine){(*machine).killProcess, (*machine).cutPower}))()
	time.Sleep(time.Millisecond)
	f.checkStatus()
	f.waitForRepair()
}
