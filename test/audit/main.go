// Command audit checks haystore's promises as a black box. It imports no package of the store, and uses only HTTP,
// the haystore commands, signals and the data directories.
//
//	audit run -binary haystore -dir DIR -duration 1h -seed 1           random faults on a local cluster
//	audit load -a URLS -b URLS -token T -record FILE -duration 10m     only the clients, against any cluster
//	audit sweep -a URLS -b URLS -record FILE RECORD...                 read every recorded object from each site
//	audit check [-cut START,END] [-available START,END] RECORD...      check saved records
//
// Every mode prints a violation as soon as it sees one, and exits with status 1 if there was any.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

type options struct {
	binary, directory, token, recordPath string
	basePort, uploadsPerSecond           int
	maxLiveCount                         int
	duration                             time.Duration
	seed                                 uint64
	sites                                [][]string
	settings, inputPaths                 []string
	windows                              map[windowKey][]interval
}

func parseOptions(arguments []string) options {
	o := options{windows: map[windowKey][]interval{}}
	flags := flag.NewFlagSet("audit", flag.ExitOnError)
	flags.StringVar(&o.binary, "binary", "haystore", "run: path of the haystore binary")
	flags.StringVar(&o.directory, "dir", "audit-run", "run: new directory for the cluster and the record")
	flags.IntVar(&o.basePort, "base-port", 9000, "run: first port of the cluster")
	flags.Func("set", "run: a further `KEY=VALUE` for the cluster", func(value string) error {
		o.settings = append(o.settings, value)
		return nil
	})
	flags.DurationVar(&o.duration, "duration", time.Minute, "run, load: duration of the load")
	flags.Uint64Var(&o.seed, "seed", 1, "run, load: seed of the requests and faults; give each recorder its own")
	flags.IntVar(&o.uploadsPerSecond, "rate", 25, "run, load: uploads per second, with about ten reads for each")
	flags.IntVar(&o.maxLiveCount, "live", 2000, "run, load: number of objects above which deletes keep up with uploads")
	flags.StringVar(&o.token, "token", "", "load: bearer token")
	flags.StringVar(&o.recordPath, "record", "record.jsonl", "load, sweep: new file for the record")
	for _, name := range []string{"a", "b"} {
		flags.Func(name, "load, sweep: comma-separated gateway `URLs` of this site", func(value string) error {
			o.sites = append(o.sites, strings.Split(value, ","))
			return nil
		})
	}
	for _, kind := range []windowKind{windowCut, windowAvailable, windowImpaired} {
		flags.Func(string(kind), "check: a window as `START,END[,URL]` in Unix seconds; only impaired has a URL", func(value string) error {
			var start, end float64
			fields := append(strings.Split(value, ","), "", "")
			_, err := fmt.Sscan(fields[0]+" "+fields[1], &start, &end)
			key := windowKey{kind, fields[2]}
			o.windows[key] = append(o.windows[key], interval{int64(start * 1e9), int64(end * 1e9)})
			return err
		})
	}
	_ = flags.Parse(arguments)
	o.inputPaths = flags.Args()
	return o
}

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	modes := map[string]func(context.Context, options, *checker) error{
		"run": runFaults, "load": runLoad, "sweep": runSweep, "check": runCheck,
	}
	if len(os.Args) < 2 || modes[os.Args[1]] == nil {
		log.Fatal("usage: audit {run | load | sweep | check} [flags] [RECORD...]")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	checker := newChecker(os.Stdout)
	err := modes[os.Args[1]](ctx, parseOptions(os.Args[2:]), checker)
	stop()
	if err = errors.Join(err, checker.printSummary()); err != nil {
		log.Fatal(err)
	}
}

// runWorkload calls use with a workload for o.sites, and records the machine's load meanwhile.
func runWorkload(o options, checker *checker, use func(*workload) error) error {
	if len(o.sites) == 0 {
		return errors.New("-a or -b is required")
	}
	recorder, err := createRecorder(o.recordPath, checker)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var monitor sync.WaitGroup
	monitor.Go(func() { recordLoad(ctx, recorder) })
	err = use(&workload{
		client: newClient(o.token, recorder), gateways: slices.Concat(o.sites...),
		uploadsPerSecond: o.uploadsPerSecond, maxLiveCount: o.maxLiveCount,
	})
	cancel()
	monitor.Wait()
	return errors.Join(err, recorder.file.Sync(), recorder.file.Close())
}

func runLoad(ctx context.Context, o options, checker *checker) error {
	ctx, cancel := context.WithTimeout(ctx, o.duration)
	defer cancel()
	return runWorkload(o, checker, func(w *workload) error {
		w.sendRequests(ctx, rand.New(rand.NewPCG(o.seed, 0)))
		return nil
	})
}

func runCheck(_ context.Context, o options, checker *checker) error {
	events, err := readRecords(o.inputPaths)
	checker.windows = o.windows
	for _, e := range events {
		checker.checkEvent(e)
	}
	return err
}

func runSweep(ctx context.Context, o options, checker *checker) error {
	if err := runCheck(ctx, o, checker); err != nil {
		return err
	}
	return runWorkload(o, checker, func(w *workload) error {
		w.sweepSites(ctx, o.sites)
		return ctx.Err()
	})
}

func runFaults(ctx context.Context, o options, checker *checker) error {
	directory, err := filepath.Abs(o.directory)
	if err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	cluster, err := startDevCluster(ctx, o.binary, filepath.Join(directory, "cluster"), o.basePort, o.settings)
	if err != nil {
		return err
	}
	defer cluster.stopCluster()
	trialUploads, err := cluster.listObjects()
	if err != nil {
		return err
	}
	o.token, o.recordPath = cluster.Token, filepath.Join(directory, "record.jsonl")
	o.sites = [][]string{listURLs(cluster.Sites[0].Nodes), listURLs(cluster.Sites[1].Nodes)}
	return runWorkload(o, checker, func(w *workload) error {
		in := &injector{cluster: cluster, workload: w, recorder: w.client.recorder}
		loadContext, cancel := context.WithTimeout(ctx, o.duration)
		var load sync.WaitGroup
		load.Go(func() { w.sendRequests(loadContext, rand.New(rand.NewPCG(o.seed, 0))) })
		random := rand.New(rand.NewPCG(o.seed, 1))
		err := in.runRounds(loadContext, random)
		cancel()
		load.Wait()

		log.Print("deleting unacknowledged uploads, and reading every object from both sites")
		in.reportError("listing", in.deleteUnacknowledged(trialUploads))
		w.sweepSites(ctx, o.sites)
		_, remaining, _ := in.recorder.listObjects()
		for siteIndex := 0; siteIndex < 2 && err == nil && ctx.Err() == nil; siteIndex++ {
			in.stopSiteAndMachine(random, siteIndex, func(_ []process, gateways []string) {
				w.sweepObjects(ctx, gateways, remaining)
			})
			err = in.waitForRecovery()
		}
		log.Print("reading the disks")
		in.reportError("disks", waitUntil(ctx, eraseDeadline, func() error { return cluster.checkDisks(checker.objects) }))
		return errors.Join(err, ctx.Err())
	})
}
