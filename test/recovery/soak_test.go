package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/tombstonefile"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

var soakFlag = flag.Bool("faults.soak", false, "add the random faults and the checks that take minutes each")

// soakProfile keeps every background job running, and makes each record cache wrap about once a minute.
var soakProfile = faultProfile{
	isSoak:     true,
	volumeSize: 4 * units.MiB,
	settings: []string{
		"directory.convert_after=10s", "directory.convert_min_size=512KiB", "directory.compact_garbage_share=0.4",
		"directory.erase_deadline=2m", "directory.max_open_duration=1m", "directory.detector.down_after=3s",
		"directory.detector.repair_grace=8s", "directory.consensus.log_size=1MiB", "jobs.scrub_period=2m",
		"gateway.writer.volume_idle_timeout=15s", "store.cache_size=64MiB", "directory.trash_retention=12s",
	},
	kinds:             slices.Concat(faultKinds, soakKinds),
	requestsPerSecond: 275,
	epochDuration:     40 * time.Second,
	maxFaultsPerRound: 10,
	maxDamagedStores:  3, // one of a volume's four replicas stays intact
}

// soakRequestTimeout exceeds the longest pause, so that the late replies of a paused gateway are checked.
const soakRequestTimeout = 100 * time.Second

var soakKinds = []faultKind{
	{"kill-nodes", applyToNodes(killProcess)},
	{"pause-nodes", applyToNodes(pauseProcess)},
	{"terminate-nodes", applyToNodes(terminateProcess)},
	{"terminate-members", applyToMembers(terminateProcess)},
	{"replace-tombstones", applyToNode(replaceTombstones)},
	{"metadata-bit-flips", damageStore(flipMetadataBits)},
}

// exclusiveFault uses up the failure model, or requires every read to succeed, so it has an epoch to itself.
type exclusiveFault struct {
	name string
	run  func(*faultInjector)
}

var exclusiveFaults = []exclusiveFault{
	{"long-cut", func(f *faultInjector) {
		defer f.BeginInterval(history.Availability)()
		defer cutLink(f, [][2]bool{{true, true}, {true, true}, {true, false}, {false, true}}[f.random.IntN(4)])()
		time.Sleep(f.pickDuration(10*time.Second, 55*time.Second))
	}},
	{"kill-site-and-node", func(f *faultInjector) {
		f.killSiteAndNode(cluster.Site(f.random.IntN(2)), func([]clusterfile.Process) {
			time.Sleep(f.pickDuration(10*time.Second, 55*time.Second))
		})
	}},
	{"wipe-site-and-node", func(f *faultInjector) {
		f.killSiteAndNode(cluster.Site(f.random.IntN(2)), func(nodes []clusterfile.Process) {
			f.DestroyProcesses(nodes...)
			time.Sleep(5 * time.Second)
		})
	}},
	{"kill-all", func(f *faultInjector) {
		f.KillProcesses(f.ListProcesses()...)
		f.restartAndProbe(f.ListProcesses()...)
	}},
	{"old-clone", runOldClone},
}

func applyToNodes(inject targetFunc) injectFunc {
	return func(f *faultInjector) func() { return applyToTargets(f, inject, 1+f.random.IntN(3), f.ListNodes()) }
}

func terminateProcess(f *faultInjector, target clusterfile.Process) func() {
	endShutdown := f.BeginFault(history.Shutdown, target)
	f.StopProcess(target.Name, syscall.SIGTERM)
	endShutdown()
	return func() { f.restartAndProbe(target) }
}

// replaceTombstones restarts the target with the file that it or any other node had at the start of the round: whole,
// truncated or with a flipped bit.
func replaceTombstones(f *faultInjector, target clusterfile.Process) func() {
	getPath := func(node clusterfile.Process) string {
		return filepath.Join(node.DataDirectory, "disk", tombstonefile.Name)
	}
	source, nodes := target, f.ListNodes()
	if f.random.IntN(2) == 0 {
		source = nodes[f.random.IntN(len(nodes))]
	}
	data, _ := os.ReadFile(getPath(source)) // a wiped source gives an empty file
	if damage, offset := f.random.IntN(3), int(f.random.Float64()*float64(len(data))); damage == 0 {
		data = data[:offset]
	} else if damage == 1 && len(data) > 0 {
		data[offset] ^= 1
	}
	return func() {
		restart := killProcess(f, target)
		if err := os.WriteFile(getPath(target), data, 0o600); !errors.Is(err, os.ErrNotExist) { // the target may not have created its disk yet
			require.NoError(f.T, err)
		}
		restart()
	}
}

// flipMetadataBits corrupts the route file, superblocks and first needle headers, and restarts one target in two.
func flipMetadataBits(f *faultInjector, target clusterfile.Process) func() {
	random := f.forkRandom()
	f.flipBit(filepath.Join(target.DataDirectory, "gateway", "routes"), random, random.Int64N)
	paths, _ := filepath.Glob(filepath.Join(target.DataDirectory, "disk", "volumes", "*"))
	for _, index := range random.Perm(len(paths))[:min(len(paths), 10)] {
		f.flipBit(paths[index], random, func(size int64) int64 {
			return []int64{random.Int64N(128), 4096 + random.Int64N(48)}[random.IntN(2)] % size
		})
	}
	return func() {
		if f.random.IntN(2) == 0 {
			killProcess(f, target)()
		}
	}
}

