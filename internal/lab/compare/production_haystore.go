package compare

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/lab/bench"
)

// haystoreSystem drives a local cluster only through its commands and its configuration files, so it runs older
// builds too.
type haystoreSystem struct {
	*testbed
	binary  string
	cluster *clusterfile.Cluster
}

func supportsFlash(ctx context.Context, binary string) bool {
	usage, _ := exec.CommandContext(ctx, binary, "node", "--help").Output() // a broken binary fails at its start
	return bytes.Contains(usage, []byte("--flash-disks"))
}

func startHaystoreOnDisks(ctx context.Context, t *testbed, binary string, extraArguments []string) (_ storageSystem, err error) {
	s, o := &haystoreSystem{testbed: t, binary: binary}, t.options
	// Each node starts with its first hard disk as its default disk, and gets the others with a restart.
	for node, names := range t.disks.hardNames {
		directory := filepath.Join(t.deployment.getClusterDirectory(), fmt.Sprintf("%s-node-%d", cluster.Site(node/o.nodesPerSite), node%o.nodesPerSite))
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		if err := os.Symlink(t.disks.GetMountPoint(names[0]), filepath.Join(directory, "disk")); err != nil {
			return nil, err
		}
	}
	arguments := []string{"--volume-size", t.profile.getVolumeSize().String(), "--set=memory_limit=" + nodeMemory.String()}
	if t.profile.isSteadyState && !t.profile.hasFlash {
		arguments = append(arguments, "--set=directory.convert_after=0s", "--set=directory.convert_max_read_rate=1e9")
	}
	if t.profile.fault == darkSite {
		arguments = append(arguments, "--set=directory.detector.repair_grace=1s")
	}
	if s.cluster, err = o.startDevCluster(ctx, t.deployment, binary, o.nodesPerSite, append(arguments, extraArguments...)); err != nil {
		return nil, err
	}
	return s, s.restartNodes(ctx, func(node int, settings map[string]any) {
		settings["disks"] = t.disks.listMountPoints(t.disks.hardNames[node]...)
		if t.profile.hasFlash {
			settings["flash_disks"] = t.disks.listMountPoints(t.disks.flashNames[node])
		}
	})
}

func (s *haystoreSystem) listNodes() []clusterfile.Process {
	return slices.Concat(s.cluster.Sites[0].Nodes, s.cluster.Sites[1].Nodes)
}

func (s *haystoreSystem) getTarget() bench.Target {
	return bench.NewHaystoreTarget(s.cluster.Sites, s.cluster.Token)
}

func (s *haystoreSystem) getNodePID(node int) int { return s.listNodes()[node].PID }

func (s *haystoreSystem) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, s.binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("haystore %q: %w: %s", arguments, err, output)
	}
	return nil
}

func (s *haystoreSystem) runDevCommand(ctx context.Context, arguments ...string) error {
	return s.runCommand(ctx, append([]string{"dev", "--dir", s.deployment.getClusterDirectory()}, arguments...)...)
}

// restartNodes applies change to each node's configuration file, and restarts all nodes.
func (s *haystoreSystem) restartNodes(ctx context.Context, change func(node int, settings map[string]any)) (err error) {
	var restarts errgroup.Group
	for index, node := range s.listNodes() {
		restarts.Go(func() error {
			path := filepath.Join(s.deployment.getClusterDirectory(), "config", node.Name+".toml")
			if err := editTOML(path, func(settings map[string]any) { change(index, settings) }); err != nil {
				return err
			}
			return s.runDevCommand(ctx, "restart", node.Name)
		})
	}
	if err := restarts.Wait(); err != nil {
		return err
	}
	s.cluster, err = clusterfile.Load(s.deployment.getClusterDirectory())
	return err
}

func editTOML(path string, change func(map[string]any)) error {
	document, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]any
	if err := toml.Unmarshal(document, &settings); err != nil {
		return err
	}
	change(settings)
	if document, err = toml.Marshal(settings); err != nil {
		return err
	}
	return os.WriteFile(path, document, 0o600)
}

func (s *haystoreSystem) loadColdData(ctx context.Context, generator *bench.Generator, objectCount int) error {
	if err := generator.Preload(ctx, objectCount); err != nil {
		return err
	}
	for _, operation := range []string{"seal", "convert"} {
		if err := s.runCommand(ctx, "admin", operation, "--all", "--wait", "--cluster", s.deployment.getClusterDirectory()); err != nil {
			return err
		}
	}
	if _, err := s.finishDeferredWrites(ctx); err != nil { // meanwhile the replicas are removed
		return err
	}
	type nodeVolume struct {
		url    string
		volume cluster.VolumeID
	}
	disks := map[nodeVolume]string{}
	for index, node := range s.listNodes() {
		for _, disk := range s.disks.hardNames[index] {
			paths := s.disks.listDataFiles(disk)
			for _, path := range paths {
				name, _, _ := volume.ParseFileName(filepath.Base(path))
				disks[nodeVolume{node.URL, name.Volume}] = disk
			}
		}
	}
	generator.MarkCold(func(url string, object bench.Reference) string { return disks[nodeVolume{url, object.Key.Volume}] })
	// The restart also empties the record caches.
	return s.restartNodes(ctx, func(_ int, settings map[string]any) {
		if !s.profile.isSteadyState {
			return
		}
		jobs := map[string]any{"scrub_period": scaledScrubPeriod.String()}
		if supportsFlash(ctx, s.binary) { // an older build has no such setting, and scrubs more slowly anyway
			jobs["max_scrub_rate"] = fmt.Sprintf("%.0fB", scrubBytesPerSecond)
		}
		if existing, exists := settings["jobs"].(map[string]any); exists {
			maps.Copy(jobs, existing)
		}
		settings["jobs"] = jobs
	})
}

func (s *haystoreSystem) limitWriters(_ context.Context, generator *bench.Generator, nodeCount int) error {
	generator.ExcludeGateways(slices.Concat(s.getTarget().GetSites()...)[nodeCount:])
	return nil
}

func (*haystoreSystem) runMaintenance(context.Context) error    { return nil }
func (*haystoreSystem) finishMaintenance(context.Context) error { return nil }

func (s *haystoreSystem) countScrubbedBytes() (byteCount float64, err error) {
	for _, node := range s.listNodes() {
		totalBytes, err := bench.ReadMetric(node.URL, s.cluster.AdminToken, "haystore_scrub_bytes_total")
		flashBytes := 0.0
		if err == nil && s.profile.hasFlash {
			flashBytes, err = bench.ReadMetric(node.URL, s.cluster.AdminToken, "haystore_scrub_flash_bytes_total")
		}
		if err != nil {
			return 0, err
		}
		byteCount += totalBytes - flashBytes
	}
	return byteCount, nil
}
