package outcomes

import (
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// The model explores every order of the steps of one upload with a token. Each site has one gateway and one directory, and
// gateway 0 has issued the token. Any request may reach either gateway, late or never, and any response may be lost. Any
// needle may be deleted at any time, as an orphan from a listing is. A directory's decision is the real listUnacknowledgedAttempts.
//
// The client may accept any response, and resume from a snapshot at once. The model assumes that the fence delay lasts
// longer than uploadtoken.MaxLag, and that a retry's needle stays in the trash while only that needle has its record.

const (
	firstIndex = iota
	retryIndex
	// extraIndex is a second retry, or a proxy's replay of the first attempt.
	extraIndex
	requestCount

	lostObject   = "an accepted object is lost"
	falseErased  = "erasure-status says erased while a copy is live"
	needlessCopy = "two objects stay although each claim was decided"
)

var fullModelFlag = flag.Bool("full-token-model", false, "also combine the faults, which takes minutes of CPU time")

// requestSet has one bit for each request.
type requestSet uint8

func (s requestSet) hasRequest(index int) bool { return s&(1<<index) != 0 }

type requestPhase uint8

const (
	unsent requestPhase = iota
	inFlight
	appended
	answered
	ended
)

type claimResult uint8

const (
	undecided claimResult = iota
	ruledOut
	adoptable
)

type modelRequest struct {
	claim   claimResult
	phase   requestPhase
	gateway uint8
	// returnedIndex is the request whose needle the response names.
	returnedIndex uint8
	isLate        bool
}

type gatewayStatus uint8

const (
	running gatewayStatus = iota
	// silent is gone for the directory, but may resume.
	silent
	crashed
)

type modelDirectory struct {
	records, outboxRecords, settled, unacknowledged requestSet
	// discardsFirst is the pending discard of a wrong rule.
	discardsFirst bool
}

type tokenState struct {
	requests    [requestCount]modelRequest
	gateways    [2]gatewayStatus
	directories [2]modelDirectory
	// stored and skipped describe the needles. unreported, failed and withdrawn records are in the ledgers.
	stored, live, skipped, unreported, failed, withdrawn requestSet
	winner, accepted, deleted                            requestSet
	// hasEntry, isEvicted and acknowledged are the table of gateway 0. isOverdue makes its first attempts fail.
	acknowledged                               requestSet
	hasEntry, isEvicted, isOverdue             bool
	hasReturned, hasResumed, hasDirectoryFault bool
	// mayKeepFirst is set once a request is answered with an undecided claim.
	mayKeepFirst bool
}

type tokenFaults struct{ omitsRetry, secondRetry, replay, snapshot, crash, silence, eviction, rollback, siteLoss bool }

// tokenRules has the deviations from the design.
type tokenRules struct {
	anyGatewaySkips, lateRequestSkips, forgetsKeys, evictedKeySkips, retrySupersedes, omitsAdoption bool
	adoptsRunningAttempt, omitsFence, ignoresRunningAttempt, evictedKeyIsRuledOut, omitsSearch      bool
	searchesWithoutDelay, omitsRecordInScan, commitsInOneSite, expiresRecords, checksNoRecord       bool
}

type tokenModel struct {
	tokenFaults
	tokenRules
	visit func(action string, next tokenState)
}

func (m tokenModel) isRetry(index int) bool {
	return index == retryIndex || index == extraIndex && !m.replay
}

func (m tokenModel) visitClientSteps(s tokenState) {
	lastIndex := -1
	for index, request := range s.requests {
		if request.phase != unsent && (index == firstIndex || m.isRetry(index)) {
			lastIndex = index
		}
	}
	if next := s; !s.hasReturned && (lastIndex < firstIndex || lastIndex == firstIndex && !m.omitsRetry || lastIndex == retryIndex && m.secondRetry) {
		next.requests[lastIndex+1] = modelRequest{phase: inFlight}
		m.visit(fmt.Sprint("client sends #", lastIndex+1), next)
	}
	if next := s; m.replay && lastIndex >= 0 && s.requests[extraIndex].phase == unsent {
		next.requests[extraIndex] = modelRequest{phase: inFlight, isLate: s.requests[firstIndex].isLate}
		m.visit("proxy replays #0 as #2", next)
	}
	if next := s; m.snapshot && s.hasReturned && !s.hasResumed {
		next.hasReturned, next.hasResumed = false, true
		m.visit("client resumes from a snapshot", next)
	}
	for index, request := range s.requests {
		if next := s; request.phase == answered && !s.hasReturned {
			next.requests[index].phase, next.hasReturned, next.accepted = ended, true, s.accepted|1<<request.returnedIndex
			m.visit(fmt.Sprint("client accepts #", index), next)
		}
		if next := s; s.live.hasRequest(index) && request.phase != appended {
			next.live, next.deleted = s.live&^(1<<index), s.deleted|1<<index
			m.visit(fmt.Sprint("needle #", index, " is deleted"), next)
		}
		if next := s; request.phase == inFlight && !request.isLate && !m.isRetry(index) {
			next.requests[index].isLate = true
			m.visit(fmt.Sprint("#", index, " is delayed"), next)
		}
		for gateway, status := range s.gateways {
			if request.phase == inFlight && status == running {
				m.visit(fmt.Sprint("#", index, " reaches gateway ", gateway), m.appendNeedle(s, index, gateway))
			}
		}
		if next := s; request.phase == appended && s.gateways[request.gateway] == running {
			next.requests[index].phase, next.failed = ended, s.failed|1<<index
			m.visit(fmt.Sprint("#", index, " fails"), next)
		}
		if next := s; (s.failed & s.skipped).hasRequest(index) && s.gateways[request.gateway] == running {
			next.live &^= 1 << index
			m.visit(fmt.Sprint("the failed #", index, " is discarded"), next)
		}
		if request.phase == appended && request.claim == undecided && !s.skipped.hasRequest(index) && s.gateways[0] == running {
			next, claim := m.queryTable(s)
			next.requests[index].claim = claim
			m.visit(fmt.Sprint("#", index, " claims the first attempt"), next)
		}
	}
}

func (m tokenModel) appendNeedle(s tokenState, index, gateway int) tokenState {
	request, bit := &s.requests[index], requestSet(1)<<index
	request.phase, request.gateway, s.stored, s.live, s.unreported = appended, uint8(gateway), s.stored|bit, s.live|bit, s.unreported|bit
	isKeyNew := (!s.hasEntry || m.forgetsKeys) && (!s.isEvicted || m.evictedKeySkips)
	if !m.isRetry(index) && (gateway == 0 || m.anyGatewaySkips) && (!request.isLate || m.lateRequestSkips) && (isKeyNew || gateway != 0) {
		s.skipped, s.hasEntry, s.isOverdue = s.skipped|bit, s.hasEntry || gateway == 0, false
	}
	return s
}

// queryTable is the answer of gateway 0 to a claim or a directory.
func (m tokenModel) queryTable(s tokenState) (tokenState, claimResult) {
	switch {
	case s.isEvicted && !m.evictedKeyIsRuledOut:
		return s, undecided
	case s.acknowledged != 0, m.adoptsRunningAttempt && s.skipped != 0:
		return s, adoptable
	case s.hasEntry:
		s.isOverdue = s.isOverdue || !m.ignoresRunningAttempt
	default:
		s.hasEntry = !m.omitsFence
	}
	return s, ruledOut
}

func (m tokenModel) visitFaults(s tokenState) {
	for site, status := range s.gateways {
		if next := s; m.crash && status != crashed {
			next.gateways[site] = crashed
			m.visit(fmt.Sprint("gateway ", site, " crashes"), next)
		}
		// A rolled-back directory keeps what it has sent, and like a substitute imports the other site's state.
		imported, peer := s, s.directories[1-site]
		imported.directories[site] = modelDirectory{records: peer.records, settled: peer.settled, unacknowledged: peer.unacknowledged}
		if imported.hasDirectoryFault = true; m.rollback && !s.hasDirectoryFault {
			m.visit(fmt.Sprint("directory ", site, " is rolled back"), imported)
		}
		if imported.gateways[site] = crashed; m.siteLoss && !s.hasDirectoryFault {
			m.visit(fmt.Sprint("site ", site, " is lost"), imported)
		}
	}
	if next := s; m.silence && s.gateways[0] == running {
		next.gateways[0] = silent
		m.visit("gateway 0 becomes silent", next)
	}
	if next := s; m.eviction && s.hasEntry {
		next.hasEntry, next.isEvicted, next.isOverdue, next.acknowledged = false, true, true, 0
		m.visit("the entry is evicted", next)
	}
	for site, directory := range s.directories {
		if next := s; m.expiresRecords && directory.records != 0 {
			next.directories[site].records = 0
			m.visit(fmt.Sprint("the records of directory ", site, " expire"), next)
		}
	}
}

// visitBackgroundSteps lists the steps that the cluster eventually takes.
func (m tokenModel) visitBackgroundSteps(s tokenState) {
	if next := s; s.gateways[0] == silent {
		next.gateways[0] = running
		m.visit("gateway 0 resumes", next)
	}
	for index, request := range s.requests {
		if request.phase == appended && s.gateways[request.gateway] == running {
			m.visit(fmt.Sprint("#", index, " is answered"), m.answerRequest(s, index))
		}
	}
	for site, directory := range s.directories {
		m.visit(fmt.Sprint("the needles of gateway ", site, " are settled"), m.settleNeedles(s, site))
		next := s
		peer := &next.directories[1-site]
		peer.records, peer.settled, peer.unacknowledged = peer.records|directory.outboxRecords, peer.settled|directory.settled, peer.unacknowledged|directory.unacknowledged
		next.directories[site].outboxRecords = 0
		m.visit(fmt.Sprint("directory ", site, " sends its outbox"), next)
		for index := range requestCount {
			if directory.records.hasRequest(index) {
				m.visit(fmt.Sprint("directory ", site, " resolves #", index), m.resolveRecord(s, site, index))
			}
		}
		if next := s; directory.discardsFirst && s.winner&s.deleted != 0 {
			next.live, next.directories[site].discardsFirst = s.live&^s.skipped, false
			m.visit(fmt.Sprint("directory ", site, " discards the first attempt"), next)
		}
	}
}

func (m tokenModel) answerRequest(s tokenState, index int) tokenState {
	request, bit := &s.requests[index], requestSet(1)<<index
	claim := request.claim
	request.phase, request.returnedIndex, request.claim = answered, uint8(index), undecided
	switch {
	case s.skipped.hasRequest(index) && s.isOverdue:
		request.phase, s.failed = ended, s.failed|bit
		return s
	case s.skipped.hasRequest(index):
		s.acknowledged = bit
		return s
	case s.winner == 0 && claim == adoptable && !m.omitsAdoption:
		s.winner = s.skipped
	case s.winner == 0:
		s.winner = bit
	}
	if request.returnedIndex = uint8(bits.TrailingZeros8(uint8(s.winner))); s.winner != bit {
		s.live &^= bit
	}
	if claim == ruledOut || claim == adoptable && s.winner == s.skipped {
		s.withdrawn |= bit
	}
	s.mayKeepFirst = s.mayKeepFirst || claim == undecided
	return s
}

// settleNeedles is the report of a running gateway, or the leader's scan of a crashed one's volume.
func (m tokenModel) settleNeedles(s tokenState, site int) tokenState {
	directory := &s.directories[site]
	for index, request := range s.requests {
		bit := requestSet(1) << index
		record := bit &^ s.skipped
		switch {
		case !s.stored.hasRequest(index) || int(request.gateway) != site:
		case s.gateways[site] == crashed && !directory.settled.hasRequest(index):
			if directory.settled, directory.unacknowledged = directory.settled|bit, directory.unacknowledged|bit; !m.omitsRecordInScan {
				directory.records, directory.outboxRecords = directory.records|record, directory.outboxRecords|record
			}
		case s.gateways[site] == running && request.phase != appended && s.unreported.hasRequest(index):
			record &^= s.withdrawn
			if directory.records |= record; m.commitsInOneSite {
				directory.outboxRecords |= record
			} else {
				s.directories[1-site].records |= record
			}
			// The rollback of a failed upload's record is outside the model, so both sites get that at once.
			directory.unacknowledged, s.directories[1-site].unacknowledged = directory.unacknowledged|s.failed&bit, s.directories[1-site].unacknowledged|s.failed&bit
			s.unreported &^= bit
			directory.settled |= bit
		case s.gateways[site] == running && request.phase != appended: // a later report covers it again
			directory.settled |= bit
		}
	}
	return s
}

func (m tokenModel) resolveRecord(s tokenState, site, index int) tokenState {
	claim := undecided
	if s.gateways[0] == running {
		s, claim = m.queryTable(s)
	} else if !m.searchesWithoutDelay {
		s.isOverdue = true
		s.requests[firstIndex].isLate, s.requests[extraIndex].isLate = true, s.requests[extraIndex].isLate || m.replay
	}
	found := s.acknowledged
	if claim == undecided {
		found = 0
		for other, request := range s.requests { // an append in progress has not reached a sealed volume, and a deleted needle may be purged
			if (s.skipped & s.live).hasRequest(other) && request.gateway == 0 && !m.omitsSearch && (request.phase != appended || s.gateways[0] == crashed) {
				found |= 1 << other
			}
		}
	}
	result := protocol.FirstAttempt{IsComplete: true}
	if found != 0 {
		result.UnsignedIDs = []string{"first"}
	}
	directory := &s.directories[site]
	link := metadata.Retry{Key: keyedOrigin.Key}.NewLink("retry", checksum)
	for _, needle := range listUnacknowledgedAttempts(link, result) {
		directory.unacknowledged |= map[string]requestSet{"first": found, "retry": 1 << index}[needle.ID]
		directory.discardsFirst = directory.discardsFirst || needle.Origin != metadata.UploadOrigin{} || m.retrySupersedes && s.winner != s.skipped
	}
	directory.records &^= 1 << index
	return s
}

func (m tokenModel) isReportedErased(s tokenState) bool {
	var records, unacknowledged requestSet
	for _, directory := range s.directories {
		records, unacknowledged = records|directory.records, unacknowledged|directory.unacknowledged
	}
	for index, request := range s.requests {
		switch bit := requestSet(1) << index; {
		case !s.stored.hasRequest(index):
		case s.gateways[request.gateway] != running && !s.directories[request.gateway].settled.hasRequest(index):
			return false
		case s.gateways[request.gateway] == running && s.unreported.hasRequest(index):
			if records |= bit &^ s.skipped &^ s.withdrawn; request.phase == appended || s.failed.hasRequest(index) {
				unacknowledged |= bit
			}
		}
	}
	return (records == 0 || m.checksNoRecord) && s.live&unacknowledged == 0
}

func (m tokenModel) listViolations(s tokenState) (violations []string) {
	if s.accepted&^s.live&^s.deleted != 0 {
		violations = append(violations, lostObject)
	}
	if s.accepted&s.deleted != 0 && s.live != 0 && m.isReportedErased(s) {
		violations = append(violations, falseErased)
	}
	var answeredLive requestSet
	for index, request := range s.requests {
		if request.phase > appended {
			answeredLive |= 1 << index & s.live &^ s.failed
		}
	}
	if bits.OnesCount8(uint8(answeredLive)) > 1 && !s.mayKeepFirst {
		violations = append(violations, needlessCopy)
	}
	return violations
}

// searchStates returns a shortest trace for each violated property. It stops once it has one for expectedViolation.
func (m tokenModel) searchStates(expectedViolation string) (traces map[string]string, stateCount int) {
	type node struct {
		state       tokenState
		parentIndex int
		action      string
	}
	nodes, isSeen, traces := []node{{}}, map[tokenState]bool{{}: true}, map[string]string{}
	for index := 0; index < len(nodes) && traces[expectedViolation] == ""; index++ {
		s := nodes[index].state
		for _, violation := range m.listViolations(s) {
			var actions []string
			for at := index; at > 0 && traces[violation] == ""; at = nodes[at].parentIndex {
				actions = append(actions, nodes[at].action)
			}
			if slices.Reverse(actions); len(actions) > 0 {
				traces[violation] = strings.Join(actions, "; ")
			}
		}
		m.visit = func(action string, next tokenState) {
			if !isSeen[next] {
				isSeen[next], nodes = true, append(nodes, node{next, index, action})
			}
		}
		m.visitClientSteps(s)
		m.visitFaults(s)
		m.visitBackgroundSteps(s)
	}
	return traces, len(nodes)
}

func TestTokenModelKeepsItsProperties(t *testing.T) {
	variants := map[string]tokenFaults{
		"crash and snapshot": {crash: true, snapshot: true}, "silence": {silence: true}, "eviction and snapshot": {eviction: true, snapshot: true},
		"rollback": {rollback: true}, "site loss": {siteLoss: true}, "replay": {replay: true, omitsRetry: true, crash: true, eviction: true},
	}
	if *fullModelFlag {
		variants["all faults of the cluster"] = tokenFaults{crash: true, silence: true, eviction: true, rollback: true, siteLoss: true, snapshot: true}
		variants["two retries"], variants["replay and retry"] = tokenFaults{secondRetry: true, snapshot: true}, tokenFaults{replay: true, eviction: true}
	}
	for name, faults := range variants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			traces, stateCount := tokenModel{tokenFaults: faults}.searchStates("")
			t.Log(stateCount, "states")
			require.Empty(t, traces)
		})
	}
}

