package recovery

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/test/harness"
)

var (
	durationFlag     = flag.Duration("faults.duration", getDefaultFaultDuration(), "total time during which random faults are injected")
	rateFlag         = flag.Int("faults.rate", 0, "requests per second during random faults (default: that of the profile)")
	nodesPerSiteFlag = flag.Int("faults.nodes-per-site", 8, "size of the cluster for random faults")
	kindsFlag        = flag.String("faults.kinds", "", "comma-separated kinds of random fault (default: all)")
)

// faultProfile is the intensity of a random run.
type faultProfile struct {
	isSoak            bool
	volumeSize        units.Bytes
	settings          []string
	kinds             []faultKind
	requestsPerSecond int
	epochDuration     time.Duration
	maxFaultsPerRound int
	// Any number of processes may fail at once, but between two states of full redundancy only maxDamagedStores and
	// maxDamagedMembersPerSite may lose or corrupt data.
	maxDamagedStores int
}

const maxDamagedMembersPerSite = 1

var quickProfile = faultProfile{
	volumeSize: units.MiB, settings: harness.EagerJobs, kinds: faultKinds, requestsPerSecond: 150,
	epochDuration: 20 * time.Second, maxFaultsPerRound: 3, maxDamagedStores: 2,
}

// getDefaultFaultDuration keeps the package within the default timeout of "go test" on a small machine.
func getDefaultFaultDuration() time.Duration {
	if runtime.NumCPU() < 8 {
		return 2 * quickProfile.epochDuration
	}
	return 3 * quickProfile.epochDuration
}

// faultInjector is the state of a random run. A run consists of epochs, each of which ends in full redundancy.
// An epoch consists of rounds, in which a few faults overlap.
type faultInjector struct {
	*harness.Cluster
	faultProfile
	random *rand.Rand
	probes sync.WaitGroup
	// pendingKinds is a shuffled list, so that every kind occurs before any is repeated.
	pendingKinds []faultKind
	// pendingEpochs is the same for the epochs of a soak run. A zero entry stands for an epoch of rounds.
	pendingEpochs []exclusiveFault

	// The damage of the current epoch.
	damagedStoreCount   int
	damagedMemberCounts [2]int

	// targets are the processes that the current round's faults have reserved. isLinkReserved is the same for the link.
	targets        []clusterfile.Process
	isLinkReserved bool
}

// TestRandomFaults can run for as long as you like:
//
//	go test ./test/recovery -run 'TestRandomFaults$' -timeout 0 -v -seed 7 -faults.duration 1h [-faults.soak]
//
// So can TestRandomFaultsWithThreeWriteReplicas.
func TestRandomFaults(t *testing.T) { runRandomFaults(t, "directory.write_replicas_per_site=2") }

func TestRandomFaultsWithThreeWriteReplicas(t *testing.T) {
	runRandomFaults(t, "directory.write_replicas_per_site=3")
}

func runRandomFaults(t *testing.T, setting string) {
	profile := quickProfile
	if *soakFlag {
		profile = soakProfile
	}
	c := harness.StartCluster(t, harness.Options{
		Build: harness.FaultsBuild, NodesPerSite: *nodesPerSiteFlag, VolumeSize: profile.volumeSize, Settings: append(slices.Clip(profile.settings), setting), HasEdgeCases: profile.isSoak,
	})
	f := &faultInjector{Cluster: c, faultProfile: profile, random: rand.New(rand.NewPCG(*harness.SeedFlag, 1))}
	t.Cleanup(f.probes.Wait)
	f.kinds = slices.DeleteFunc(slices.Clone(f.kinds), func(kind faultKind) bool { return !isSelected(kind.name) })
	var unrecorded []history.ListedObject
	if f.isSoak {
		c.Client.Timeout, unrecorded = soakRequestTimeout, c.ListObjects()
	}
	stripeCount := 0
	for remaining := *durationFlag; remaining > 0 && !t.Failed(); remaining -= f.epochDuration {
		stopLoad := c.StartLoad(cmp.Or(*rateFlag, f.requestsPerSecond))
		c.WaitUntilUploaded(100)
		f.runEpoch(min(remaining, f.epochDuration))
		c.WaitUntilRecovered()
		if f.isSoak {
			f.waitUntilReportedSafe()
		}
		stopLoad()
		f.probes.Wait()
		c.RequireNoViolations()
		stripeCount = c.WaitUntilRedundant()
		c.Logf("converged with %d stripes", stripeCount)
	}
	if f.isSoak {
		f.finishSoak(unrecorded)
	}
	c.AuditObjects(harness.ConvergenceTimeout)
	c.RequireNoViolations()
	require.Positive(t, stripeCount, "conversion did not run")
}

