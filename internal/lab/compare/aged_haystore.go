package compare

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/bench"
)

// uploadGatewayPortOffset is beyond the ports of a local cluster of 32 nodes per site.
const uploadGatewayPortOffset = 190

// agedHaystore takes uploads through one gateway without a store in each site. That gateway has the upload rate of a
// production server, so its open volumes take their real share of flash and stay open for their real share of a day.
type agedHaystore struct {
	*haystoreSystem
	uploadURLs []string
}

func startAgedHaystore(ctx context.Context, t *testbed, binary string, extraArguments []string) (storageSystem, error) {
	base, err := startHaystoreOnDisks(ctx, t, binary, append(t.getScale().listArguments(), extraArguments...))
	if err != nil {
		return nil, err
	}
	s := &agedHaystore{haystoreSystem: base}
	for index, site := range s.cluster.Sites {
		name, port := site.Name+"-gateway", t.options.basePort+uploadGatewayPortOffset+2*index
		err := copyTOML(s.getConfigPath(site.Nodes[0].Name), s.getConfigPath(name), func(settings map[string]any) {
			delete(settings, "disks")
			settings["name"], settings["machine"], settings["enable_store"] = name, name, false
			settings["data_dir"] = filepath.Join(t.deployment.getClusterDirectory(), name)
			settings["http_listen"], settings["rpc_listen"] = fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
		})
		if err != nil {
			return nil, err
		}
		if _, err := t.deployment.startProcess(syscall.SIGKILL, []string{"GOMAXPROCS=4"}, binary, "node", "--config", s.getConfigPath(name)); err != nil {
			return nil, err
		}
		s.uploadURLs = append(s.uploadURLs, fmt.Sprint("http://127.0.0.1:", port))
	}
	return s, s.waitForUploadGateways(ctx)
}

func (s *agedHaystore) waitForUploadGateways(ctx context.Context) error {
	return s.deployment.waitUntilReady(ctx, func() error {
		for _, url := range s.uploadURLs {
			if _, err := fetchURL(ctx, url+"/readyz/uploads"); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *agedHaystore) getTarget() bench.Target {
	return uploadGatewayTarget{s.haystoreSystem.getTarget(), s.uploadURLs}
}

// loadColdData stores the cold objects in large volumes, and only then scales the volumes and adds the flash disks.
func (s *agedHaystore) loadColdData(ctx context.Context, generator *bench.Generator, objectCount int) error {
	if err := s.storeColdStripes(ctx, generator, objectCount); err != nil {
		return err
	}
	scale := s.getScale()
	err := s.restartProcesses(ctx, s.listMembers(), func(_ int, settings map[string]any) {
		getTOMLTable(settings, "directory")["volume_size"] = scale.getVolumeSize().String()
	})
	if err != nil {
		return err
	}
	return s.restartNodes(ctx, s.addFlashDisk)
}

func (s *agedHaystore) listMembers() []clusterfile.Process {
	return slices.Concat(s.cluster.Sites[0].Directory, s.cluster.Sites[1].Directory)
}

// finishLoad starts the scrubbing. A restarted store knows no verification times, and so spreads its scrubs evenly. A restarted
// directory forgets the mean load of the reads from untimed disks, beside which every measured day would be one long peak.
func (s *agedHaystore) finishLoad(ctx context.Context) error {
	if err := s.restartProcesses(ctx, s.listMembers(), func(int, map[string]any) {}); err != nil {
		return err
	}
	return s.restartNodes(ctx, func(_ int, settings map[string]any) {
		getTOMLTable(settings, "jobs")["scrub_period"] = s.getScale().getScrubPeriod().String()
	})
}

func (s *agedHaystore) restartNodes(ctx context.Context, change func(node int, settings map[string]any)) error {
	if err := s.restartProcesses(ctx, s.listNodes(), change); err != nil {
		return err
	}
	return s.waitForUploadGateways(ctx)
}

func (s *agedHaystore) getOldestUnerasedDeleteAge() (age time.Duration, err error) {
	for _, site := range s.cluster.Sites {
		var errs []error
		for _, member := range site.Directory { // only the leader has the metric
			if seconds, err := bench.ReadMetric(member.URL, s.cluster.AdminToken, "haystore_directory_oldest_unerased_delete_age_seconds"); err != nil {
				errs = append(errs, err)
			} else {
				age = max(age, time.Duration(seconds*float64(time.Second)))
			}
		}
		if len(errs) == len(site.Directory) {
			return 0, errors.Join(errs...)
		}
	}
	return age, nil
}

// countPurges sums the members' counters. A member that has completed no purge lacks the series.
func (s *agedHaystore) countPurges() (purgeCount float64) {
	for _, member := range s.listMembers() {
		if count, err := bench.ReadMetric(member.URL, s.cluster.AdminToken, `haystore_directory_jobs_total{purpose="purge",result="completed"}`); err == nil {
			purgeCount += count
		}
	}
	return purgeCount
}

// countHardDiskImageReads sums the stores' counters. A store that has read no such image lacks the series.
func (s *agedHaystore) countHardDiskImageReads() (readCount float64) {
	for _, node := range s.listNodes() {
		if count, err := bench.ReadMetric(node.URL, s.cluster.AdminToken, `haystore_store_read_age_seconds_count{class="image",tier="hard_disk"}`); err == nil {
			readCount += count
		}
	}
	return readCount
}

// uploadGatewayTarget sends each upload to one of urls.
type uploadGatewayTarget struct {
	bench.Target
	urls []string
}

func (t uploadGatewayTarget) Upload(servers bench.Servers, payload bench.Payload) (bench.Reference, error) {
	return t.Target.Upload(singleGateway{servers, t.urls[rand.IntN(len(t.urls))]}, payload)
}

type singleGateway struct {
	bench.Servers
	url string
}

func (g singleGateway) PickGateway() (*bench.Server, error) { return g.GetServer(g.url) }
