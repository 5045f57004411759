package outcomes

import (
	"flag"
	"fmt"
	"maps"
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
// It assumes that a snapshot and the fence delay each last longer than uploadtoken.MaxLag, and that a retry's needle
// stays in the trash while only that needle has its record.

const (
	firstIndex = iota
	retryIndex
	// extraIndex is a second retry, or a proxy's replay of the first attempt.
	extraIndex
	requestCount

	lostObject     = "an accepted object is lost"
	falseErased    = "erasure-status says erased while a copy is live"
	outlivingFirst = "the first attempt outlives the delete of its retry"
)

var fullModelFlag = flag.Bool("full-token-model", false, "also combine the faults, which takes 24 million states and four minutes of CPU time")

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

type modelRequest struct {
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
	// discardsFirst is the pending discard of the first attempt, which the other site does not get.
	discardsFirst bool
}

type tokenState struct {
	requests    [requestCount]modelRequest
	gateways    [2]gatewayStatus
	directories [2]modelDirectory
	// stored, skipped and supersedes describe the needles. unreported and failed are in the ledgers.
	stored, live, skipped, supersedes, unreported, failed requestSet
	winner, accepted, deleted                             requestSet
	// hasEntry and isEvicted are the table of gateway 0. isOverdue makes its first attempts fail.
	hasEntry, isEvicted, isOverdue             bool
	hasReturned, hasResumed, hasDirectoryFault bool
	// mayKeepFirst is set once only erasure-status has to report the first attempt.
	mayKeepFirst bool
}

type tokenFaults struct{ omitsRetry, secondRetry, replay, snapshot, crash, silence, eviction, rollback, siteLoss bool }

// tokenRules has the deviations from the design.
type tokenRules struct {
	acceptsEarlierAnswer, anyGatewaySkips, lateRequestSkips, forgetsKeys, evictedKeySkips     bool
	lateRetrySupersedes, replaySupersedes, omitsFence, ignoresRunningAttempt, omitsSearch     bool
	searchesWithoutDelay, omitsRecordInScan, commitsInOneSite, expiresRecords, checksNoRecord bool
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
		next.requests[lastIndex+1] = modelRequest{phase: inFlight, isLate: s.hasResumed}
		m.visit(fmt.Sprint("client sends #", lastIndex+1), next)
	}
	if next := s; m.replay && lastIndex >= 0 && s.requests[extraIndex].phase == unsent {
		next.requests[extraIndex] = modelRequest{phase: inFlight, isLate: s.requests[firstIndex].isLate}
		next.mayKeepFirst = true
		m.visit("proxy replays #0 as #2", next)
	}
	if next := s; m.snapshot && s.hasReturned && !s.hasResumed {
		next.hasReturned, next.hasResumed, next.mayKeepFirst = false, true, true
		m.visit("client resumes from a snapshot", next)
	}
	for index, request := range s.requests {
		answersLast := index == lastIndex || lastIndex == firstIndex && !m.isRetry(index)
		if next := s; request.phase == answered && !s.hasReturned && (answersLast || m.acceptsEarlierAnswer) {
			next.requests[index].phase, next.hasReturned, next.accepted = ended, true, s.accepted|1<<request.returnedIndex
			m.visit(fmt.Sprint("client accepts #", index), next)
		}
		if next := s; s.live.hasRequest(index) && request.phase != appended {
			next.live, next.deleted = s.live&^(1<<index), s.deleted|1<<index
			m.visit(fmt.Sprint("needle #", index, " is deleted"), next)
		}
		if next := s; request.phase == inFlight && !request.isLate {
			next.requests[index].isLate, next.mayKeepFirst = true, s.mayKeepFirst || m.isRetry(index)
			m.visit(fmt.Sprint("#", index, " is delayed"), next)
		}
		for gateway, status := range s.gateways {
			if request.phase == inFlight && status == running {
				m.visit(fmt.Sprint("#", index, " reaches gateway ", gateway), m.appendNeedle(s, index, gateway))
			}
		}
		if next := s; request.phase == appended && s.gateways[request.gateway] == running {
			next.requests[index].phase, next.failed = ended, s.failed|1<<index
			m.visit(fmt.Sprint("#", index, " fails, and its needle stays"), next)
		}
	}
}

