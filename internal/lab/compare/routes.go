package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/deploy"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/lab/bench"
)

const (
	routeGoClient, routeHAProxy, routeNginx = "client", "haproxy", "nginx"
	// routesCacheSize is filled before the measurement, because its first page faults would count as uploads.
	routesCacheSize    = 32 * units.MiB
	fillObjectsPerNode = 30
	balancerPortOffset = 400
)

var routeNames = []string{routeGoClient, routeHAProxy, routeNginx, string(bench.RouteAny), string(bench.RouteDirect)}

// routesOptions describe a comparison of the ways in which reads reach a gateway.
type routesOptions struct {
	*options
	routes    []string
	nodeCount int
	rate      float64
	config    bench.Config
}

func newRoutesCommand(shared *options) *cobra.Command {
	o := routesOptions{options: shared, config: bench.DefaultConfig()}
	command := &cobra.Command{
		Use:   "routes",
		Short: "Compare the CPU cost of the mix through the Go client, the balancers and any gateway",
		Long: `Compare the CPU cost of the mix through the Go client, the balancers and any gateway, in sites where few gateways hold an object.

The baseline runs only the routes "any" and "direct", and SeaweedFS only "direct"; --seaweedfs="" omits it. The command uses 402 ports.`,
		Args: cobra.NoArgs,
		RunE: o.compareRoutes,
	}
	flags := command.Flags()
	flags.StringSliceVar(&o.routes, "routes", routeNames, `routes to run; "direct" uses the generator's own, complete map`)
	flags.IntVar(&o.nodeCount, "nodes-per-site", 42, "haystore nodes per site; SeaweedFS gets as many volume servers in all")
	flags.Float64Var(&o.rate, "rate", 6000, "requests per second")
	flags.Float64Var(&o.config.ReadsPerUpload, "reads-per-upload", o.config.ReadsPerUpload, "reads for each upload")
	flags.Float64Var(&o.config.ClipFraction, "clip-fraction", o.config.ClipFraction, "share of clips")
	flags.StringVar((*string)(&o.config.Keys), "keys", string(o.config.Keys), "which objects are read: skewed, uniform or viral")
	flags.DurationVar(&o.config.Warmup, "warmup", 3*time.Second, "unmeasured load before each run")
	flags.DurationVar(&o.config.Duration, "duration", 5*time.Second, "measured time of each run")
	flags.IntVar(&o.serverCoreCount, "server-cores", 0, "cores for the servers (default: half, at most 8)")
	return command
}

// maxRoutesNodeCount keeps the servers of both sites within 100 ports.
const maxRoutesNodeCount = 49

func (o *routesOptions) compareRoutes(command *cobra.Command, _ []string) error {
	ctx := command.Context()
	o.progress, o.nodesPerSite = command.ErrOrStderr(), o.nodeCount
	err := errors.Join(o.config.Validate(), validation.CheckRange("nodes-per-site", o.nodeCount, 4, maxRoutesNodeCount), validation.CheckPositive("rate", o.rate))
	for _, route := range o.routes {
		err = errors.Join(err, validation.CheckChoice("routes", route, routeNames...))
	}
	if err != nil {
		return err
	}
	if o.directory, err = os.MkdirTemp(o.directory, "haystore-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	if o.haystorePath == "" {
		if o.haystorePath, err = buildHaystore(ctx, o.directory); err != nil {
			return err
		}
	}
	if o.cores, err = pinGenerator(0, o.serverCoreCount, 0); err != nil {
		return err
	}
	binaries := map[string]string{"haystore": o.haystorePath, baselineName: o.baselinePath, peerName: o.peerPath}
	systems := slices.DeleteFunc([]string{"haystore", baselineName, peerName}, func(name string) bool { return binaries[name] == "" })
	var results table
	defer func() { results.writeMarkdown(command.OutOrStdout()) }()
	for repeat, system := range alternateSystems(systems, o.repeatCount) {
		o.config.Seed = uint64(repeat)
		if err := o.measureSystem(ctx, system, binaries[system], &results); err != nil {
			return fmt.Errorf("%s: %w", system, err)
		}
	}
	return nil
}

func (o *routesOptions) measureSystem(ctx context.Context, system, binary string, results *table) (err error) {
	if o.cluster, err = o.newDeployment(); err != nil {
		return err
	}
	defer o.stopCluster()
	addFigures := func(route string, figures []figure) {
		for _, figure := range figures {
			results.addValue(route, system, figure)
		}
		fmt.Fprintf(o.progress, "%s %s: %v\n", system, route, figures)
	}
	if system == peerName {
		target, err := o.startSeaweedFS(ctx, o.cluster)
		if err != nil {
			return o.cluster.appendLog(err)
		}
		figures, err := o.measureTarget(ctx, target, bench.RouteDirect, nil)
		addFigures(string(bench.RouteDirect), figures)
		return err
	}
	cluster, err := o.startFilledCluster(ctx, binary)
	if err != nil {
		return o.cluster.appendLog(err)
	}
	for _, route := range o.routes {
		if system != baselineName || route == string(bench.RouteAny) || route == string(bench.RouteDirect) {
			figures, err := o.measureRoute(ctx, cluster, route)
			if err != nil {
				return fmt.Errorf("route %s: %w", route, err)
			}
			addFigures(route, figures)
		}
	}
	return nil
}

