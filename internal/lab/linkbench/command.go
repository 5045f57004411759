package linkbench

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/lab/devcluster/link"
)

type options struct {
	executables                       []string
	casePattern                       string
	duration                          time.Duration
	roundTrip                         time.Duration
	bandwidth                         link.Bandwidth
	queueBytes                        int
	repeatCount                       int
	nodesPerSite                      int
	assignments, directoryAssignments []string
	logDirectory                      string
}

// NewCommand returns "haystore-lab link".
func NewCommand() *cobra.Command {
	o := options{bandwidth: narrowBandwidth}
	command := &cobra.Command{
		Use: "link", Short: "Measure uploads across an emulated packet-level link (needs root)", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCases(command.Context(), o) },
	}
	flags := command.Flags()
	flags.StringArrayVar(&o.executables, "binary", nil, "haystore binary; several are measured alternately")
	flags.StringVar(&o.casePattern, "cases", "", "regular expression that selects cases by name")
	flags.DurationVar(&o.duration, "duration", time.Minute, "measured time of each run")
	flags.DurationVar(&o.roundTrip, "rtt", 60*time.Millisecond, "round trip of the link")
	flags.Var(&o.bandwidth, "bandwidth", "bandwidth in the narrow cases")
	flags.IntVar(&o.queueBytes, "queue-bytes", 0, "queue in the narrow cases (default: bandwidth times round trip)")
	flags.IntVar(&o.repeatCount, "repeats", 1, "runs of each case and binary")
	flags.IntVar(&o.nodesPerSite, "nodes-per-site", 4, "nodes in each site")
	flags.StringArrayVar(&o.assignments, "set", nil, "KEY=VALUE for every node")
	flags.StringArrayVar(&o.directoryAssignments, "set-directory", nil, "KEY=VALUE for every directory member")
	flags.StringVar(&o.logDirectory, "logs", "", "directory that receives the logs of the last run")
	return command
}

func runCases(ctx context.Context, o options) error {
	pattern, err := regexp.Compile(o.casePattern)
	if err != nil {
		return fmt.Errorf("--cases: %w", err)
	}
	if len(o.executables) == 0 {
		return errors.New("--binary is required")
	}
	fmt.Println(tableHeader)
	for _, c := range cases {
		if !pattern.MatchString(c.name) {
			continue
		}
		if c.bandwidth != 0 {
			c.bandwidth = o.bandwidth
		}
		for repeat := range o.repeatCount {
			for _, executable := range o.executables {
				result, err := measureCase(ctx, o, c, executable, uint64(repeat))
				if err != nil {
					return fmt.Errorf("case %s with %s: %w", c.name, executable, err)
				}
				fmt.Println(result.formatRow())
			}
		}
	}
	return nil
}
