package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/test/simulator/virtual"
)

// options are the flags.
type options struct {
	seed, count uint64
	jobCount    int
	// writeReplicaCount is zero for the seed's choice.
	writeReplicaCount int
	duration          time.Duration
	kinds, bug        string
	isVerbose         bool
	logDirectory      string
	outputPath        string
	profilePath       string
	realTimeout       time.Duration
	isChild           bool
}

func parseOptions() (o options) {
	flag.Uint64Var(&o.seed, "seed", 1, "first seed")
	flag.Uint64Var(&o.count, "count", 1, "number of seeds")
	flag.IntVar(&o.jobCount, "jobs", runtime.NumCPU(), "seeds that run at once")
	flag.DurationVar(&o.duration, "duration", 3*time.Minute, "simulated time during which faults begin")
	flag.StringVar(&o.kinds, "kinds", "", `comma-separated kinds of fault, or "none" (default: a subset that the seed selects)`)
	flag.IntVar(&o.writeReplicaCount, "write-replicas", 0, "2 or 3 write replicas in each site (default: 3 for an odd seed, and in only one site for every eighth)")
	flag.StringVar(&o.bug, "bug", "", "seeded bug to turn on: "+strings.Join(listBugNames(), ", "))
	flag.BoolVar(&o.isVerbose, "v", false, "print the faults, the requests and every process's log")
	flag.StringVar(&o.logDirectory, "logs", "", "write the output of -v for each failed seed to this `directory`")
	flag.StringVar(&o.outputPath, "o", "", "only build the simulator, to this `file`, which takes the same flags and needs no Go")
	flag.StringVar(&o.profilePath, "cpuprofile", "", "write a CPU profile of the seed to this `file`")
	flag.DurationVar(&o.realTimeout, "timeout", 20*time.Minute, "real time after which a seed fails with the stacks of its goroutines")
	flag.BoolVar(&o.isChild, "child", false, "run the first seed in this process")
	flag.Parse()
	return o
}

func main() {
	if err := runCommand(parseOptions()); err != nil {
		fmt.Fprintln(os.Stderr, "simulator:", err)
		os.Exit(1)
	}
}

func runCommand(o options) error {
	if _, err := parseKinds(o.kinds); err != nil {
		return err
	}
	switch {
	case o.jobCount < 1 || flag.NArg() > 0:
		return fmt.Errorf("-jobs is %d and the arguments are %q, expected at least 1 and none", o.jobCount, flag.Args())
	case !slices.Contains([]int{0, 2, 3}, o.writeReplicaCount):
		return fmt.Errorf("-write-replicas is %d, expected 2 or 3", o.writeReplicaCount)
	case o.bug != "" && seededBugs[o.bug] == nil:
		return fmt.Errorf("-bug is %q, expected one of %q", o.bug, listBugNames())
	case virtual.IsAvailable() && (o.bug != "" && !hasSeededBugs || o.outputPath != ""):
		return errors.New(`-bug and -o need "go run"`)
	case virtual.IsAvailable() && o.isChild:
		return runSeed(o)
	case o.outputPath != "":
		return buildSimulator(o.outputPath, o.bug != "")
	}
	executable, err := os.Executable()
	if !virtual.IsAvailable() {
		var directory string
		if directory, err = os.MkdirTemp("", "haystore-simulator-"); err == nil {
			defer os.RemoveAll(directory)
			executable = directory + "/simulator"
			err = buildSimulator(executable, o.bug != "")
		}
	}
	if err != nil {
		return err
	}
	return runSeeds(executable, o, os.Stdout)
}
