package metadata

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
)

// NewGatewayDisk returns the record that stands for the data_dir of a gateway without a store, which has its delete log.
// generation distinguishes it from the destroyed records of earlier gateways with that name.
func NewGatewayDisk(site cluster.Site, nodeName string, generation uint32) KnownDisk {
	digest := sha256.Sum256([]byte("haystore gateway " + nodeName))
	return KnownDisk{ID: cluster.DiskID(binary.BigEndian.Uint64(digest[:]) ^ uint64(generation)), Site: site, Node: nodeName}
}

// IsGatewayDisk reports whether the record comes from NewGatewayDisk.
func (d KnownDisk) IsGatewayDisk() bool { return d.ID>>32 == NewGatewayDisk(d.Site, d.Node, 0).ID>>32 }
