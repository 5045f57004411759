package scale

import (
	"fmt"
	"math/bits"
	"math/rand/v2"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/node"
)

const (
	// A full volume is a 32 GiB stripe. A small one was sealed early by a restart, and stays replicated.
	fullNeedleCount  = 100_000
	smallNeedleCount = 64
	meanNeedleBytes  = 342_000
	diskBytes        = 64 << 40
	nodesPerRack     = 20
	createdUnix      = 1_750_000_000
	// preloadedProcess is the process of every node before the first start.
	preloadedProcess = 1
)

// Independent streams of hashValues.
const (
	streamPlacement = iota
	streamShard
	streamDisk
	streamTombstones
	streamVolume
)

var keys = []cluster.Key{{Site: cluster.SiteA, Secret: [32]byte{1}}, {Site: cluster.SiteB, Secret: [32]byte{2}}}

// model derives every record from its index, so that the preloaded state and the simulated stores agree without
// sharing data. Site a has allocated all volumes.
type model struct {
	NodeCount, DisksPerNode int
	// One in FullInterval of the volumes is full.
	VolumeCount, FullInterval int
	// NodeAddress is the RPC address of every simulated node.
	NodeAddress string
}

// getNodeAddress returns the address of the site's first member, where a call to a node fails in the handshake.
func getNodeAddress(config node.ProcessConfig) string { return config.DirectoryMembers[0] }

func (m model) validate() error {
	if m.NodeCount < cluster.NarrowFragments || min(m.DisksPerNode, m.FullInterval) < 1 || m.VolumeCount < m.NodeCount*m.DisksPerNode {
		return fmt.Errorf("model is %+v, expected at least %d nodes, one disk per node and one volume per disk", m, cluster.NarrowFragments)
	}
	return nil
}

// shardRef names one shard of a volume in a site.
type shardRef struct {
	volumeIndex uint32
	shardIndex  uint8
}

var firstVolumeID = cluster.NewVolumeID(keys[cluster.SiteA].GetIncarnation(), 0)

func getVolumeID(index int) cluster.VolumeID { return firstVolumeID + cluster.VolumeID(index) }

