package main

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/lab/history"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/test/simulator/network"
)

// warmUpTime lets the load store some objects before the first fault.
const warmUpTime = 15 * time.Second

// simulation is the run of one seed. It needs no locks; see package virtual.
type simulation struct {
	options   options
	layout    layout
	load      load
	startedAt time.Time
	// log is written also when it is discarded, so that -v changes nothing in the run.
	log    io.Writer
	logger *slog.Logger

	network   network.Network
	secrets   *vfs.Memory
	machines  []*machine
	authority *identity.Authority
	// inactiveMachines belong to a standby or a replaced site.
	inactiveMachines []*machine
	tableServers     []*machine
	// detachedDisks are in no machine, and will return.
	detachedDisks []*disk
	mountCount    int

	client *history.Client
	admin  *admin.Client
	live   liveObjects
	// s3 is nil without s3PutsKind.
	s3 *s3Load
	// names is nil without namesKind.
	names *nameLoad
	// status is the latest answer to "haystore status", which was requested at statusRequestedAt.
	status            admin.Status
	statusRequestedAt time.Time
	safeCount         int

	injector
}

func newSimulation(o options) *simulation {
	s := &simulation{options: o, startedAt: time.Now(), log: io.Discard}
	// These are drawn before any process runs, so that a change of the product leaves a seed its scenario.
	s.layout, s.kinds = drawLayout(), drawKinds(o.kinds)
	s.layout.writeReplicaCounts = chooseWriteReplicaCounts(o)
	s.applyFlashCacheLayout()
	s.applyWideStripesLayout()
	s.load = drawLoad(s.kinds)
	if o.isVerbose {
		s.log = os.Stderr
	}
	s.logger = slog.New(slog.NewTextHandler(s.log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.StringValue(s.formatTime()) // the process's wall clock may be wrong
		}
		if attribute.Key == slog.MessageKey && strings.Contains(attribute.Value.String(), "state differs") {
			s.failf("%s", attribute.Value)
		}
		return attribute
	}}))
	s.logf("layout %+v", s.layout)
	s.lossyVolumes, s.copiedIDs = map[string]bool{}, map[string]bool{}
	s.network.LinkDelay = linkDelay
	s.createSecrets()
	for _, site := range bothSites {
		s.issueCertificates(site, 0)
		s.createSiteMachines(site, 0)
	}
	dial := s.network.AddHost(network.NoSite).Dial
	s.client = history.NewClient(&history.Recorder{}, writeToken)
	s.client.Transport.DialContext, s.client.ReadsNeedToken = dial, s.layout.requiresSignedURLs
	http.DefaultTransport = &http.Transport{DialContext: dial} // for admin.Client
	for _, site := range bothSites {
		s.bootstrapMembers(s.listMembers(site))
	}
	s.connectAdmin()
	return s
}

func (s *simulation) connectAdmin() {
	description := &clusterfile.Cluster{AdminToken: adminToken}
	for _, site := range bothSites {
		described := clusterfile.Site{Name: site.String()}
		for _, m := range s.listNodes(site) {
			described.Nodes = append(described.Nodes, clusterfile.Process{Name: m.name, URL: m.getURL()})
		}
		description.Sites = append(description.Sites, described)
	}
	s.admin = admin.NewClient(description)
}

func (s *simulation) runScenario() {
	for _, m := range s.machines {
		m.startProcess()
	}
	go s.monitorStatus()
	go s.monitorAvailability()
	s.waitForCondition("the cluster starts", s.checkHealth)
	stopLoad, stopNameLoad, stopS3Load := s.startLoad(), s.startNameLoad(), s.startS3Load()
	s.startTableServers()
	time.Sleep(warmUpTime)
	s.injectFaults()
	s.logf("all faults have ended")
	stopLoad()
	stopNameLoad()
	stopS3Load()
	s.requireNoViolations()
	s.requireConvergence()
	s.requireLifecycleOutcomes()
	s.requireConvergedNames()
	s.requireS3History()
}

func (s *simulation) listGatewayURLs() (sites [][]string) {
	for _, site := range bothSites {
		sites = append(sites, mapMachines(s.listNodes(site), (*machine).getURL))
	}
	return sites
}

func (s *simulation) getEvents() []history.Event {
	events, _ := s.client.Recorder.GetEvents() // fails only with a file
	return events
}

// getTrueTime ignores the wall clock offset of the calling process.
func (s *simulation) getTrueTime() time.Time { return s.startedAt.Add(time.Since(s.startedAt)) }

func (s *simulation) formatTime() string { return s.getTrueTime().Format("15:04:05.000") }

func (s *simulation) logf(format string, arguments ...any) {
	fmt.Fprintf(s.log, "time=%s SIMULATOR %s\n", s.formatTime(), fmt.Sprintf(format, arguments...))
}

// failf ends the run.
func (s *simulation) failf(format string, arguments ...any) {
	fmt.Printf("at %s: %s\n", s.formatTime(), fmt.Sprintf(format, arguments...))
	s.exit(1)
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.failf("%v", err)
	}
}

// exit prints the summary. Its digest covers every request with its times, and the number of the scheduler's choices.
func (s *simulation) exit(code int) {
	events, digest := s.getEvents(), fnv.New64a()
	_ = json.NewEncoder(digest).Encode(events) // a hash takes any input
	for _, event := range events {
		s.logf("request %s", event)
	}
	fmt.Printf("simulated %.0f s, %d faults, %d checks of \"safe\", digest %016x; %s\n",
		time.Since(s.startedAt).Seconds(), s.faultCount, s.safeCount, digest.Sum64()^rand.Uint64(), history.SummarizeEvents(events))
	pprof.StopCPUProfile()
	os.Exit(code)
}

// waitUntil reports whether isDone returned true within timeout.
func waitUntil(timeout, interval time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