func (m tokenModel) appendNeedle(s tokenState, index, gateway int) tokenState {
	request, bit := &s.requests[index], requestSet(1)<<index
	request.phase, request.gateway, s.stored, s.live, s.unreported = appended, uint8(gateway), s.stored|bit, s.live|bit, s.unreported|bit
	isKeyNew := (!s.hasEntry || m.forgetsKeys) && (!s.isEvicted || m.evictedKeySkips)
	switch {
	case !m.isRetry(index) && (gateway == 0 || m.anyGatewaySkips) && (!request.isLate || m.lateRequestSkips) && (isKeyNew || gateway != 0):
		s.skipped, s.hasEntry, s.isOverdue = s.skipped|bit, s.hasEntry || gateway == 0, false
	case m.isRetry(index) && (!request.isLate || m.lateRetrySupersedes), !m.isRetry(index) && m.replaySupersedes:
		s.supersedes |= bit
	}
	return s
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
		next.hasEntry, next.isEvicted, next.isOverdue = false, true, true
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
	request.phase, request.returnedIndex = answered, uint8(index)
	switch {
	case s.skipped.hasRequest(index) && s.isOverdue:
		request.phase, s.failed = ended, s.failed|bit
	case s.skipped.hasRequest(index):
	case s.winner == 0:
		s.winner = bit
	default:
		request.returnedIndex, s.live = uint8(s.winner>>1), s.live&^bit
	}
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
	var found requestSet
	isRunning := false
	for other, request := range s.requests {
		if s.skipped.hasRequest(other) && request.gateway == 0 {
			found, isRunning = found|1<<other, isRunning || request.phase == appended
		}
	}
	switch isGone := s.gateways[0] != running; {
	case !isGone && s.hasEntry && isRunning && !m.ignoresRunningAttempt:
		return s
	case !isGone && s.hasEntry && isRunning, (isGone || s.isEvicted) && m.omitsSearch:
		found = 0
	case !isGone && !s.isEvicted:
		s.hasEntry = s.hasEntry || !m.omitsFence
	case isGone && !m.searchesWithoutDelay:
		s.isOverdue = true
		s.requests[firstIndex].isLate, s.requests[extraIndex].isLate = true, s.requests[extraIndex].isLate || m.replay
	}
	if isRunning && (s.gateways[0] == silent || s.isEvicted) { // the append has not reached a sealed volume
		found = 0
	}
	result := protocol.FirstAttempt{IsComplete: true}
	if found != 0 {
		result.UnsignedIDs = []string{"first"}
	}
	directory := &s.directories[site]
	link := metadata.Retry{Origin: keyedOrigin, Supersedes: s.supersedes.hasRequest(index)}.NewLink("retry", checksum)
	for _, needle := range listUnacknowledgedAttempts(link, result) {
		directory.unacknowledged |= map[string]requestSet{"first": found, "retry": 1 << index}[needle.ID]
		directory.discardsFirst = directory.discardsFirst || needle.Origin == keyedOrigin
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
			if records |= bit &^ s.skipped; request.phase == appended || s.failed.hasRequest(index) {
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
	// An attempt that failed is recorded, and discarded by its gateway if that is safe.
	if s.accepted&s.deleted&s.winner != 0 && s.live&s.skipped&^s.failed != 0 && !s.mayKeepFirst && s.requests[firstIndex].phase != appended {
		isQuiescent := true
		m.visit = func(_ string, next tokenState) { isQuiescent = isQuiescent && next == s }
		if m.visitBackgroundSteps(s); isQuiescent {
			violations = append(violations, outlivingFirst)
		}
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
		"crash": {crash: true}, "silence": {silence: true}, "eviction and snapshot": {eviction: true, snapshot: true},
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
		"an earlier answer counts":           {tokenRules{acceptsEarlierAnswer: true}, tokenFaults{}, lostObject},
		"a late retry supersedes":            {tokenRules{lateRetrySupersedes: true}, tokenFaults{snapshot: true}, lostObject},
		"a replay supersedes":                {tokenRules{replaySupersedes: true}, tokenFaults{replay: true}, lostObject},
		"any gateway takes the token":        {tokenRules{anyGatewaySkips: true}, tokenFaults{replay: true}, falseErased},
		"a known key skips the register":     {tokenRules{forgetsKeys: true}, tokenFaults{replay: true}, falseErased},
		"an evicted key skips the register":  {tokenRules{evictedKeySkips: true}, tokenFaults{replay: true, eviction: true}, falseErased},
		"a late request skips the register":  {tokenRules{lateRequestSkips: true}, tokenFaults{silence: true}, outlivingFirst},
		"a query sets no fence":              {tokenRules{omitsFence: true}, tokenFaults{}, outlivingFirst},
		"a query ignores a running attempt":  {tokenRules{ignoresRunningAttempt: true}, tokenFaults{}, outlivingFirst},
		"a crashed writer is not searched":   {tokenRules{omitsSearch: true}, tokenFaults{crash: true}, falseErased},
		"an evicted attempt is not searched": {tokenRules{omitsSearch: true}, tokenFaults{eviction: true}, falseErased},
		"a silent writer is searched early":  {tokenRules{searchesWithoutDelay: true}, tokenFaults{silence: true}, falseErased},
		"the scan of a lost site omits it":   {tokenRules{omitsRecordInScan: true}, tokenFaults{siteLoss: true}, falseErased},
		"one site commits the record":        {tokenRules{commitsInOneSite: true}, tokenFaults{rollback: true}, falseErased},
		"an unresolved record expires":       {tokenRules{expiresRecords: true}, tokenFaults{}, falseErased},
		"the check ignores the records":      {tokenRules{checksNoRecord: true}, tokenFaults{}, falseErased},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			traces, _ := tokenModel{tokenFaults: test.faults, tokenRules: test.rules}.searchStates(test.expectedViolation)
			require.Contains(t, slices.Collect(maps.Keys(traces)), test.expectedViolation)
			t.Log(traces[test.expectedViolation])
		})
	}
}