// hashValues chains the finalizer of SplitMix64.
func hashValues(values ...int) (hash uint64) {
	for _, value := range values {
		hash += uint64(value) + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}

func (m model) isFull(volumeIndex int) bool { return volumeIndex%m.FullInterval == 0 }

func (m model) countFullVolumes() int { return (m.VolumeCount + m.FullInterval - 1) / m.FullInterval }

func (m model) countObjects() int {
	return m.countFullVolumes()*(fullNeedleCount-smallNeedleCount) + m.VolumeCount*smallNeedleCount
}

func (m model) getShape(volumeIndex int) (needleCount cluster.Sequence, shardCount int) {
	if m.isFull(volumeIndex) {
		return fullNeedleCount, cluster.NarrowFragments
	}
	return smallNeedleCount, cluster.ReplicasPerSite
}

// getVersion returns the version of the preloaded state. Routes come first, and then nodes and tombstones.
func (m model) getVersion() uint64 { return uint64(m.VolumeCount + m.NodeCount + 1) }

// drawNeedle returns a uniformly random object.
func (m model) drawNeedle() cluster.NeedleKey {
	volumeIndex := rand.N(m.VolumeCount)
	if rand.N(m.countObjects()) >= m.VolumeCount*smallNeedleCount {
		volumeIndex -= volumeIndex % m.FullInterval
	}
	needleCount, _ := m.getShape(volumeIndex)
	return cluster.NeedleKey{Volume: getVolumeID(volumeIndex), Sequence: rand.N(needleCount)}
}

// getDiskID ascends with diskIndex, as the tables require.
func getDiskID(site cluster.Site, diskIndex int) cluster.DiskID {
	return cluster.DiskID(uint64(diskIndex+1)<<44 | hashValues(streamDisk, int(site), diskIndex)>>20)
}

func (m model) buildNode(site cluster.Site, nodeIndex int, process cluster.ProcessID) cluster.Node {
	name := fmt.Sprintf("%s-simulated-%06d", site, nodeIndex)
	node := cluster.Node{
		Name: name, Process: process, Endpoint: cluster.Endpoint{Site: site, Address: m.NodeAddress}, URL: "http://" + m.NodeAddress,
		Machine: name, Rack: fmt.Sprint("rack-", nodeIndex%m.countRacks()),
	}
	for offset := range m.DisksPerNode {
		node.Disks = append(node.Disks, getDiskID(site, nodeIndex*m.DisksPerNode+offset))
	}
	return node
}

func (m model) countRacks() int { return max(m.NodeCount/nodesPerRack, 1) }

// placeShard returns a disk index. The shards of a volume are on distinct nodes, and in distinct racks if there are enough
// equal ones. The leader would otherwise keep starting jobs, which the simulated nodes refuse.
func (m model) placeShard(site cluster.Site, volumeIndex, shardIndex int) int {
	hash := hashValues(streamPlacement, int(site), volumeIndex)
	rackCount := m.countRacks()
	rackStride := 1 + int(hash>>40)%max(rackCount/cluster.NarrowFragments, 1)
	stride := rackStride + rackCount*(int(hash>>56)%(m.NodeCount/rackCount/cluster.NarrowFragments))
	nodeIndex := (int(uint32(hash)) + shardIndex*stride) % m.NodeCount
	return nodeIndex*m.DisksPerNode + int(hash>>32+uint64(shardIndex))%m.DisksPerNode
}

// listDiskShards returns the shards on each disk from firstDisk up to endDisk, in the order of their volumes.
func (m model) listDiskShards(site cluster.Site, firstDisk, endDisk int) [][]shardRef {
	shards := make([][]shardRef, endDisk-firstDisk)
	for volumeIndex := range m.VolumeCount {
		_, shardCount := m.getShape(volumeIndex)
		for shardIndex := range shardCount {
			if disk := m.placeShard(site, volumeIndex, shardIndex); disk >= firstDisk && disk < endDisk {
				shards[disk-firstDisk] = append(shards[disk-firstDisk], shardRef{uint32(volumeIndex), uint8(shardIndex)})
			}
		}
	}
	return shards
}

// buildShard omits DroppedCount, which needs the volume's tombstones.
func (m model) buildShard(site cluster.Site, ref shardRef) state.Shard {
	volumeIndex, shardIndex := int(ref.volumeIndex), int(ref.shardIndex)
	stored := state.Shard{
		ID:   cluster.ShardID(hashValues(streamShard, int(site), volumeIndex, shardIndex)),
		Disk: getDiskID(site, m.placeShard(site, volumeIndex, shardIndex)), Generation: 1,
		End: smallNeedleCount, SizeBytes: smallNeedleCount * meanNeedleBytes,
	}
	if m.isFull(volumeIndex) {
		const quarter = fullNeedleCount / cluster.NarrowWidth
		stored.Stripe = &cluster.Stripe{ID: cluster.JobID(hashValues(streamVolume, volumeIndex))}
		for index := range cluster.NarrowWidth + 1 {
			stored.Stripe.Bounds[index] = cluster.Sequence(index * quarter)
		}
		stored.Fragment, stored.SizeBytes = ref.shardIndex, quarter*meanNeedleBytes
		stored.End = stored.Stripe.Bounds[min(shardIndex+1, cluster.NarrowWidth)]
	}
	return stored
}

// buildVolume returns a sealed and settled volume without shards. The leader would keep trying to read the last needles of
// an unsettled one.
func (m model) buildVolume(volumeIndex int) *state.Volume {
	volume := &state.Volume{Revision: 1, SealedUnix: createdUnix, Generation: 1, FeedVersion: uint64(volumeIndex + 1)}
	volume.Sealed = true
	volume.FinalLength, _ = m.getShape(volumeIndex)
	volume.TracksOutcomes, volume.SettledCount, volume.ReportedCount = true, volume.FinalLength, volume.FinalLength
	volume.Volume = cluster.Volume{ID: getVolumeID(volumeIndex), Salt: uint32(hashValues(streamVolume, volumeIndex)), CreatedUnix: createdUnix}
	return volume
}

// buildStoredVolume returns a site's record of a volume whose deleted needles have been compacted away.
func (m model) buildStoredVolume(site cluster.Site, volumeIndex int, nodes *[2][]cluster.Node) *state.Volume {
	volume := m.buildVolume(volumeIndex)
	for originalSite := range volume.Volume.WriteReplicas {
		for index := range cluster.ReplicasPerSite {
			hash := hashValues(streamVolume, volumeIndex, originalSite, index)
			holder := nodes[originalSite][hash%uint64(m.NodeCount)]
			volume.Volume.WriteReplicas[originalSite][index] = cluster.WriteReplica{
				Shard: cluster.ShardID(hash), Disk: holder.Disks[0], Node: holder.Name, Process: cluster.ProcessID(bits.Reverse64(hash)),
			}
		}
	}
	writer := volume.Volume.WriteReplicas[cluster.SiteA][0]
	volume.Volume.WriterNode, volume.Volume.WriterProcess = writer.Node, writer.Process
	tombstones := m.buildTombstones(volumeIndex)
	_, shardCount := m.getShape(volumeIndex)
	for shardIndex := range shardCount {
		stored := m.buildShard(site, shardRef{uint32(volumeIndex), uint8(shardIndex)})
		var start cluster.Sequence
		if stored.Stripe != nil && shardIndex < cluster.NarrowWidth {
			start = stored.Stripe.Bounds[shardIndex]
		}
		stored.DroppedCount = uint32(tombstones.CardinalityInRange(uint64(start), uint64(stored.End)))
		volume.Shards = append(volume.Shards, stored)
	}
	return volume
}

// buildTombstones deletes each needle with probability 1/4.
func (m model) buildTombstones(volumeIndex int) *roaring.Bitmap {
	needleCount, _ := m.getShape(volumeIndex)
	random := rand.NewPCG(streamTombstones, hashValues(volumeIndex))
	words := make([]uint64, needleCount/64)
	for index := range words {
		words[index] = random.Uint64() & random.Uint64() //nolint:staticcheck // the two calls differ
	}
	return roaring.FromDense(words, false)
}
