package directory

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
)

// gatewaySampleLifetime keeps a scan of all nodes off the path of a write, and lets concurrent writes share a gateway's sync.
const gatewaySampleLifetime = time.Second

// gatewaySample is a result of listGateways.
type gatewaySample struct {
	endpoints []cluster.Endpoint
	sampledAt time.Time
}

// listGateways returns the healthy gateways of this site in a random order, and then the others.
func (d *Directory) listGateways() []cluster.Endpoint {
	var healthy, others []cluster.Endpoint
	d.state.ReadTopology(func(topology *replicated.Topology) {
		for _, node := range topology.Nodes {
			switch {
			case node.Removed || node.Node.URL == "":
			case node.Health == cluster.Healthy:
				healthy = append(healthy, node.Node.Endpoint)
			default:
				others = append(others, node.Node.Endpoint)
			}
		}
	})
	rand.Shuffle(len(healthy), func(i, j int) { healthy[i], healthy[j] = healthy[j], healthy[i] })
	return slices.Concat(healthy, others)
}

// SampleLogGateways implements table.Directory.
func (d *Directory) SampleLogGateways() []cluster.Endpoint {
	sample := d.nameLogGateways.Load()
	if sample == nil || len(sample.endpoints) == 0 || time.Since(sample.sampledAt) >= gatewaySampleLifetime {
		sample = &gatewaySample{endpoints: d.listGateways(), sampledAt: time.Now()}
		d.nameLogGateways.Store(sample)
	}
	return sample.endpoints
}
