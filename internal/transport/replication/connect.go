package replication

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/latency/hedge"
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
	// Resends, unless nil, is the result of NewResendPolicy.
	Resends *hedge.Policy
}

// connectedReplicas implements Replicas.
type connectedReplicas struct {
	local   []*sender
	batcher localBatcher
	remote  *sitelink.Stream
	// deferred and resender may be nil.
	deferred *deferredSender
	resender *resender
}

// OpenReplicas starts to create the replicas of log, which can take records at once.
func (c Connector) OpenReplicas(log *Log, route Route) Replicas {
	getTarget := func(site cluster.Site, position int) target {
		volume := log.Volume
		return target{route.Endpoints[site][position], protocol.OpenAppendRequest{
			Volume: volume.ID, Salt: volume.Salt, WriteReplica: volume.ListWriteReplicas(site)[position], ExpiresUnix: volume.ExpiresUnix, StoredWriter: volume.StoredWriter,
			NewVolumeBytes: log.newVolumeBytes,
		}}
	}
	site, replicas := c.Node.Endpoint.Site, &connectedReplicas{}
	replicas.batcher.getRoundTrip, replicas.batcher.notifySenders = c.Link.GetClearRoundTrip, replicas.notifyLocalSenders
	log.flushRecords = replicas.batcher.flushRecords
	var request relayRequest
	ownPosition := slices.IndexFunc(log.Volume.ListWriteReplicas(site), func(replica cluster.WriteReplica) bool { return c.Store != nil && replica.Process == c.Node.Process })
	var onReceipt func(cluster.Sequence)
	if ownPosition >= 0 {
		own := startSender(newSinkOpener(c.Store, getTarget(site, ownPosition).Request), func(durableCount cluster.Sequence, err error) {
			log.RecordProgress(site, ownPosition, durableCount, err)
		})
		if log.Volume.DefersOwnReplica {
			replicas.deferred = &deferredSender{sender: own}
			onReceipt = replicas.deferred.passRecords
		} else {
			replicas.local = append(replicas.local, own)
		}
	}
	for position := range route.Endpoints[site] {
		if position == ownPosition {
			continue
		}
		local := getTarget(site, position)
		open := newStreamOpener(c.Client, local.Endpoint, openRequest{Replica: local.Request, SendsReceipts: onReceipt != nil}, onReceipt)
		replicas.local = append(replicas.local, startSender(open, func(durableCount cluster.Sequence, err error) {
			if log.RecordProgress(site, position, durableCount, err); onReceipt != nil && !isFailure(err) {
				onReceipt(durableCount)
			}
		}))
	}
	for position := range route.Endpoints[site.GetPeer()] {
		request.Targets = append(request.Targets, getTarget(site.GetPeer(), position))
	}
	header, _ := cbor.Marshal(request) // its types are all encodable
	resender := c.newResender(log, route, header)
	replicas.resender, replicas.remote = resender, c.Link.OpenStream(sitelink.StreamOptions{
		Class: route.Class, RelayIndex: route.RelayIndex, Header: header,
		OnDelivery: func(recordCount int) {
			if log.RecordDelivery(recordCount); resender != nil {
				resender.recordDelivery(cluster.Sequence(recordCount))
			}
		},
		OnStatus: func(status []byte) int {
			confirmedCount := recordRelayStatus(log, site.GetPeer(), status)
			if resender != nil {
				resender.releaseBefore(confirmedCount)
			}
			return int(confirmedCount)
		},
	})
	return replicas
}

// decodeStatus returns replicaCount elements, of which the first has failed after an error.
func decodeStatus(status []byte, replicaCount int) ([]progress, error) {
	replicas := make([]progress, replicaCount)
	if expected := replicaCount * progressSize; len(status) != expected {
		replicas[0].state = stateFailed
		return replicas, fmt.Errorf("relay status has %d bytes, expected %d", len(status), expected)
	}
	for position := range replicas {
		replicas[position] = decodeProgress(status[position*progressSize:])
	}
	return replicas, nil
}

func recordConfirmations(log *Log, site cluster.Site, replicas []progress) {
	for position, replica := range replicas {
		if replica.state == stateOpen {
			log.RecordProgress(site, position, replica.durableCount, replica.getSealRequest())
		}
	}
}

// recordRelayStatus returns the number of records that all stores have confirmed. Another relay needs the others.
func recordRelayStatus(log *Log, site cluster.Site, status []byte) (confirmedCount cluster.Sequence) {
	replicas, err := decodeStatus(status, log.Volume.CountWriteReplicas(site))
	recordConfirmations(log, site, replicas)
	if position := slices.IndexFunc(replicas, progress.hasFailed); position >= 0 {
		log.RecordProgress(site, position, 0, cmp.Or(err, errReplicaFailed))
	}
	return getLeastCount(replicas)
}

func (r *connectedReplicas) SendRecord(record buffer.Ref) {
	if r.resender != nil { // before any reply can refer to the record
		r.resender.addRecord(record.Retain())
	}
	if r.deferred != nil {
		r.deferred.holdRecord(record.Retain())
	}
	r.remote.Send(record.Retain())
	for _, s := range r.local {
		s.queueSilently(record.Retain())
	}
	r.batcher.addRecord(len(record.Bytes))
	record.Release()
}

func (r *connectedReplicas) notifyLocalSenders() {
	for _, s := range r.local {
		s.queued.Notify()
	}
}

func (r *connectedReplicas) Close() {
	if r.resender != nil {
		r.resender.close()
	}
	r.remote.Close()
	for _, s := range r.local {
		s.stop(errFinished)
	}
	if r.deferred != nil {
		r.deferred.stop(errFinished)
		r.deferred.passRecords(cluster.SequenceLimit)
	}
}
