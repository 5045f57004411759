package replication

import (
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// Route says how a Log's records reach its stores.
type Route struct {
	// Endpoints parallels cluster.Volume.ListWriteReplicas.
	Endpoints  [2][]cluster.Endpoint
	Class      sitelink.Class
	RelayIndex int
}

// Connector connects the logs of one gateway to their stores.
type Connector struct {
	Options
	Link *sitelink.Sender
}

// connectedReplicas implements Replicas.
type connectedReplicas struct {
	local  []*sender
	remote *sitelink.Stream
}

// OpenReplicas starts to create the replicas of log, which can take records at once.
func (c Connector) OpenReplicas(log *Log, route Route) Replicas {
	getTarget := func(site cluster.Site, position int) target {
		volume := log.Volume
		return target{route.Endpoints[site][position], protocol.OpenAppendRequest{
			Volume: volume.ID, Salt: volume.Salt, WriteReplica: volume.ListWriteReplicas(site)[position], ExpiresUnix: volume.ExpiresUnix, StoredWriter: volume.StoredWriter,
		}}
	}
	site, replicas := c.Node.Endpoint.Site, &connectedReplicas{}
	var request relayRequest
	for position := range route.Endpoints[site] {
		local := getTarget(site, position)
		open := newStreamOpener(c.Client, local.Endpoint, openRequest{Replica: local.Request})
		if c.Store != nil && local.Request.WriteReplica.Process == c.Node.Process {
			open = newSinkOpener(c.Store, local.Request)
		}
		replicas.local = append(replicas.local, startSender(open, func(durableCount cluster.Sequence, err error) {
			log.RecordProgress(site, position, durableCount, err)
		}))
	}
	for position := range route.Endpoints[site.GetPeer()] {
		request.Targets = append(request.Targets, getTarget(site.GetPeer(), position))
	}
	header, _ := cbor.Marshal(request) // its types are all encodable
	replicas.remote = c.Link.OpenStream(sitelink.StreamOptions{
		Class: route.Class, RelayIndex: route.RelayIndex, Header: header, OnDelivery: log.RecordDelivery,
		OnStatus: func(status []byte) int { return recordRelayStatus(log, site.GetPeer(), status) },
	})
	return replicas
}

// recordRelayStatus returns the number of records that all stores have confirmed. Another relay needs the others.
func recordRelayStatus(log *Log, site cluster.Site, status []byte) (confirmedCount int) {
	if expected := log.Volume.CountWriteReplicas(site) * progressSize; len(status) != expected {
		log.RecordProgress(site, 0, 0, fmt.Errorf("relay status has %d bytes, expected %d", len(status), expected))
		return 0
	}
	reports := make([]progress, 0, cluster.MaxWriteReplicasPerSite)
	for frame := range slices.Chunk(status, progressSize) {
		reports = append(reports, decodeProgress(frame))
	}
	for position, reported := range reports {
		switch reported.state {
		case stateOpening:
		case stateOpen:
			log.RecordProgress(site, position, reported.durableCount, nil)
		case stateFailed:
			log.RecordProgress(site, position, 0, errReplicaFailed)
		}
	}
	return int(getLeastCount(reports))
}

func (r *connectedReplicas) SendRecord(record buffer.Ref) {
	r.remote.Send(record.Retain())
	for _, s := range r.local {
		s.queueRecord(record.Retain())
	}
	record.Release()
}

func (r *connectedReplicas) Close() {
	r.remote.Close()
	for _, s := range r.local {
		s.stop(errFinished)
	}
}
