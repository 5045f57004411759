package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mipic/haystore/internal/cli"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/history"
)

const maxPrintedViolations = 50

func newHistoryCommand() *cobra.Command {
	command := cli.RequireKnownSubcommand(&cobra.Command{
		Use:   "history",
		Short: "Record client requests under faults and check them against the promises",
		Example: `  haystore-lab history record --cluster DIR --output load.jsonl --duration 10m   # while you inject faults
  haystore-lab history audit --cluster DIR --output audit.jsonl load.jsonl       # after the last fault
  haystore-lab history check load.jsonl audit.jsonl`,
	})
	command.AddCommand(newHistoryRecordCommand(), newHistoryAuditCommand(), newHistoryCheckCommand())
	return command
}

// recordingFlags are the flags of the commands that write a history file.
type recordingFlags struct {
	connection     cli.ConnectionFlags
	outputPath     string
	requestTimeout time.Duration
	isBalanced     bool
}

func (f *recordingFlags) register(command *cobra.Command) {
	f.connection.RegisterFlags(command)
	command.Flags().StringVar(&f.outputPath, "output", "", "history `file` to create")
	_ = command.MarkFlagRequired("output")
	command.Flags().BoolVar(&f.isBalanced, "balancer", false, "the URLs are load balancers, and not gateways")
	command.Flags().DurationVar(&f.requestTimeout, "request-timeout", 100*time.Second, "keep it above the longest pause of a gateway, so that late replies are checked")
}

// recordRequests calls send with a client that records to the output file, and with the URLs of each site.
func (f *recordingFlags) recordRequests(command *cobra.Command, send func(*history.Client, [][]string)) error {
	cluster, err := f.connection.LoadCluster()
	if err != nil {
		return err
	}
	var sites [][]string
	for _, site := range cluster.Sites {
		if len(site.Nodes) > 0 {
			sites = append(sites, site.GetNodeURLs())
		}
	}
	file, err := os.OpenFile(f.outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create history: %w", err)
	}
	client := history.NewClient(&history.Recorder{File: file}, cluster.Token)
	defer client.Close()
	client.Timeout, client.IsBalanced = f.requestTimeout, f.isBalanced
	send(client, sites)
	events, err := client.Recorder.GetEvents()
	fmt.Fprintln(command.OutOrStdout(), history.SummarizeEvents(events))
	return errors.Join(err, file.Close())
}

func newHistoryRecordCommand() *cobra.Command {
	var (
		recording    recordingFlags
		load         history.Load
		duration     time.Duration
		maxLiveBytes = units.GiB
	)
	command := &cobra.Command{
		Use:   "record",
		Short: "Send random uploads, reads and deletes, and record them",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if load.RequestsPerSecond < 1 || load.RequestsPerSecond > 1e6 {
				return fmt.Errorf("--rate is %d, expected 1 to 1000000", load.RequestsPerSecond)
			}
			if load.Seed == 0 {
				load.Seed = rand.Uint64()
			}
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			return recording.recordRequests(command, func(client *history.Client, sites [][]string) {
				load.Sites, load.MaxLiveBytes = sites, int64(maxLiveBytes)
				client.RunLoad(ctx, load)
			})
		},
	}
	recording.register(command)
	flags := command.Flags()
	flags.DurationVar(&duration, "duration", time.Minute, "how long to send requests")
	flags.IntVar(&load.RequestsPerSecond, "rate", 200, "requests per second")
	flags.Uint64Var(&load.TokenPercent, "token-percent", 0, "share of the uploads that have an upload token")
	flags.Uint64Var(&load.RepeatedPercent, "repeated-percent", 0, "share of the uploads that are repeated with an idempotency key")
	flags.Uint64Var(&load.ResumablePercent, "resumable-percent", 0, "share of the uploads that are resumed in the other site")
	flags.Uint64Var(&load.SignedPercent, "signed-percent", 0, "share of the uploads and reads that use a signed URL")
	flags.Uint64Var(&load.ExpiringPercent, "expiring-percent", 0, "share of the uploads that expire within a minute")
	flags.Uint64Var(&load.Seed, "seed", 0, "seed of the requests, different on each machine (default: random)")
	flags.BoolVar(&load.HasEdgeCases, "edge-cases", true, "also send unusual requests, forged IDs and reads that pause")
	flags.Var(&maxLiveBytes, "max-live-size", "total size of the objects beyond which deletes replace uploads")
	return command
}

func newHistoryAuditCommand() *cobra.Command {
	var (
		recording    recordingFlags
		retryTimeout time.Duration
		skipsWait    bool
	)
	command := &cobra.Command{
		Use:   "audit FILE...",
		Short: "Read every object of the histories from each site, and record the replies",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			events, err := history.LoadFiles(paths...)
			if err != nil {
				return err
			}
			if !skipsWait {
				history.WaitForDeleteLimit(command.Context(), events)
			}
			ctx, cancel := context.WithTimeout(command.Context(), retryTimeout)
			defer cancel()
			return recording.recordRequests(command, func(client *history.Client, sites [][]string) { client.RunAudit(ctx, events, sites) })
		},
	}
	recording.register(command)
	command.Flags().DurationVar(&retryTimeout, "retry-timeout", 5*time.Minute, "time after which failed reads are no longer repeated")
	command.Flags().BoolVar(&skipsWait, "no-wait", false, "do not wait until the last delete is 60 s old")
	return command
}

func newHistoryCheckCommand() *cobra.Command {
	var (
		clockSkew                time.Duration
		partitions, availability []string
	)
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Merge histories and check them against the promises",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			events, err := history.LoadFiles(paths...)
			if err != nil {
				return err
			}
			for kind, texts := range map[history.Kind][]string{history.Partition: partitions, history.Availability: availability} {
				for _, text := range texts {
					interval, err := parseInterval(kind, text)
					if err != nil {
						return err
					}
					events = append(events, interval)
				}
			}
			output, violations := command.OutOrStdout(), history.Check(events, clockSkew)
			fmt.Fprintln(output, history.SummarizeEvents(events))
			for _, violation := range violations[:min(len(violations), maxPrintedViolations)] {
				fmt.Fprintln(output, violation)
			}
			if len(violations) > 0 {
				return fmt.Errorf("history has %d violations", len(violations))
			}
			if !history.HasSuccessfulRead(events) {
				return errors.New("history has no successful read")
			}
			fmt.Fprintln(output, "no violations")
			return nil
		},
	}
	flags := command.Flags()
	flags.DurationVar(&clockSkew, "clock-skew", 0, "largest difference between the recording machines' clocks")
	flags.StringArrayVar(&partitions, "partition", nil, "`START,END[,EXEMPT_URL...]` of a link cut, in Unix seconds; repeatable")
	flags.StringArrayVar(&availability, "availability", nil, "`START,END[,EXEMPT_URL...]` within which every read must succeed; repeatable")
	return command
}

func parseInterval(kind history.Kind, text string) (history.Event, error) {
	if fields := strings.Split(text, ","); len(fields) >= 2 {
		start, startErr := strconv.ParseFloat(fields[0], 64)
		end, endErr := strconv.ParseFloat(fields[1], 64)
		if startErr == nil && endErr == nil && start < end {
			return history.Event{Kind: kind, Start: time.UnixMicro(int64(start * 1e6)), End: time.UnixMicro(int64(end * 1e6)), ExemptURLs: fields[2:]}, nil
		}
	}
	return history.Event{}, fmt.Errorf("--%s is %q, expected START,END in Unix seconds with START before END", kind, text)
}
