package harness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// shardFile is a shard's data file on a node's disk.
type shardFile struct {
	node, directory string
	name            volume.Name
}

// siteVolume is one site's share of a volume.
type siteVolume struct {
	site   string
	volume cluster.VolumeID
}

// ListFiles returns the paths of the files in a process's data directory.
func ListFiles(process clusterfile.Process) (paths []string, err error) {
	err = filepath.WalkDir(process.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// listShards also returns the files that belong to no finished shard.
func (c *Cluster) listShards() (shards map[siteVolume][]shardFile, partialFiles []string, err error) {
	shards = map[siteVolume][]shardFile{}
	for _, site := range c.Sites {
		for _, node := range site.Nodes {
			paths, err := ListFiles(node)
			if err != nil {
				return nil, nil, err
			}
			for _, path := range paths {
				name, suffix, isShard := volume.ParseFileName(filepath.Base(path))
				if !isShard {
					continue
				}
				if suffix == volume.DataSuffix {
					key := siteVolume{site.Name, name.Volume}
					shards[key] = append(shards[key], shardFile{node.Name, filepath.Dir(path), name})
				} else if _, err := os.Stat(strings.TrimSuffix(path, suffix) + volume.DataSuffix); err != nil || suffix != volume.IndexSuffix {
					partialFiles = append(partialFiles, path)
				}
			}
		}
	}
	return shards, partialFiles, nil
}

// FindHolder returns a node of site that has a shard of an upload's volume. Placement follows load and latency, so a
// test cannot assume that a given node has any.
func (c *Cluster) FindHolder(site cluster.Site, upload history.Event) (holder clusterfile.Process) {
	c.T.Helper()
	WaitUntil(c.T, "a node holds "+upload.ID, func() error {
		shards, _, err := c.listShards()
		files := shards[siteVolume{c.Sites[site].Name, c.parseID(upload).Needle.Volume}]
		for _, holder = range c.Sites[site].Nodes {
			if slices.ContainsFunc(files, func(file shardFile) bool { return file.node == holder.Name }) {
				return nil
			}
		}
		return errors.Join(errors.New("no node has a file of its volume"), err)
	})
	return holder
}

// WaitUntilRedundant reads the stores' files directly until each site holds every live object in two
// intact replicas or one intact stripe on distinct machines, with no surplus shard and no partial file. It returns the
// number of stripes.
func (c *Cluster) WaitUntilRedundant() (stripeCount int) {
	c.T.Helper()
	verified := map[string]bool{}
	WaitUntil(c.T, "the disks hold full redundancy and no partial file", func() (err error) {
		stripeCount, err = c.checkRedundancy(verified)
		return err
	})
	return stripeCount
}

func (c *Cluster) parseID(upload history.Event) objectid.ID {
	id, err := objectid.Parse(upload.ID)
	require.NoError(c.T, err)
	return id
}

// checkRedundancy skips the sets of shards in verified, and adds those that it finds intact.
func (c *Cluster) checkRedundancy(verified map[string]bool) (stripeCount int, err error) {
	liveNeedles := map[cluster.VolumeID][]cluster.Sequence{}
	live, _ := history.SplitUploads(c.GetEvents())
	for _, upload := range live {
		needle := c.parseID(upload).Needle
		liveNeedles[needle.Volume] = append(liveNeedles[needle.Volume], needle.Sequence)
	}
	shards, partialFiles, err := c.listShards()
	if err != nil {
		return 0, err
	}
	for id := range liveNeedles {
		for _, site := range c.Sites {
			if key := (siteVolume{site.Name, id}); shards[key] == nil {
				return 0, fmt.Errorf("site %s has no copy of volume %s", site.Name, id)
			}
		}
	}
	var failures []error
	thirdReplicaCounts := map[string]int64{}
	for key, files := range shards {
		if len(files) == cluster.MaxWriteReplicasPerSite {
			thirdReplicaCounts[key.site]++
		}
		if fingerprint := fmt.Sprint(files); !verified[fingerprint] {
			if err := verifyShards(c.T.Context(), files, liveNeedles[key.volume]); err != nil {
				failures = append(failures, fmt.Errorf("volume %s in site %s: %w", key.volume, key.site, err))
				continue
			}
			verified[fingerprint] = true
		}
		if len(files) >= cluster.NarrowFragments {
			stripeCount++
		}
	}
	if len(failures) == 0 && len(thirdReplicaCounts) > 0 {
		failures = append(failures, c.checkOpenVolumeCounts(thirdReplicaCounts))
	}
	if len(partialFiles) > 0 {
		failures = append(failures, fmt.Errorf("partial files: %v", partialFiles))
	}
	return stripeCount, errors.Join(failures[:min(len(failures), 10)]...)
}

// checkOpenVolumeCounts fails if a site has more volumes with a third write replica than open ones.
func (c *Cluster) checkOpenVolumeCounts(thirdReplicaCounts map[string]int64) error {
	var status admin.Status
	output, _ := c.GetShell().TryCommand("status", "--json") // an unhealthy cluster has a status too
	if err := json.Unmarshal([]byte(output), &status); err != nil {
		return fmt.Errorf("parse the status %q: %w", output, err)
	}
	for _, site := range status.Sites {
		if count := thirdReplicaCounts[site.Name]; count > site.Volumes.Unsealed {
			return fmt.Errorf("site %s has %d volumes with three replicas, and %d open ones", site.Name, count, site.Volumes.Unsealed)
		}
	}
	return nil
}

// verifyShards checks one site's shards of a volume.
func verifyShards(ctx context.Context, files []shardFile, liveNeedles []cluster.Sequence) error {
	var infos []cluster.ShardInfo
	var nodes []string
	for _, file := range files {
		info, err := verifyShard(ctx, file, liveNeedles)
		if err != nil {
			return fmt.Errorf("copy %s on %s: %w", file.name.Shard, file.node, err)
		}
		if slices.Contains(nodes, file.node) {
			return fmt.Errorf("%s holds two copies", file.node)
		}
		infos, nodes = append(infos, info), append(nodes, file.node)
	}
	expectedCount := infos[0].Stripe.CountFragments()
	if infos[0].Form == cluster.Replica {
		expectedCount = cluster.ReplicasPerSite
	}
	writeReplicas := map[cluster.ShardID]bool{}
	for _, info := range infos {
		if info.WriteReplica {
			writeReplicas[info.Shard] = true
		}
	}
	if len(infos) == cluster.MaxWriteReplicasPerSite && len(writeReplicas) == len(infos) {
		return nil
	}
	// A volume without live objects needs no redundancy.
	if len(infos) > expectedCount || len(infos) < expectedCount && len(liveNeedles) > 0 {
		return fmt.Errorf("copies are on %v, expected %d", nodes, expectedCount)
	}
	for index, info := range infos {
		isRepeated := slices.ContainsFunc(infos[:index], func(other cluster.ShardInfo) bool { return other.Fragment == info.Fragment })
		if info.Stripe != infos[0].Stripe || info.Form != cluster.Replica && isRepeated {
			return fmt.Errorf("copies on %v are neither replicas nor the fragments of one stripe", nodes)
		}
	}
	return nil
}

// verifyShard checks that a shard holds, intact, each of the live needles that its form requires.
func verifyShard(ctx context.Context, file shardFile, liveNeedles []cluster.Sequence) (cluster.ShardInfo, error) {
	opened, err := volume.NewDisk(vfs.OS{}, file.directory, volume.Options{ReadOnly: true}).Open(file.name)
	if err != nil {
		return cluster.ShardInfo{}, err
	}
	defer opened.Close()
	info := opened.GetInfo()
	report, err := opened.Verify(ctx, nil)
	if err != nil {
		return info, err
	}
	if len(report.BadRanges) > 0 {
		return info, fmt.Errorf("%d parity blocks are bad", len(report.BadRanges))
	}
	for _, sequence := range liveNeedles {
		if info.Form != cluster.Replica && info.Stripe.FindFragment(sequence) != int(info.Fragment) {
			continue
		}
		if _, err := opened.ReadNeedle(sequence, 0, 0); err != nil {
			return info, fmt.Errorf("needle %d: %w", sequence, err)
		}
		if slices.Contains(report.BadNeedles, sequence) {
			return info, fmt.Errorf("needle %d is corrupt", sequence)
		}
	}
	return info, nil
}