// killSiteAndNode kills a site and one node of the other. Every read must succeed while whileStopped runs.
func (f *faultInjector) killSiteAndNode(site cluster.Site, whileStopped func(stoppedNodes []clusterfile.Process)) {
	otherNodes := f.Sites[1-site].Nodes
	nodes := append(slices.Clone(f.Sites[site].Nodes), otherNodes[f.random.IntN(len(otherNodes))])
	processes := slices.Concat(nodes, f.Sites[site].Directory)
	f.KillProcesses(processes...)
	endPartition, endAvailability := f.BeginInterval(history.Partition), f.BeginInterval(history.Availability)
	whileStopped(nodes)
	endPartition(nodes...)
	endAvailability(nodes...)
	f.restartAndProbe(processes...)
}

// runOldClone starts a node on an old copy of another node's data. In one run of two the source then stops for so long
// that the directory treats the clone as its moved disk. Finally the clone is wiped.
func runOldClone(f *faultInjector) {
	nodes := f.reserveTargets(2, f.Sites[f.random.IntN(2)].Nodes)
	source, clone, snapshot := nodes[0], nodes[1], f.GetFilePath("clone.snapshot")
	f.CopyData(source, snapshot)
	time.Sleep(f.pickDuration(time.Second, 20*time.Second))
	start := wipeData(f, clone)
	require.NoError(f.T, os.Rename(snapshot, clone.DataDirectory))
	start()
	f.probes.Wait()
	if f.random.IntN(2) == 0 {
		restart := killProcess(f, source)
		time.Sleep(20 * time.Second)
		restart()
	}
	time.Sleep(10 * time.Second)
	wipeData(f, clone)()
}

// restartAndProbe starts processes. In a soak run, each gateway is then asked for deleted objects as soon as it is ready.
func (f *faultInjector) restartAndProbe(processes ...clusterfile.Process) {
	f.StartProcesses(processes...)
	for _, process := range processes {
		f.startProbe(process, func() bool {
			ctx, cancel := context.WithTimeout(f.T.Context(), harness.ConvergenceTimeout)
			defer cancel()
			return f.WaitUntilReady(ctx, process.Name) == nil
		})
	}
}

// startProbe reads deleted objects at target in the background, if waitForTarget succeeds.
func (f *faultInjector) startProbe(target clusterfile.Process, waitForTarget func() bool) {
	if f.isSoak && slices.Contains(f.ListNodes(), target) {
		random := f.forkRandom()
		f.probes.Go(func() {
			if waitForTarget() {
				f.Client.ProbeDeleted(random, target.URL)
			}
		})
	}
}

// waitUntilReportedSafe waits until the cluster itself reports full redundancy. It scrubs, because flipped bits count as
// damage only once they are found.
func (f *faultInjector) waitUntilReportedSafe() {
	shell := f.GetShell()
	harness.WaitUntil(f.T, "uploads are accepted and every directory member votes", func() error {
		// The exit status also reflects probation, which may last 10 minutes.
		output, commandErr := shell.TryCommand("status", "--json")
		var status admin.Status
		if err := json.Unmarshal([]byte(output), &status); err != nil {
			return errors.Join(err, commandErr)
		}
		if status.Summary.Uploads.State != "accepted" {
			return fmt.Errorf("uploads are %+v", status.Summary.Uploads)
		}
		for _, site := range status.Sites {
			for _, member := range site.Directory.Members {
				if member.State != "leader" && member.State != "follower" {
					return fmt.Errorf("member %s has state %s", member.Name, member.State)
				}
			}
		}
		return nil
	})
	for _, arguments := range [][]string{{"admin", "audit"}, {"admin", "scrub", "--all", "--wait"}, {"admin", "audit"}} {
		harness.WaitUntil(f.T, fmt.Sprint(arguments, " succeeds"), func() error {
			_, _ = shell.TryCommand("admin", "confirm-tails", "--all") // the audit fails without it
			_, err := shell.TryCommand(arguments...)
			return err
		})
	}
}

// finishSoak checks the listing, P3 after its deadline, P1 at its limit, and erasure.
func (f *faultInjector) finishSoak(unrecorded []history.ListedObject) {
	f.DeleteOrphans(unrecorded)
	history.WaitForDeleteLimit(f.T.Context(), f.GetEvents())
	f.AuditObjects(time.Minute)
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		f.killSiteAndNode(site, func([]clusterfile.Process) { f.AuditObjects(time.Minute) })
		f.WaitUntilRecovered()
		f.waitUntilReportedSafe()
		f.probes.Wait()
	}
	f.WaitUntilPurged()
}
