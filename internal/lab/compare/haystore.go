package compare

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/bench"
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
	return func(ctx context.Context, d *deployment) (bench.Target, error) {
		cluster, err := o.startDevCluster(ctx, d, binary, o.nodesPerSite, append([]string{"--volume-size", "4GiB"}, extraArguments...))
		if err != nil {
			return nil, err
		}
		d.meters = bench.NewClusterMeters(cluster)
		return bench.NewHaystoreTarget(cluster.Sites, cluster.Token), pinProcess(cluster.Link.PID, o.cores.generator)
	}
}

func (d *deployment) getClusterDirectory() string { return filepath.Join(d.directory, "cluster") }

// startDevCluster runs "haystore dev", and returns once it takes uploads.
func (o *options) startDevCluster(ctx context.Context, d *deployment, binary string, nodesPerSite int, extraArguments []string) (cluster *clusterfile.Cluster, err error) {
	arguments := append([]string{
		binary, "dev", "--dir", d.getClusterDirectory(), "--nodes-per-site", strconv.Itoa(nodesPerSite),
		"--rtt", o.linkRoundTrip.String(), "--base-port", strconv.Itoa(o.basePort),
	}, extraArguments...)
	if _, err := d.startProcess(syscall.SIGTERM, nil, arguments...); err != nil {
		return nil, err
	}
	err = d.waitUntilReady(ctx, func() (err error) {
		cluster, err = clusterfile.Load(d.getClusterDirectory())
		return err
	})
	return cluster, err
}