func (o *routesOptions) startFilledCluster(ctx context.Context, binary string) (*clusterfile.Cluster, error) {
	cluster, err := o.startDevCluster(ctx, o.cluster, binary, o.nodeCount, []string{"--volume-size=4GiB", fmt.Sprint("--set=store.cache_size=", routesCacheSize)})
	if err != nil {
		return nil, err
	}
	o.cluster.meters = bench.NewClusterMeters(cluster)
	config := bench.DefaultConfig()
	config.Route, config.PreloadCount = bench.RouteAny, 2*o.nodeCount*fillObjectsPerNode
	generator, err := bench.NewGenerator(ctx, config, bench.NewHaystoreTarget(cluster.Sites, cluster.Token), nil)
	if err == nil {
		generator.Close()
	}
	return cluster, err
}

func (o *routesOptions) measureRoute(ctx context.Context, cluster *clusterfile.Cluster, route string) ([]figure, error) {
	gateways := bench.NewHaystoreTarget(cluster.Sites, cluster.Token)
	switch route {
	case routeGoClient:
		target, err := bench.NewGoClientTarget(gateways, cluster.Token)
		if err != nil {
			return nil, err
		}
		defer target.Close()
		return o.measureTarget(ctx, target, bench.RouteAny, nil)
	case routeHAProxy, routeNginx:
		balancers, err := o.newDeployment()
		if err != nil {
			return nil, err
		}
		defer balancers.stop()
		balancers.cores = o.cores.generator
		var entrySites []clusterfile.Site
		for index, site := range cluster.Sites {
			address := fmt.Sprint("127.0.0.1:", o.basePort+balancerPortOffset+index)
			if err := balancers.startBalancer(ctx, route, address, site.Nodes, cluster.Sites[1-index].Nodes); err != nil {
				return nil, balancers.appendLog(err)
			}
			entrySites = append(entrySites, clusterfile.Site{Nodes: []clusterfile.Process{{URL: "http://" + address}}})
		}
		return o.measureTarget(ctx, bench.NewHaystoreTarget(entrySites, cluster.Token), bench.RouteAny, balancers.meters)
	}
	return o.measureTarget(ctx, gateways, bench.Route(route), nil)
}

func (o *routesOptions) measureTarget(ctx context.Context, target bench.Target, route bench.Route, balancerMeters []bench.CPUMeter) ([]figure, error) {
	config := o.config
	config.Route, config.Concurrency = route, o.nodeCount
	generator, err := bench.NewGenerator(ctx, config, target, slices.Concat(o.cluster.meters, balancerMeters))
	if err != nil {
		return nil, o.cluster.appendLog(err)
	}
	defer generator.Close()
	result, err := o.runGenerator(ctx, generator, o.rate)
	if err != nil {
		return nil, err
	}
	summary := result.ComputeSummary()
	figures := []figure{{name: "node µs/request"}, {name: "balancer µs/request"}, {name: "directory µs/request"}}
	for process, seconds := range result.CPU.ProcessSeconds {
		index := 2
		if strings.Contains(process, "-node-") || strings.HasPrefix(process, "volume-") {
			index = 0
		} else if strings.HasPrefix(process, "balancer-") {
			index = 1
		}
		figures[index].value += 1e6 * seconds / (summary.Goodput * config.Duration.Seconds())
	}
	return append(slices.DeleteFunc(figures, func(f figure) bool { return f.value == 0 }),
		figure{name: "image read p99 ms", value: float64(summary.Classes[bench.ImageRead].P99)},
		figure{name: "misses", value: float64(summary.MissCount)}), nil
}

// startBalancer runs the shipped configuration of program, and meters it.
func (d *deployment) startBalancer(ctx context.Context, program, address string, nearest, other []clusterfile.Process) error {
	name := "balancer-" + strings.ReplaceAll(address, ":", "-")
	path := filepath.Join(d.directory, name)
	config, arguments := deploy.HAProxyConfig, []string{program, "-db", "-f", path}
	if program == routeNginx {
		config = "daemon off; master_process off; pid " + name + ".pid; events { worker_connections 16384; } http { access_log off; client_body_temp_path body; " + deploy.NginxConfig + "}"
		arguments = []string{program, "-e", "stderr", "-p", d.directory, "-c", path}
	}
	config = deploy.Variant{Address: address}.Apply(config)
	if err := os.WriteFile(path, []byte(deploy.ListGateways(config, nearest, other)), 0o600); err != nil {
		return err
	}
	pid, err := d.startProcess(syscall.SIGKILL, nil, arguments...)
	if err != nil {
		return err
	}
	d.meters = append(d.meters, bench.NewProcessMeter(name, pid))
	return d.waitUntilReady(ctx, func() error { return checkReadiness("http://" + address) })
}
