package scale

import (
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// These give tables of about the size that Pebble's last level has.
const (
	volumesPerTable = 100_000
	disksPerTable   = 1000
)

// tableWriter writes one member's tables in parallel.
type tableWriter struct {
	preloader *consensus.Preloader
	paths     []string
	err       error
}

// writeRecords calls write for each index below count, with perTable indexes in each table.
func (t *tableWriter) writeRecords(count, perTable int, write func(writer state.BulkWriter, index int) error) {
	paths := make([]string, (count+perTable-1)/perTable)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for table := range paths {
		group.Go(func() (err error) {
			name := fmt.Sprintf("%d.sst", len(t.paths)+table)
			paths[table], err = t.preloader.WriteTable(name, func(set func(key, value []byte) error) (err error) {
				for index := table * perTable; index < min(count, (table+1)*perTable) && err == nil; index++ {
					err = write(set, index)
				}
				return err
			})
			return err
		})
	}
	t.err = errors.Join(t.err, group.Wait())
	t.paths = append(t.paths, paths...)
}

// preloadMember bootstraps a member with the model's state of its site.
func preloadMember(m model, settings node.DirectoryConfig) (err error) {
	var site cluster.Site
	err = node.CallAsDirectory(settings, func(own, _ *rpc.DirectoryClient) error {
		site = own.Site
		return node.BootstrapDirectory(node.NewSystemEnvironment(), settings)
	})
	if err != nil {
		return err
	}
	preloader, err := consensus.OpenPreloader(settings.DataDirectory, state.NewVersionCollector)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, preloader.Close()) }()
	m.NodeAddress = getNodeAddress(settings.ProcessConfig)
	var nodes [2][]cluster.Node
	for nodeSite := range nodes {
		for index := range m.NodeCount {
			nodes[nodeSite] = append(nodes[nodeSite], m.buildNode(cluster.Site(nodeSite), index, preloadedProcess))
		}
	}
	tables := tableWriter{preloader: preloader}
	tables.writeRecords(m.VolumeCount, volumesPerTable, func(writer state.BulkWriter, index int) error {
		return writer.WriteTombstones(getVolumeID(index), m.getVersion(), metadata.EncodeBitmap(m.buildTombstones(index)))
	})
	tables.writeVolumes(m, site, &nodes)
	tables.writeTopology(m, site, nodes[site])
	if tables.err != nil {
		return tables.err
	}
	return preloader.IngestTables(tables.paths)
}

func (t *tableWriter) writeVolumes(m model, site cluster.Site, nodes *[2][]cluster.Node) {
	t.writeRecords(m.VolumeCount, volumesPerTable, func(writer state.BulkWriter, index int) error {
		return writer.WriteVolume(m.buildStoredVolume(site, index, nodes))
	})
	t.writeRecords(m.VolumeCount, 10*volumesPerTable, func(writer state.BulkWriter, index int) error {
		route := cluster.Route{Volume: getVolumeID(index)}
		_, shardCount := m.getShape(index)
		for shardIndex := range shardCount {
			stored := m.buildShard(site, shardRef{uint32(index), uint8(shardIndex)})
			route.Disks, route.Stripe = append(route.Disks, stored.Disk), stored.Stripe
		}
		return writer.WriteFeedEntry(uint64(index+1), state.FeedEntry{Route: &route})
	})
}

func (t *tableWriter) writeTopology(m model, site cluster.Site, nodes []cluster.Node) {
	shards := m.listDiskShards(site, 0, m.NodeCount*m.DisksPerNode)
	disks := make([]state.Disk, len(shards))
	t.writeRecords(len(disks), disksPerTable, func(writer state.BulkWriter, index int) (err error) {
		disks[index] = state.Disk{ID: getDiskID(site, index), Node: nodes[index/m.DisksPerNode].Name, InventoryProcess: preloadedProcess, HasHashSum: true}
		for _, ref := range shards[index] {
			stored := m.buildShard(site, ref)
			disks[index].ShardCount++
			disks[index].HashSum += metadata.HashShard(m.buildVolume(int(ref.volumeIndex)).GetReport(stored))
			disks[index].StoredBytes += stored.SizeBytes
			err = errors.Join(err, writer.WriteDiskShard(getVolumeID(int(ref.volumeIndex)), stored))
		}
		return err
	})
	t.writeRecords(len(disks), len(disks), func(writer state.BulkWriter, index int) error { return writer.WriteDisk(disks[index]) })

	getFeedVersion := func(index int) uint64 { return uint64(m.VolumeCount + 1 + index) }
	t.writeRecords(len(nodes), len(nodes), func(writer state.BulkWriter, index int) error {
		return writer.WriteFeedEntry(getFeedVersion(index), state.FeedEntry{Node: &metadata.NodeRecord{Node: nodes[index]}})
	})
	t.writeRecords(len(nodes), len(nodes), func(writer state.BulkWriter, index int) error {
		return writer.WriteNode(state.Node{NodeRecord: metadata.NodeRecord{Node: nodes[index]}, FeedVersion: getFeedVersion(index)})
	})

	meta := state.Meta{
		ClusterVersion: cluster.NewestVersion, Incarnation: keys[site].GetIncarnation(), Keys: keys, Peer: keys[site.GetPeer()].GetIncarnation(),
		Imported: metadata.ScanPosition{Complete: true}, Version: m.getVersion(), KeysVersion: 1, FeedVersion: m.getVersion(),
	}
	if site == cluster.SiteA {
		meta.VolumeCounter = uint64(m.VolumeCount)
	}
	meta.VolumeCounts[state.Striped] = int64(m.countFullVolumes())
	meta.VolumeCounts[state.Replicated] = int64(m.VolumeCount - m.countFullVolumes())
	t.writeRecords(1, 1, func(writer state.BulkWriter, _ int) error { return writer.WriteMeta(meta) })
}
