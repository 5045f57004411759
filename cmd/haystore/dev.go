package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/devcluster"
)

func newDevCommand() *cobra.Command {
	options := devcluster.Options{VolumeSize: 256 * units.MiB, ConfirmsTime: true}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a two-site cluster on this machine",
		Long: `Run a two-site cluster on this machine, in the foreground, until SIGINT or SIGTERM.

Every node, every directory member and the link between the sites is its own process. A process that dies stays
down until "haystore dev restart". Run again with the same --dir, the cluster resumes with its data and nodes,
and "haystore admin confirm-time" runs once.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDevCluster(command, options) },
	}
	command.PersistentFlags().StringVar(&options.Directory, "dir", "haystore-dev", "`directory` for data, logs and cluster.json")
	flags := command.Flags()
	flags.IntVar(&options.NodesPerSite, "nodes-per-site", 0, fmt.Sprintf("nodes in each site (default %d, or as before)", devcluster.DefaultNodesPerSite))
	flags.IntVar(&options.BasePort, "base-port", 0, fmt.Sprintf("first loopback port (default %d, or as before)", devcluster.DefaultBasePort))
	flags.IntVar(&options.TableServersPerSite, "table-servers", 0, "servers of the name table in each site (default none, or as before)")
	flags.IntVar(&options.RackCount, "racks", 0, "spread each site's nodes over this many rack labels")
	flags.IntVar(&options.DisksPerNode, "disks", 0, "directories that each node uses as hard disks (default 1, or as before)")
	flags.BoolVar(&options.HasFlash, "flash", false, "give each node a further directory as its flash disk")
	flags.DurationVar(&options.RoundTrip, "rtt", 20*time.Millisecond, "round-trip time of the link")
	flags.Var(&options.VolumeSize, "volume-size", "size at which a volume is sealed")
	flags.StringArrayVar(&options.Assignments, "set", nil, "`KEY=VALUE` for every process that has the setting; repeatable")
	command.AddCommand(
		newDevLinkCommand(&options.Directory), newDevRunLinkCommand(&options.Directory),
		newDevRestartCommand(&options.Directory), newDevAddNodesCommand(&options.Directory),
	)
	return command
}

func runDevCluster(command *cobra.Command, options devcluster.Options) (err error) {
	if options.RoundTrip < 0 || options.RackCount < 0 {
		return fmt.Errorf("--rtt is %s and --racks is %d, expected no negative value", options.RoundTrip, options.RackCount)
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	ctx, output, start := command.Context(), command.OutOrStdout(), time.Now()
	options.OnFailure = func(_ string, err error) { fmt.Fprintln(command.ErrOrStderr(), err) }
	fmt.Fprintf(output, "Starting a two-site cluster in %s ...\n", options.Directory)
	cluster, err := devcluster.Start(ctx, options)
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return nil
	} else if err != nil {
		return err
	}
	cluster.WaitForGatewayVersions(ctx)
	printDevSummary(output, cluster, options.Directory, time.Since(start))
	<-ctx.Done()
	fmt.Fprintln(output, "Stopping ...")
	cluster.Stop()
	return nil
}

func printDevSummary(output io.Writer, cluster *devcluster.Cluster, directory string, startDuration time.Duration) {
	description, greeting := cluster.GetDescription(), cluster.Greeting
	fmt.Fprintf(output, "Ready in %.1f s.\n\n", startDuration.Seconds())
	for _, site := range description.Sites {
		fmt.Fprintf(output, "  site %s: %d nodes from %s, %d directory members\n", site.Name, len(site.Nodes), site.Nodes[0].URL, len(site.Directory))
	}
	if absolute, err := filepath.Abs(directory); err == nil {
		directory = absolute
	}
	authorization := fmt.Sprintf("-H 'Authorization: Bearer %s'", description.Token)
	fmt.Fprintf(output, `
Uploaded %[1]q through %[2]s and read it back through %[3]s. Try it:

  curl %[5]s/v1/objects/%[6]s
  curl %[7]s -H 'Content-Type: text/plain' --data-binary 'my first object' %[4]s/v1/objects
  curl -i -X DELETE %[7]s %[5]s/v1/objects/%[6]s

  haystore status --cluster %[8]s
  haystore dev link --dir %[9]s cut

Press Ctrl-C to stop. The data stays for the next run.
`, strings.TrimSpace(greeting.Text), greeting.UploadNode.Name, greeting.ReadNode.Name, greeting.UploadNode.URL, greeting.ReadNode.URL,
		greeting.ID, authorization, quoteForShell(filepath.Join(directory, clusterfile.Name)), quoteForShell(directory))
}

func quoteForShell(text string) string {
	if regexp.MustCompile(`^[\w./-]+$`).MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func newDevRestartCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "restart NAME",
		Short: "Start a process of the running cluster again, after stopping it if it is alive",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			control, err := devcluster.OpenControl(*directory)
			if err != nil {
				return err
			}
			isReady, err := control.RestartProcess(command.Context(), names[0])
			if err != nil {
				return err
			}
			if isReady {
				fmt.Fprintln(command.OutOrStdout(), names[0], "is ready")
			} else {
				fmt.Fprintln(command.OutOrStdout(), names[0], "is running, but not ready yet")
			}
			return nil
		},
	}
}

func newDevAddNodesCommand(directory *string) *cobra.Command {
	var count int
	command := &cobra.Command{
		Use:   "add-nodes",
		Short: "Add nodes to both sites of the running cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			control, err := devcluster.OpenControl(*directory)
			if err != nil {
				return err
			}
			names, err := control.AddNodes(command.Context(), count)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "Added", strings.Join(names, ", "))
			}
			return err
		},
	}
	command.Flags().IntVar(&count, "count", 1, "nodes to add to each site")
	return command
}
