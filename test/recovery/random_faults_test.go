package recovery

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/clusterfile"
	"github.com/mipic/haystore/internal/units"
	"github.com/mipic/haystore/test/harness"
)

var (
	durationFlag     = flag.Duration("faults.duration", getDefaultFaultDuration(), "total time during which random faults are injected")
	rateFlag         = flag.Int("faults.rate", 150, "requests per second during random faults")
	nodesPerSiteFlag = flag.Int("faults.nodes-per-site", 8, "size of the cluster for random faults")
	kindsFlag        = flag.String("faults.kinds", "", "comma-separated kinds of random fault (default: all)")
)

// The failure model: any number of processes may fail at once, but between two states of full redundancy only
// this many may lose or corrupt data.
const (
	maxDamagedStores         = 2
	maxDamagedMembersPerSite = 1
)

const (
	epochDuration     = 20 * time.Second
	maxFaultsPerRound = 3
)

// getDefaultFaultDuration keeps the package within the default timeout of "go test" on a small machine.
func getDefaultFaultDuration() time.Duration {
	if runtime.NumCPU() < 8 {
		return 2 * epochDuration
	}
	return 3 * epochDuration
}

// faultInjector is the state of a random run. A run consists of epochs, each of which ends in full redundancy.
// An epoch consists of rounds, in which a few faults overlap.
type faultInjector struct {
	*harness.Cluster
	random *rand.Rand
	// pendingKinds is a shuffled list, so that every kind occurs before any is repeated.
	pendingKinds []faultKind

	// The damage of the current epoch.
	damagedStoreCount   int
	damagedMemberCounts [2]int

	// targets are the processes that the current round's faults have reserved. isLinkReserved is the same for the link.
	targets        []clusterfile.Process
	isLinkReserved bool
}

// TestRandomFaults can run for as long as you like:
//
//	go test ./test/recovery -run TestRandomFaults -timeout 0 -v -seed 7 -faults.duration 1h
func TestRandomFaults(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: *nodesPerSiteFlag, VolumeSize: units.MiB, Settings: harness.EagerJobs})
	injector := &faultInjector{Cluster: c, random: rand.New(rand.NewPCG(*harness.SeedFlag, 1))}
	stripeCount := 0
	for remaining := *durationFlag; remaining > 0 && !t.Failed(); remaining -= epochDuration {
		stopLoad := c.StartLoad(*rateFlag)
		c.WaitUntilUploaded(100)
		injector.runEpoch(min(remaining, epochDuration))
		c.WaitUntilRecovered()
		stopLoad()
		c.RequireNoViolations()
		stripeCount = c.WaitUntilRedundant()
		c.Logf("converged with %d stripes", stripeCount)
	}
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	require.Positive(t, stripeCount, "conversion did not run")
}

// runEpoch counts only the time that the seed dictates, so that a slow machine sees the same faults.
func (f *faultInjector) runEpoch(duration time.Duration) {
	f.damagedStoreCount, f.damagedMemberCounts = 0, [2]int{}
	for duration > 0 {
		faultDuration, quietDuration := f.pickDuration(time.Second, 4*time.Second), f.pickDuration(0, 3*time.Second)
		if f.random.IntN(6) == 0 {
			faultDuration += 8 * time.Second // long enough for the repair of an absent store to race its return
		}
		f.runRound(faultDuration)
		time.Sleep(quietDuration)
		duration -= faultDuration + quietDuration
	}
}

func (f *faultInjector) runRound(duration time.Duration) {
	f.targets, f.isLinkReserved = nil, false
	var repairs []func()
	for range 1 + f.random.IntN(maxFaultsPerRound) {
		if repair := f.injectNextFault(); repair != nil {
			repairs = append(repairs, repair)
		}
	}
	time.Sleep(duration)
	for _, repair := range slices.Backward(repairs) {
		repair()
	}
	f.Logf("healed")
}

// injectNextFault injects the first pending kind that is possible now, if there is one.
func (f *faultInjector) injectNextFault() (repair func()) {
	for index := 0; ; index++ {
		if index == len(f.pendingKinds) {
			if index > 2*len(faultKinds) {
				f.pendingKinds = nil
				return nil
			}
			f.pendingKinds = append(f.pendingKinds, f.shuffleKinds()...)
		}
		kind, earlierCount := f.pendingKinds[index], len(f.targets)
		if repair = kind.inject(f); repair != nil {
			f.pendingKinds = slices.Delete(f.pendingKinds, index, index+1)
			f.Logf("injected %s: %v", kind.name, listNames(f.targets[earlierCount:]))
			return repair
		}
	}
}

func (f *faultInjector) shuffleKinds() []faultKind {
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool {
		return *kindsFlag != "" && !slices.Contains(strings.Split(*kindsFlag, ","), kind.name)
	})
	require.NotEmpty(f.T, kinds, "-faults.kinds names no kind")
	f.random.Shuffle(len(kinds), func(left, right int) { kinds[left], kinds[right] = kinds[right], kinds[left] })
	return kinds
}

func (f *faultInjector) pickDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(f.random.Int64N(int64(maximum-minimum)))
}

// reserveTargets reserves count random candidates that no other fault of the round has, or else none.
func (f *faultInjector) reserveTargets(count int, candidates []clusterfile.Process) []clusterfile.Process {
	free := slices.DeleteFunc(slices.Clone(candidates), func(process clusterfile.Process) bool { return slices.Contains(f.targets, process) })
	if len(free) < count {
		return nil
	}
	f.random.Shuffle(len(free), func(left, right int) { free[left], free[right] = free[right], free[left] })
	f.targets = append(f.targets, free[:count]...)
	return free[:count]
}

func listNames(processes []clusterfile.Process) (names []string) {
	for _, process := range processes {
		names = append(names, process.Name)
	}
	return names
}
