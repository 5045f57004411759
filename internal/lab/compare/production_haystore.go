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
	"time"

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

func startHaystoreOnDisks(ctx context.Context, t *testbed, binary string, extraArguments []string) (_ *haystoreSystem, err error) {
	s, o := &haystoreSystem{testbed: t, binary: binary}, t.options
	// Each node starts with its first hard disk as its default disk, and gets the others with a restart.
	for node, names := range t.disks.hardNames {
		directory := filepath.Join(t.deployment.getClusterDirectory(), fmt.Sprintf("%s-node-%d", cluster.Site(node/t.getNodesPerSite()), node%t.getNodesPerSite()))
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
	if t.profile.fault == deadRackFlash {
		arguments = append(arguments, fmt.Sprint("--racks=", rackCount))
	}
	if s.cluster, err = o.startDevCluster(ctx, t.deployment, binary, t.getNodesPerSite(), append(arguments, extraArguments...)); err != nil {
		return nil, err
	}
	return s, s.restartProcesses(ctx, s.listNodes(), func(node int, settings map[string]any) {
		settings["disks"] = t.disks.listMountPoints(t.disks.hardNames[node]...)
	})
}

func (s *haystoreSystem) addFlashDisk(node int, settings map[string]any) {
	if s.profile.hasFlash {
		settings["flash_disks"] = s.disks.listMountPoints(s.disks.flashNames[node])
	}
}

func (s *haystoreSystem) getConfigPath(processName string) string {
	return filepath.Join(s.deployment.getClusterDirectory(), "config", processName+".toml")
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

// restartProcesses applies change to the configuration file of each of processes, and restarts them together.
func (s *haystoreSystem) restartProcesses(ctx context.Context, processes []clusterfile.Process, change func(index int, settings map[string]any)) (err error) {
	var restarts errgroup.Group
	for index, process := range processes {
		restarts.Go(func() error {
			path := s.getConfigPath(process.Name)
			if err := copyTOML(path, path, func(settings map[string]any) { change(index, settings) }); err != nil {
				return err
			}
			return s.runDevCommand(ctx, "restart", process.Name)
		})
	}
	if err := restarts.Wait(); err != nil {
		return err
	}
	s.cluster, err = clusterfile.Load(s.deployment.getClusterDirectory())
	return err
}

// getTOMLTable returns the named table of settings, which it adds if necessary.
func getTOMLTable(settings map[string]any, name string) map[string]any {
	if settings[name] == nil {
		settings[name] = map[string]any{}
	}
	return settings[name].(map[string]any)
}

func copyTOML(sourcePath, destinationPath string, change func(map[string]any)) error {
	document, err := os.ReadFile(sourcePath)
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
	return os.WriteFile(destinationPath, document, 0o600)
}

func (s *haystoreSystem) storeColdStripes(ctx context.Context, generator *bench.Generator, objectCount int) error {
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
	return nil
}

func (s *haystoreSystem) loadColdData(ctx context.Context, generator *bench.Generator, objectCount int) error {
	if err := s.storeColdStripes(ctx, generator, objectCount); err != nil {
		return err
	}
	maxScrubRate := 0.0
	if supportsFlash(ctx, s.binary) { // an older build has no such setting, and scrubs more slowly anyway
		maxScrubRate = scrubBytesPerSecond
	}
	// The restart also empties the record caches. With flash from the start, the cold data would have stayed there.
	return s.restartProcesses(ctx, s.listNodes(), func(node int, settings map[string]any) {
		s.addFlashDisk(node, settings)
		if s.profile.isSteadyState {
			addScrubSettings(settings, scaledScrubPeriod, maxScrubRate)
		}
	})
}

// addScrubSettings keeps the values that --haystore-arg has set. It omits a maxBytesPerSecond of zero.
func addScrubSettings(settings map[string]any, period time.Duration, maxBytesPerSecond float64) {
	jobs := map[string]any{"scrub_period": period.String()}
	if maxBytesPerSecond > 0 {
		jobs["max_scrub_rate"] = fmt.Sprintf("%.0fB", maxBytesPerSecond)
	}
	maps.Copy(jobs, getTOMLTable(settings, "jobs"))
	settings["jobs"] = jobs
}

func (s *haystoreSystem) limitWriters(generator *bench.Generator, nodeCount int) {
	generator.ExcludeGateways(slices.Concat(s.getTarget().GetSites()...)[nodeCount:])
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
