package linkbench

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
)

type drillOptions struct {
	options
	executable          string
	substituteNodeCount int
	lossPercent         float64
	budget              units.Bandwidth
	dataSize            units.Bytes
	requestsPerSecond   float64
	hasFaults           bool
}

// NewDrillCommand returns "haystore-lab rebuild".
func NewDrillCommand() *cobra.Command {
	o := drillOptions{options: options{bandwidth: 2 * narrowBandwidth}, budget: narrowBandwidth, dataSize: 1200 * units.MiB}
	command := &cobra.Command{
		Use: "rebuild", Short: "Destroy a site, and measure its replacement and resync under load (needs root)", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(
				validation.CheckRange("nodes-per-site", o.nodesPerSite, drillRackCount, 200), validation.CheckRange("substitute-nodes", o.substituteNodeCount, 2, o.nodesPerSite),
			); err != nil {
				return err
			}
			return runDrill(command.Context(), o)
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.executable, "binary", "", "haystore binary")
	flags.IntVar(&o.nodesPerSite, "nodes-per-site", 40, "nodes in each site")
	flags.IntVar(&o.substituteNodeCount, "substitute-nodes", 8, "nodes of the new site")
	flags.DurationVar(&o.roundTrip, "rtt", 60*time.Millisecond, "round trip of the link")
	flags.Float64Var(&o.lossPercent, "loss-percent", 0.1, "lost packets")
	flags.Var(&o.bandwidth, "bandwidth", "bandwidth of the link")
	flags.Var(&o.budget, "budget", "link budget of the resync; 0 sets none, as an older binary needs")
	flags.Var(&o.dataSize, "data", "live bytes before the loss, of which two thirds are in stripes")
	flags.Float64Var(&o.requestsPerSecond, "rate", 250, "requests per second of the mix, in the surviving site")
	flags.DurationVar(&o.duration, "duration", 50*time.Second, "measured time of the load during the resync")
	flags.BoolVar(&o.hasFaults, "faults", false, "kill both leaders and a rack of the survivor, and cut the link, during the resync")
	flags.StringArrayVar(&o.assignments, "set", nil, "KEY=VALUE for every node")
	flags.StringVar(&o.logDirectory, "logs", "", "directory that receives the logs")
	_ = command.MarkFlagRequired("binary") // fails only for an unknown flag
	return command
}
