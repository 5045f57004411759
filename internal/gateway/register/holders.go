package register

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

const holderCount = 3

// ChooseHolders selects a register's holders among a site's nodes by rendezvous hashing, on distinct machines if possible.
// Health plays no part, so that all gateways agree. A node that joins or leaves changes at most one holder.
func ChooseHolders(key protocol.RegisterKey, nodes []*metadata.NodeRecord) (holders []cluster.Endpoint) {
	scores := make([]uint64, len(nodes))
	for index, record := range nodes {
		var mixer rand.PCG
		mixer.Seed(binary.LittleEndian.Uint64(key[:]), uint64(crc32.ChecksumIEEE([]byte(record.Node.Name))))
		if !record.Removed {
			scores[index] = mixer.Uint64()>>1 | 1
		}
	}
	var machines []string
	for range holderCount {
		best, bestScore := 0, uint64(0)
		for index, score := range scores {
			if score != 0 && !slices.Contains(machines, nodes[index].Node.Machine) {
				score |= 1 << 63
			}
			if score > bestScore {
				best, bestScore = index, score
			}
		}
		if bestScore == 0 {
			break
		}
		holders, machines, scores[best] = append(holders, nodes[best].Node.Endpoint), append(machines, nodes[best].Node.Machine), 0
	}
	return holders
}
