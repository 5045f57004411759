package harness

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/objectid"
)

const (
	ScenarioRate = 100
	// NoCache makes every read reach a store.
	NoCache = "gateway.reader.cache_size=0"
	// NoRecordCache makes every read in a store reach a file, so that memory cannot hide a needle that the files lack.
	NoRecordCache = "store.cache_size=0"
)

// EagerJobs makes volumes go through every background job within seconds.
var EagerJobs = []string{
	"gateway.writer.volume_idle_timeout=2s",
	"directory.seal_delay=1s",
	"directory.detector.down_after=2s",
	"directory.detector.repair_grace=1s",
	"directory.removal_delay=500ms",
	"directory.convert_after=2s",
	"directory.convert_min_size=128KiB",
	"directory.convert_max_read_rate=1000000",
	"directory.compact_garbage_share=0.1",
	"directory.trash_retention=0s",
	"jobs.scrub_period=20s",
}

// ConvertVolumes is a scenario for ConversionOptions. It ends when each site holds only a stripe of every volume
// that it wrote to.
func ConvertVolumes(c *Cluster) {
	var volumeIDs []cluster.VolumeID
	for _, site := range c.Sites {
		for range 24 {
			id, err := objectid.Parse(c.UploadObject(site.Nodes[0].URL, 300_000).ID)
			require.NoError(c.T, err)
			volumeIDs = append(volumeIDs, id.Needle.Volume)
		}
	}
	WaitUntil(c.T, "the volumes are converted", func() error {
		shards, _, err := c.listShards()
		for _, id := range volumeIDs {
			for _, site := range c.Sites {
				if count := len(shards[siteVolume{site.Name, id}]); err == nil && count != cluster.NarrowFragments && count != 0 {
					return fmt.Errorf("volume %s has %d copies in site %s", id, count, site.Name)
				}
			}
		}
		return err
	})
}

// ConversionOptions give a cluster that converts its volumes within seconds.
var ConversionOptions = Options{NodesPerSite: 7, VolumeSize: 2 * units.MiB, Settings: append([]string{NoCache, NoRecordCache}, EagerJobs...)}
