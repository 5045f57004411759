// Command linkbench measures uploads across a packet-level link, for the binary of any release. It needs root.
// docs/benchmarking.md describes the cases and the columns.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/mipic/haystore/internal/devcluster/link"
)

type options struct {
	executables  []string
	casePattern  string
	duration     time.Duration
	roundTrip    time.Duration
	bandwidth    link.Bandwidth
	queueBytes   int
	repeatCount  int
	nodesPerSite int
	assignments  []string
	logDirectory string
}

func main() {
	o := options{bandwidth: narrowBandwidth}
	pflag.StringArrayVar(&o.executables, "binary", nil, "haystore binary; several are measured alternately")
	pflag.StringVar(&o.casePattern, "cases", "", "regular expression that selects cases by name")
	pflag.DurationVar(&o.duration, "duration", time.Minute, "measured time of each run")
	pflag.DurationVar(&o.roundTrip, "rtt", 60*time.Millisecond, "round trip of the link")
	pflag.Var(&o.bandwidth, "bandwidth", "bandwidth in the narrow cases")
	pflag.IntVar(&o.queueBytes, "queue-bytes", 0, "queue in the narrow cases (default: bandwidth times round trip)")
	pflag.IntVar(&o.repeatCount, "repeats", 1, "runs of each case and binary")
	pflag.IntVar(&o.nodesPerSite, "nodes-per-site", 4, "nodes in each site")
	pflag.StringArrayVar(&o.assignments, "set", nil, "KEY=VALUE for every node")
	pflag.StringVar(&o.logDirectory, "logs", "", "directory that receives the logs of the last run")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCases(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "linkbench:", err)
		os.Exit(1)
	}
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
