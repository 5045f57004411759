package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/lab/namehistory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// namesKind adds a load on the name table to the whole run.
const namesKind = "names"

// nameLoad calls the name table as the gateways do, from one further host in each site.
type nameLoad struct {
	namehistory.Load
	directories [2]*rpc.DirectoryClient
	probes      nameProbes
	// lifecycleProbes is empty without lifecycleKind.
	lifecycleProbes []lifecycleProbe
	// restoreCount rises at the start and at the end of each restore.
	restoreCount int
	isPaused     bool
	activeCount  int
}

// runRequests calls run, unless the load is paused.
func (l *nameLoad) runRequests(run func()) {
	if l == nil {
		run()
	} else if !l.isPaused {
		l.activeCount++
		run()
		l.activeCount--
	}
}

// pauseRequests returns once none is in progress.
func (l *nameLoad) pauseRequests() (resume func()) {
	for l.isPaused = true; l.activeCount > 0; {
		time.Sleep(100 * time.Millisecond)
	}
	return func() { l.isPaused = false }
}

func (s *simulation) newNodeClient(site cluster.Site) *rpc.Client {
	return s.newClient(site, cluster.NodeRole)
}

func (s *simulation) newDirectoryClient(client *rpc.Client, site cluster.Site) *rpc.DirectoryClient {
	return rpc.NewDirectoryClient(client, site, mapMachines(s.listMembers(site), (*machine).getRPCAddress))
}

// newNameClient returns one without a cache or a witness.
func (s *simulation) newNameClient(site cluster.Site) *names.Client {
	own := s.names.directories[site]
	return names.NewClient(names.Options{Directory: own, PeerDirectory: s.newDirectoryClient(own.Client, site.GetPeer())})
}

func (s *simulation) newClient(site cluster.Site, role cluster.Role) *rpc.Client {
	readSecret := func(name string) []byte {
		content, err := vfs.ReadFile(s.secrets, "/"+name)
		s.requireNoError(err)
		return content
	}
	name, host := fmt.Sprintf("%s-%s", formatSite(site, s.listMembers(site)[0].generation), role), s.network.AddHost(int(site))
	credentials, err := identity.NewCredentials(readSecret("authority"), identity.KeyPair{Certificate: readSecret(name + ".crt"), PrivateKey: readSecret(name + ".key")})
	s.requireNoError(err)
	credentials.RaisePeerGeneration(&s.listMembers(site.GetPeer())[0].generation)
	return rpc.NewClient(rpc.Options{Credentials: credentials, Dial: func(ctx context.Context, target rpc.DialTarget) (net.Conn, error) {
		return host.Dial(ctx, "tcp", target.Address)
	}})
}

func (s *simulation) startNameLoad() (stop func()) {
	source := s.newNameSource()
	if source == nil && !slices.ContainsFunc([]string{namesKind, returningDisksKind, tableServersKind, splitsKind, trimmingKind, rangeRollbackKind, restoreKind, lifecycleKind}, func(kind string) bool { return slices.Contains(s.kinds, kind) }) {
		return func() {}
	}
	load := &nameLoad{Load: namehistory.Load{GetSession: s.getNameSession, Origin: s.startedAt, Source: source}, probes: nameProbes{isLive: map[string]bool{}}}
	for _, site := range bothSites {
		s.connectNameLoad(load, site)
	}
	s.waitForCondition("a bucket is created", func() (err error) {
		if load.Bucket, err = load.Tables[0].CreateBucket(context.Background(), names.Bucket{Name: "bucket"}); errors.Is(err, names.ErrBucketExists) {
			return nil
		}
		return err
	})
	requestKinds := []func(context.Context, cluster.Site) error{load.WriteName, load.ReadName}
	if source != nil {
		s.attachSource(load)
		requestKinds = append(requestKinds, load.copyName)
	}
	s.names = load
	isStopped := false
	var requests sync.WaitGroup
	requests.Go(func() { s.runNameTakedowns(load, &isStopped) })
	requests.Go(func() { s.runBucketChanges(load, &isStopped) })
	requests.Go(func() {
		for ; !isStopped; time.Sleep(drawDuration(time.Millisecond, 400*time.Millisecond)) {
			runRequest := pickElement(requestKinds)
			requests.Go(func() {
				load.runRequests(func() { _ = runRequest(context.Background(), pickElement(bothSites)) }) // the history has the outcome
			})
		}
	})
	return func() {
		isStopped = true
		requests.Wait()
		_, err := load.CheckHistory()
		s.requireNoError(err)
	}
}

// connectNameLoad gives load, unless it is nil, a client in the current generation of site.
func (s *simulation) connectNameLoad(load *nameLoad, site cluster.Site) {
	if load == nil {
		return
	}
	client := s.newNodeClient(site)
	leaseClock := clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Since(s.startedAt)) }}
	load.directories[site] = s.newDirectoryClient(client, site)
	load.Tables[site] = load.newTable(names.NewClient(names.Options{
		Directory: load.directories[site], PeerDirectory: s.newDirectoryClient(client, site.GetPeer()), Clock: &leaseClock, GetLinkRoundTrip: func() time.Duration { return 2 * linkDelay },
	}))
}