func isSelected(kindName string) bool {
	return *kindsFlag == "" || slices.Contains(strings.Split(*kindsFlag, ","), kindName)
}

// pickExclusiveFault returns a fault for half of the epochs of a soak run, and otherwise the zero value.
func (f *faultInjector) pickExclusiveFault() (fault exclusiveFault) {
	if f.isSoak && len(f.pendingEpochs) == 0 {
		for _, index := range f.random.Perm(2 * len(exclusiveFaults)) {
			if index >= len(exclusiveFaults) && len(f.kinds) > 0 {
				f.pendingEpochs = append(f.pendingEpochs, exclusiveFault{})
			} else if index < len(exclusiveFaults) && isSelected(exclusiveFaults[index].name) {
				f.pendingEpochs = append(f.pendingEpochs, exclusiveFaults[index])
			}
		}
	}
	if len(f.pendingEpochs) > 0 {
		fault, f.pendingEpochs = f.pendingEpochs[0], f.pendingEpochs[1:]
	}
	return fault
}

// runEpoch counts only the time that the seed dictates, so that a slow machine sees the same faults.
func (f *faultInjector) runEpoch(duration time.Duration) {
	f.damagedStoreCount, f.damagedMemberCounts = 0, [2]int{}
	if fault := f.pickExclusiveFault(); fault.run != nil {
		f.targets, f.isLinkReserved = nil, false
		f.Logf("injecting %s", fault.name)
		fault.run(f)
		return
	}
	for duration > 0 {
		faultDuration, quietDuration := f.pickDuration(time.Second, 4*time.Second), f.pickDuration(0, 3*time.Second)
		if f.random.IntN(6) == 0 {
			faultDuration += 8 * time.Second // long enough for the repair of an absent store to race its return
		}
		if f.isSoak && f.random.IntN(6) == 0 {
			faultDuration = f.pickDuration(42*time.Second, 70*time.Second) // beyond a lease, or the deadline of a delete
		}
		f.runRound(faultDuration)
		time.Sleep(quietDuration)
		duration -= faultDuration + quietDuration
	}
}

func (f *faultInjector) runRound(duration time.Duration) {
	f.targets, f.isLinkReserved = nil, false
	var repairs []func()
	for range 1 + f.random.IntN(f.maxFaultsPerRound) {
		if repair := f.injectNextFault(); repair != nil {
			repairs = append(repairs, repair)
			f.staggerFaults()
		}
	}
	time.Sleep(duration)
	for _, repair := range slices.Backward(repairs) {
		repair()
		f.staggerFaults()
	}
	f.Logf("healed")
}

// staggerFaults lets the next step of a soak run hit the cluster's reaction to the last one.
func (f *faultInjector) staggerFaults() {
	if f.isSoak {
		time.Sleep(f.pickDuration(0, 1500*time.Millisecond))
	}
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
	kinds := slices.Clone(f.kinds)
	require.NotEmpty(f.T, kinds, "-faults.kinds names no kind")
	f.random.Shuffle(len(kinds), func(left, right int) { kinds[left], kinds[right] = kinds[right], kinds[left] })
	return kinds
}

// forkRandom serves draws whose number depends on the cluster's state, which must not affect later faults.
func (f *faultInjector) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(f.random.Uint64(), 0)) }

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