func TestTokenModelCatchesWrongRules(t *testing.T) {
	for name, test := range map[string]struct {
		rules             tokenRules
		faults            tokenFaults
		expectedViolation string
	}{
		"a retry supersedes the first attempt": {tokenRules{retrySupersedes: true}, tokenFaults{snapshot: true}, lostObject},
		"a running attempt is adopted":         {tokenRules{adoptsRunningAttempt: true}, tokenFaults{}, lostObject},
		"a retry adopts nothing":               {tokenRules{omitsAdoption: true}, tokenFaults{}, needlessCopy},
		"an evicted key is ruled out":          {tokenRules{evictedKeyIsRuledOut: true}, tokenFaults{eviction: true}, falseErased},
		"any gateway takes the token":          {tokenRules{anyGatewaySkips: true}, tokenFaults{replay: true}, falseErased},
		"a known key skips the register":       {tokenRules{forgetsKeys: true}, tokenFaults{replay: true}, falseErased},
		"an evicted key skips the register":    {tokenRules{evictedKeySkips: true}, tokenFaults{replay: true, eviction: true}, falseErased},
		"a late request skips the register":    {tokenRules{lateRequestSkips: true}, tokenFaults{silence: true}, falseErased},
		"a query sets no fence":                {tokenRules{omitsFence: true}, tokenFaults{}, falseErased},
		"a query ignores a running attempt":    {tokenRules{ignoresRunningAttempt: true}, tokenFaults{}, falseErased},
		"a crashed writer is not searched":     {tokenRules{omitsSearch: true}, tokenFaults{crash: true}, falseErased},
		"an evicted attempt is not searched":   {tokenRules{omitsSearch: true}, tokenFaults{eviction: true}, falseErased},
		"a silent writer is searched early":    {tokenRules{searchesWithoutDelay: true}, tokenFaults{silence: true}, falseErased},
		"the scan of a lost site omits it":     {tokenRules{omitsRecordInScan: true}, tokenFaults{siteLoss: true}, falseErased},
		"one site commits the record":          {tokenRules{commitsInOneSite: true}, tokenFaults{rollback: true}, falseErased},
		"an unresolved record expires":         {tokenRules{expiresRecords: true}, tokenFaults{}, falseErased},
		"the check ignores the records":        {tokenRules{checksNoRecord: true}, tokenFaults{}, falseErased},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			traces, _ := tokenModel{tokenFaults: test.faults, tokenRules: test.rules}.searchStates(test.expectedViolation)
			require.Contains(t, slices.Collect(maps.Keys(traces)), test.expectedViolation)
			t.Log(traces[test.expectedViolation])
		})
	}
}