// getNameSession exempts a read that may have gone to the other site, or to a group that loses an unacknowledged write.
func (s *simulation) getNameSession(site cluster.Site, duration time.Duration) string {
	if duration >= names.RemoteReadDelay || s.isDirectoryDamaged {
		return ""
	}
	return fmt.Sprintf("site %s after %d losses", site, s.directoryDamageCount)
}

// rollBackNames gives all members of a site old disks. If the link is cut then, only the nodes can reveal it.
func rollBackNames(f *fault) {
	rollBack := func(beforeRollback func()) {
		f.damageDirectory(func() {
			members, snapshots := f.addTargets(f.listMembers(pickElement(bothSites))...), map[*machine]*database{}
			for _, m := range members {
				snapshots[m] = m.database.cloneFiles(false)
			}
			time.Sleep(drawDuration(50*time.Millisecond, 15*time.Second))
			beforeRollback()
			f.recordChange("rolls back %v", members)
			defer stopMachines(members)()
			for _, m := range members {
				m.database = snapshots[m]
			}
		})
	}
	f.runExclusively(func() {
		heal := func() {}
		rollBack(func() {
			if drawChance(0.3) {
				heal = f.isolateSites()
				time.Sleep(3 * protocol.HeartbeatInterval)
			}
		})
		time.Sleep(15 * time.Second)
		heal()
	})
}

// probeNames requires reads and writes in both sites, until a fault does something.
func (s *simulation) probeNames() {
	isSettled := func() bool { // a range may be on table servers and directory members
		return s.isSettled() && max(s.countImpairedHolders(cluster.SiteA), s.countImpairedHolders(cluster.SiteB)) <= membersPerSite/2
	}
	for _, site := range bothSites {
		var err error
		if s.names != nil && !waitUntil(probeTimeout, time.Second, func() bool {
			err = nil
			s.names.runRequests(func() {
				err = cmp.Or(s.names.WriteName(context.Background(), site), s.names.ReadName(context.Background(), site))
			})
			return err == nil || !isSettled()
		}) {
			s.failf("names are unavailable for %s in site %s: %v", probeTimeout, site, err)
		}
	}
}

// requireNameReads fails unless site reads names exactly if isExpected.
func (s *simulation) requireNameReads(site cluster.Site, isExpected bool) {
	if s.names != nil && waitUntil(probeTimeout, time.Second, func() bool { return s.names.ReadName(context.Background(), site) == nil }) != isExpected {
		s.failf("after an isolated restart, site %s reads names: %t, expected %t", site, !isExpected, isExpected)
	}
}

// requireConvergedNames requires equal names and garbage queues in both sites, and each acknowledged ID in exactly one of them.
func (s *simulation) requireConvergedNames() {
	if s.names == nil {
		return
	}
	s.waitForCondition("all ranges are complete", s.checkRanges)
	s.awaitProbes()
	var referenceCounts [2]map[string]int
	s.waitForCondition("both sites have the same names", func() (err error) {
		for _, site := range bothSites {
			if referenceCounts[site], err = s.names.countReferences(site); err != nil {
				return err
			}
		}
		if !maps.Equal(referenceCounts[0], referenceCounts[1]) {
			return fmt.Errorf("the sites refer to %d and %d IDs", len(referenceCounts[0]), len(referenceCounts[1]))
		}
		return nil
	})
	acknowledgedIDs, err := s.names.CheckHistory()
	s.requireNoError(err)
	s.logf("%d puts of names were acknowledged", len(acknowledgedIDs))
	for _, id := range slices.AppendSeq(acknowledgedIDs, maps.Keys(referenceCounts[0])) {
		if count := referenceCounts[0][id]; count != 1 {
			s.failf("the names and the garbage queue have ID %s %d times, expected once", id, count)
		}
	}
}

func (l *nameLoad) countReferences(site cluster.Site) (map[string]int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	etags, err := l.ReadAllNames(ctx, site)
	counts := map[string]int{}
	for _, id := range etags {
		counts[id]++
	}
	groups := rangemap.NewPlain(l.directories[site])
	read := protocol.TableRead{Ranges: protocol.AllHashRanges, Scan: &protocol.TableScan{Prefix: []byte{protocol.GarbageKeyPrefix}, Limit: names.MaxPageSize}}
	for hasMore := true; hasMore && err == nil; {
		var response protocol.TableReadResponse
		response, err = rangemap.Call(ctx, groups, read.Key, protocol.ReadTable, read)
		for _, row := range response.Rows {
			read.Scan.Start = row.GetNextStart()
			for _, id := range row.ObjectIDs {
				if response.Bounds.OwnsRow(row) {
					counts[id]++
				}
			}
		}
		if hasMore = response.HasMore || len(response.Bounds.End) > 0; !response.HasMore {
			read.Key, read.Scan.Start = response.Bounds.End, nil
		}
	}
	return counts, err
}
