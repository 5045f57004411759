package linkbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/devcluster/packetcluster"
	"github.com/mipic/haystore/internal/lab/devcluster/packetlink"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// warmUp precedes the measured time. Its failures count, but its latencies do not.
const warmUp = 5 * time.Second

// snapshot holds the totals at one end of the measured time.
type snapshot struct {
	time                       time.Time
	linkBytes, competitorBytes int64
	packets, latePackets       int64
	rebuiltBytes, cpuSeconds   float64
}

// run is one measurement on a new cluster.
type run struct {
	link       *packetlink.Link
	cluster    *packetcluster.Cluster
	competitor competitor
}

// runOnNewCluster keeps the cluster's data in memory, so that only the link limits it. It returns the result of scanLogs.
func runOnNewCluster(ctx context.Context, conditions packetlink.Conditions, deployment packetcluster.Options, logDirectory string, measure func(*run) error) (linkDownCount int, err error) {
	directory, err := os.MkdirTemp("", "linkbench-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(directory)
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=755,size=1T"); err != nil {
		return 0, fmt.Errorf("mount tmpfs on %s, which needs root: %w", directory, err)
	}
	defer func() { err = errors.Join(err, unix.Unmount(directory, unix.MNT_DETACH)) }()

	var r run
	if r.link, err = packetlink.Open(conditions); err != nil {
		return 0, err
	}
	defer r.link.Close()
	deployment.Directory = directory
	if r.cluster, err = packetcluster.Deploy(ctx, r.link, deployment); err == nil {
		err = measure(&r)
		r.cluster.Stop()
	}
	linkDownCount, scanErr := scanLogs(directory, logDirectory)
	return linkDownCount, errors.Join(err, scanErr)
}

func measureCase(ctx context.Context, o options, c benchmarkCase, executable string, seed uint64) (measured *result, err error) {
	conditions := packetlink.Conditions{RoundTrip: o.roundTrip, LossPercent: c.lossPercent, Bandwidth: c.bandwidth, QueueBytes: o.queueBytes}
	deployment := packetcluster.Options{Executable: executable, NodesPerSite: o.nodesPerSite, Assignments: o.assignments, DirectoryAssignments: o.directoryAssignments}
	measured = &result{benchmarkCase: c, binaryName: filepath.Base(executable)}
	measured.linkDownCount, err = runOnNewCluster(ctx, conditions, deployment, o.logDirectory, func(r *run) error {
		if c.hasRebuild {
			if err := r.startRebuild(ctx, conditions, o.duration); err != nil {
				return err
			}
		}
		if err := r.applyLoad(ctx, measured, o.duration, seed); err != nil {
			return err
		}
		if metrics, err := r.cluster.SendRequest(ctx, cluster.SiteA, http.MethodGet, r.cluster.Nodes[cluster.SiteA][0].URL+"/metrics", nil); err == nil {
			_ = os.WriteFile(r.cluster.GetPath("metrics.log"), metrics, 0o600) // only a diagnostic
		}
		r.link.SetConditions(packetlink.Conditions{})
		return verifyUploads(ctx, r.cluster, measured.uploads)
	})
	return measured, err
}

func (r *run) applyLoad(ctx context.Context, measured *result, duration time.Duration, seed uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if measured.hasCompetitor {
		if err := r.competitor.startFlow(ctx, r.link); err != nil {
			return err
		}
	}
	if measured.fault != 0 {
		victim := r.cluster.Nodes[cluster.SiteB][0].Process
		defer time.AfterFunc(warmUp+duration/3, func() { _ = victim.Signal(measured.fault) }).Stop()
		defer func() { _ = victim.Signal(syscall.SIGCONT) }()
	}
	getRandomBytes()
	uploads := make(chan []*upload)
	go func() {
		uploads <- sendUploads(ctx, r.cluster, measured.benchmarkCase, seed, time.Now().Add(warmUp+duration))
	}()
	wakeup.Sleep(ctx, warmUp)
	measured.first = r.takeSnapshot(ctx, measured.hasRebuild)
	wakeup.Sleep(ctx, duration)
	measured.last = r.takeSnapshot(ctx, measured.hasRebuild)
	measured.uploads = <-uploads
	return ctx.Err()
}

func (r *run) takeSnapshot(ctx context.Context, hasRebuild bool) snapshot {
	s := snapshot{time: time.Now(), competitorBytes: r.competitor.receivedBytes.Load()}
	for site, counters := range r.link.GetCounters() {
		s.linkBytes, s.packets, s.latePackets = s.linkBytes+counters.Bytes, s.packets+counters.Packets, s.latePackets+counters.LatePackets
		for _, node := range r.cluster.Nodes[site] {
			// A killed node stays in /proc until the cluster is stopped.
			if process, err := procfs.NewProc(node.Process.Pid); err == nil {
				stat, _ := process.Stat()
				s.cpuSeconds += stat.CPUTime()
			}
		}
	}
	if hasRebuild {
		s.rebuiltBytes = r.countRebuiltBytes(ctx)
	}
	return s
}

// scanLogs counts the false alarms in the logs, and copies them to outputDirectory unless that is empty.
func scanLogs(directory, outputDirectory string) (linkDownCount int, _ error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.log")) // the pattern is valid
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err == nil && outputDirectory != "" {
			err = errors.Join(os.MkdirAll(outputDirectory, 0o755), os.WriteFile(filepath.Join(outputDirectory, filepath.Base(path)), content, 0o600))
		}
		if err != nil {
			return 0, err
		}
		linkDownCount += bytes.Count(content, []byte("link is down"))
	}
	return linkDownCount, nil
}
