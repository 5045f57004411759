package metadata

import "github.com/mipic/haystore/internal/cluster"

// DurableCount is a writer's report that two write replicas in each site have synced a volume's first NeedleCount needles.
type DurableCount struct {
	Volume      cluster.VolumeID `cbor:"Volume"`
	Salt        uint32           `cbor:"Salt"`
	NeedleCount cluster.Sequence `cbor:"NeedleCount"`
}
