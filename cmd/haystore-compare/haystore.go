package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/bench"
	"github.com/mipic/haystore/internal/clusterfile"
	"github.com/mipic/haystore/internal/wakeup"
)

// detectionTime lets the directory notice a paused node, so that a search measures the lasting cost.
const detectionTime = 5 * time.Second

func buildHaystore(ctx context.Context, directory string) (string, error) {
	path := filepath.Join(directory, "haystore")
	output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/mipic/haystore/cmd/haystore").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build haystore: %w\n%s", err, output)
	}
	return path, nil
}

func (o *options) newHaystoreStarter(binary string, extraArguments []string) starter {
	return func(ctx context.Context, d *deployment, scenario scenario) (bench.Target, error) {
		directory := filepath.Join(d.directory, "cluster")
		arguments := append([]string{
			binary, "dev", "--dir", directory, "--nodes-per-site", strconv.Itoa(o.nodesPerSite),
			"--rtt", o.linkRoundTrip.String(), "--base-port", strconv.Itoa(o.basePort), "--volume-size", "4GiB",
		}, extraArguments...)
		if _, err := d.startProcess(syscall.SIGTERM, nil, arguments...); err != nil {
			return nil, err
		}
		var cluster *clusterfile.Cluster
		err := d.waitUntilReady(ctx, func() (err error) {
			cluster, err = clusterfile.Load(directory)
			return err
		})
		if err != nil {
			return nil, err
		}
		d.meters = bench.NewClusterMeters(cluster)
		if scenario.isDegraded {
			target := cluster.Sites[0].Nodes[o.nodesPerSite-1]
			d.excludedURLs = []string{target.URL}
			d.degrade = func() (func(), error) { return degradeCluster(d, binary, directory, target.PID) }
		}
		return bench.NewHaystoreTarget(cluster.Sites, cluster.Token),
			errors.Join(pinProcess(cluster.Link.PID, o.cores.generator), d.cgroup.releaseProcess(cluster.Link.PID))
	}
}

// degradeCluster seals the preloaded volumes, pauses a node, and keeps the stores compacting and scrubbing.
func degradeCluster(d *deployment, binary, directory string, targetPID int) (undo func(), err error) {
	ctx, cancel := context.WithCancel(d.running)
	runAdmin := func(arguments ...string) error {
		command := exec.CommandContext(ctx, binary, append([]string{"admin", "--cluster", directory}, arguments...)...)
		command.Stdout, command.Stderr = d.log, d.log
		return command.Run()
	}
	if err := runAdmin("seal", "--all", "--wait"); err != nil {
		cancel()
		return nil, fmt.Errorf("seal the preloaded volumes: %w", err)
	}
	_ = syscall.Kill(targetPID, syscall.SIGSTOP)
	wakeup.Sleep(ctx, detectionTime)
	var requests sync.WaitGroup
	requests.Go(func() {
		for ; ctx.Err() == nil; wakeup.Sleep(ctx, 2*time.Second) {
			// Work that needs the paused node fails.
			_ = runAdmin("compact", "--all")
			_ = runAdmin("scrub", "--all")
		}
	})
	return func() {
		cancel()
		requests.Wait()
		_ = syscall.Kill(targetPID, syscall.SIGCONT)
	}, nil
}
