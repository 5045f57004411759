package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/mipic/haystore/internal/bench"
	"github.com/mipic/haystore/internal/clusterfile"
)

func buildHaystore(ctx context.Context, directory string) (string, error) {
	path := filepath.Join(directory, "haystore")
	output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/mipic/haystore/cmd/haystore").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build haystore: %w\n%s", err, output)
	}
	return path, nil
}

func (o *options) newHaystoreStarter(binary string, extraArguments []string) starter {
	return func(ctx context.Context, d *deployment, _ scenario) (bench.Target, error) {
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
		return bench.NewHaystoreTarget(cluster.Sites, cluster.Token), pinProcess(cluster.Link.PID, o.cores.generator)
	}
}
