package metadata

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/mipic/haystore/internal/cluster"
)

// NewGatewayDisk returns the record that stands for the data_dir of a gateway without a store, which has its delete log.
func NewGatewayDisk(site cluster.Site, nodeName string) KnownDisk {
	digest := sha256.Sum256([]byte("haystore gateway " + nodeName))
	return KnownDisk{ID: cluster.DiskID(binary.BigEndian.Uint64(digest[:])), Site: site, Node: nodeName}
}

// IsGatewayDisk reports whether the record comes from NewGatewayDisk.
func (d KnownDisk) IsGatewayDisk() bool { return d.ID == NewGatewayDisk(d.Site, d.Node).ID }
