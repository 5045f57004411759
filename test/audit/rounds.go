package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	recoveryTimeout = 4 * time.Minute
	// maxDamagedStores leaves one of a volume's four replicas intact, which is all that the failure model needs.
	maxDamagedStores = 3
)

func pickDuration(random *rand.Rand, minSeconds, maxSeconds float64) time.Duration {
	return time.Duration((minSeconds + random.Float64()*(maxSeconds-minSeconds)) * float64(time.Second)).Round(time.Millisecond)
}

// pickOutage is mostly short, and one time in six longer than a lease or than the deadline of a delete.
func pickOutage(random *rand.Rand) time.Duration {
	if random.IntN(6) == 0 {
		return pickDuration(random, 42, 70)
	}
	return pickDuration(random, 0, pickElement(random, []float64{1, 6, 18}))
}

func shuffleElements[T any](random *rand.Rand, elements []T) []T {
	shuffled := slices.Clone(elements)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

func listNames(processes []process) (names []string) {
	for _, p := range processes {
		names = append(names, p.Name)
	}
	return names
}

// runRounds injects rounds of faults until ctx ends. Each round starts from full redundancy.
func (in *injector) runRounds(ctx context.Context, random *rand.Rand) error {
	rounds := []func(context.Context, *rand.Rand){
		in.runMixedRound, in.runMixedRound, in.runMixedRound, in.runMixedRound, in.runMixedRound,
		in.runCutRound, in.runDarkSiteRound, in.runSiteWipeRound, in.runTotalKillRound, in.runCloneRound,
	}
	for sleepContext(ctx, 15*time.Second); ; {
		for _, round := range shuffleElements(random, rounds) {
			if ctx.Err() != nil {
				return nil
			}
			round(ctx, forkRandom(random))
			if err := in.waitForRecovery(); err != nil {
				in.reportError("no recovery", err)
				return err
			}
		}
	}
}

// waitForRecovery also scrubs, because flipped bits do not count as lost copies until they are found.
func (in *injector) waitForRecovery() error {
	start := time.Now()
	time.Sleep(4 * time.Second) // restarted stores report their inventories
	for _, check := range []func() error{in.cluster.checkRecovered, in.scrubCluster, in.cluster.checkRecovered} {
		if err := waitUntil(context.Background(), recoveryTimeout, check); err != nil {
			return err
		}
	}
	in.probes.Wait()
	log.Printf("recovered in %s", time.Since(start).Round(time.Second))
	return nil
}

func (in *injector) scrubCluster() error {
	_, err := in.cluster.runCommand("admin", "scrub", "--all", "--wait", "--cluster", in.cluster.getClusterPath())
	return err
}

func (in *injector) runCutRound(ctx context.Context, random *rand.Rand) {
	defer in.recorder.openWindow(windowAvailable, "")()
	in.cutLink(ctx, random, pickDuration(random, 10, 55))
}

// stopSiteAndMachine kills a site and one node of the other, and calls whileStopped with the surviving gateways.
func (in *injector) stopSiteAndMachine(random *rand.Rand, siteIndex int, whileStopped func(targets []process, gateways []string)) {
	survivors := shuffleElements(random, in.cluster.Sites[1-siteIndex].Nodes)
	targets := append(in.cluster.Sites[siteIndex].listProcesses(), survivors[0])
	log.Printf("stopping site %s and %s", in.cluster.Sites[siteIndex].Name, survivors[0].Name)
	in.stopProcesses(random, targets, syscall.SIGKILL, func() {
		defer in.recorder.openWindow(windowCut, "")()
		defer in.recorder.openWindow(windowAvailable, "")()
		whileStopped(targets, listURLs(survivors[1:]))
	})
}

func (in *injector) runDarkSiteRound(ctx context.Context, random *rand.Rand) {
	in.recordFault("kill a site and a machine", "")
	in.stopSiteAndMachine(random, random.IntN(2), func([]process, []string) {
		sleepContext(ctx, pickDuration(random, 10, 55))
	})
}

// runSiteWipeRound is P1 at its limit: all stores of a site and one store of the other lose their disks.
func (in *injector) runSiteWipeRound(ctx context.Context, random *rand.Rand) {
	in.recordFault("wipe a site's stores and a machine", "")
	in.stopSiteAndMachine(random, random.IntN(2), func(targets []process, _ []string) {
		for _, p := range targets {
			if p.isNode() {
				in.wipeDisk(p)
			}
		}
		sleepContext(ctx, 5*time.Second)
	})
}

func (in *injector) runTotalKillRound(_ context.Context, random *rand.Rand) {
	in.recordFault("kill every process", "")
	in.stopProcesses(random, in.cluster.listProcesses(), syscall.SIGKILL, func() {})
}

// runCloneRound starts a node on an old copy of another node's data. In half of the rounds the original is then dead
// for so long that the directory treats the clone as its moved disk. Finally the clone is wiped.
func (in *injector) runCloneRound(ctx context.Context, random *rand.Rand) {
	nodes := shuffleElements(random, pickElement(random, in.cluster.Sites).Nodes)
	original, clone := nodes[0], nodes[1]
	in.takeSnapshot(original)
	sleepContext(ctx, pickDuration(random, 1, 20))
	in.recordFault("clone node", fmt.Sprint(clone.Name, " from ", original.Name))
	in.stopProcesses(random, []process{clone}, syscall.SIGKILL, func() { in.restoreSnapshot(original, clone) })
	if random.IntN(2) == 0 {
		in.recordFault("kill the original of a clone", original.Name)
		in.stopProcesses(random, []process{original}, syscall.SIGKILL, func() { sleepContext(ctx, 20*time.Second) })
	}
	sleepContext(ctx, 10*time.Second)
	in.stopProcesses(random, []process{clone}, syscall.SIGKILL, func() { in.wipeDisk(clone) })
}

// runMixedRound overlaps faults for about 40 s. Each goroutine owns distinct processes, so faults never collide.
func (in *injector) runMixedRound(ctx context.Context, random *rand.Rand) {
	deadline := time.Now().Add(40 * time.Second)
	var group sync.WaitGroup
	defer group.Wait()
	startOnce := func(fault func(*rand.Rand)) {
		fork := forkRandom(random)
		group.Go(func() {
			sleepContext(ctx, pickDuration(fork, 0, 20))
			fault(fork)
		})
	}
	startRepeated := func(maxGapSeconds float64, fault func(*rand.Rand)) {
		fork := forkRandom(random)
		group.Go(func() {
			for {
				sleepContext(ctx, min(pickDuration(fork, 0, maxGapSeconds), time.Until(deadline)))
				if ctx.Err() != nil || time.Now().After(deadline) {
					return
				}
				fault(fork)
			}
		})
	}
	nodes := shuffleElements(random, slices.Concat(in.cluster.Sites[0].Nodes, in.cluster.Sites[1].Nodes))
	for _, p := range nodes[:1+random.IntN(maxDamagedStores)] {
		startOnce(func(random *rand.Rand) { in.damageDisk(ctx, random, p) })
	}
	target := nodes[maxDamagedStores]
	source := pickElement(random, []process{target, pickElement(random, nodes)})
	startOnce(func(random *rand.Rand) { in.replaceTombstones(ctx, random, source, target) })
	for owned := range slices.Chunk(nodes[maxDamagedStores+1:], 4) {
		startRepeated(12, func(random *rand.Rand) { in.interruptProcesses(ctx, random, "node", owned, 2) })
	}
	for _, site := range in.cluster.Sites {
		members := shuffleElements(random, site.Members)
		if random.IntN(2) == 0 {
			damaged := members[0]
			members = members[1:]
			startOnce(func(random *rand.Rand) { in.damageDisk(ctx, random, damaged) })
		}
		startRepeated(25, func(random *rand.Rand) { in.interruptProcesses(ctx, random, "member", members, 3) })
	}
	startRepeated(45, func(random *rand.Rand) { in.cutLink(ctx, random, pickDuration(random, 0.2, 10)) })
}

// interruptProcesses pauses, kills or gracefully restarts up to maxCount of candidates.
func (in *injector) interruptProcesses(ctx context.Context, random *rand.Rand, role string, candidates []process, maxCount int) {
	targets, outage := shuffleElements(random, candidates)[:1+random.IntN(maxCount)], pickOutage(random)
	detail := fmt.Sprint(listNames(targets), " ", outage)
	switch random.IntN(5) {
	case 0, 1:
		name := "pause " + role
		if outage > 40*time.Second {
			name += " beyond a lease"
		}
		in.recordFault(name, detail)
		in.pauseProcesses(ctx, random, targets, outage)
	case 2, 3:
		in.recordFault("kill "+role, detail)
		in.stopProcesses(random, targets, syscall.SIGKILL, func() { sleepContext(ctx, outage) })
	default:
		in.recordFault("terminate "+role, detail)
		in.stopProcesses(random, targets, syscall.SIGTERM, func() { sleepContext(ctx, outage) })
	}
}

// damageDisk wipes or rolls back the disk of p, or flips bits on it if p is a node.
func (in *injector) damageDisk(ctx context.Context, random *rand.Rand, p process) {
	role, kindCount := "member", 2
	if p.isNode() {
		role, kindCount = "node", 3
	}
	switch random.IntN(kindCount) {
	case 0:
		in.recordFault("wipe "+role, p.Name)
		in.stopProcesses(random, []process{p}, syscall.SIGKILL, func() { in.wipeDisk(p) })
	case 1:
		in.takeSnapshot(p)
		sleepContext(ctx, pickDuration(random, 1, pickElement(random, []float64{5, 30, 70})))
		in.recordFault("roll back "+role, p.Name)
		in.stopProcesses(random, []process{p}, syscall.SIGKILL, func() { in.restoreSnapshot(p, p) })
	default:
		in.recordFault("flip bits", p.Name)
		flipBits(random, p)
		if sleepContext(ctx, pickDuration(random, 0, 10)); random.IntN(2) == 0 {
			in.stopProcesses(random, []process{p}, syscall.SIGKILL, func() {})
		}
	}
}
