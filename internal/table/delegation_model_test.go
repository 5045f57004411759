//go:build !race

package table_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The model has one key. A row records the set of writes from which it descends, so puts, deletes and conditional writes are
// alike: each write has to descend from all acknowledged ones, and no group may replace a row by one that lacks an ancestor.
// A cut or the loss of a site is the absence of steps between the sites, and the crash of a gateway the absence of its steps.

const (
	homeIndex = iota
	peerIndex
)

// The model's writes. Those of the two gateways are offered, and the plain one stands for a delete or a cancellation.
const (
	homeGatewayWrite = iota
	peerGatewayWrite
	plainWrite
	modelWriteCount
)

type modelRow struct{ version, lineage uint8 }

// modelDisks is the replicated state of one group. Its outbox has only the latest row, which supersedes the others.
type modelDisks struct {
	row, outboxRow modelRow
	// successes and refusals are the receipts, as sets of writes. staleWrites can get none.
	successes, refusals, staleWrites, peerEpoch uint8
}

type modelLeader struct {
	modelDisks
	otherDisks            modelDisks
	epoch                 uint8
	isMerging, isCaughtUp bool
}

type modelNeedle struct{ isOffered, isRemotelyDurable, isReleased, isDropped bool }

// modelDelegation is a message, which may be delivered at any time and repeatedly.
type modelDelegation struct{ senderEpoch, receiverEpoch, minVersion uint8 }

type delegationModel struct {
	groups      [2]modelLeader
	needles     [2]modelNeedle
	delegations [2]modelDelegation
	// reservation is the delegation for which the home leader holds the key.
	reservation modelDelegation
	// plannedRow is what the home leader has planned under the key's lock, and plannedWrite its set of one write.
	plannedRow                 modelRow
	plannedWrite, acknowledged uint8
	faultCount                 uint8
	violation                  string
}

type delegationBugs struct {
	skipsStoreCheck, dropsOfferedNeedle, declinesWithoutReceipt, skipsReservation, releasesAfterTimeout  bool
	ignoresSenderEpoch, ignoresReceiverEpoch, skipsImportWait, writesBeforeCatchUp, lookupIgnoresKeyLock bool
	answersBeforeImport                                                                                  bool
}

const maxDelegationFaults = 2

type delegationSteps struct {
	delegationModel
	bugs       delegationBugs
	successors []delegationModel
}

func (s *delegationSteps) addStep(isEnabled bool, apply func(*delegationModel)) {
	if isEnabled {
		s.successors = append(s.successors, s.delegationModel)
		apply(&s.successors[len(s.successors)-1])
	}
}

func (m *delegationModel) requireProperty(isTrue bool, violation string) {
	if !isTrue {
		m.violation = violation
	}
}

func (m *delegationModel) planRow(groupIndex int, write, minVersion uint8) modelRow {
	previous := m.groups[groupIndex].row
	m.requireProperty(previous.lineage&write == 0, "a write took effect twice")
	m.requireProperty(previous.lineage&m.acknowledged == m.acknowledged || m.groups[groupIndex].peerEpoch != m.groups[1-groupIndex].epoch, "a write missed an acknowledged one")
	return modelRow{max(previous.version, minVersion) + 1, previous.lineage | write}
}

func (m *delegationModel) storeRow(groupIndex int, row modelRow) {
	group := &m.groups[groupIndex]
	m.requireProperty(row.lineage&group.row.lineage == group.row.lineage, "a row replaced a write that it had not seen")
	group.row = row
}

func (m *delegationModel) commitRow(groupIndex int, row modelRow, write uint8) {
	m.storeRow(groupIndex, row)
	m.groups[groupIndex].outboxRow, m.groups[groupIndex].successes = row, m.groups[groupIndex].successes|write
}

func (m *delegationModel) hasSession() bool {
	return m.groups[homeIndex].peerEpoch == m.groups[peerIndex].epoch && m.groups[peerIndex].peerEpoch == m.groups[homeIndex].epoch
}

func (d modelDisks) isDecided(write uint8) bool {
	return (d.successes|d.refusals|d.staleWrites)&write != 0
}

// addNeedleSteps models the writers. The group of the site without the gateway decides an offer, so its index is the other write's.
func (s *delegationSteps) addNeedleSteps() {
	for index, needle := range s.needles {
		decider := s.groups[1-index]
		s.addStep(!needle.isOffered, func(m *delegationModel) { m.needles[index].isOffered = true })
		s.addStep(needle.isOffered && !needle.isDropped, func(m *delegationModel) { m.needles[index].isRemotelyDurable = true })
		s.addStep(needle.isOffered && (decider.refusals&(1<<index) != 0 || s.bugs.declinesWithoutReceipt), func(m *delegationModel) { m.needles[index].isReleased = true })
		// A hedge, a failed log, or the seal of a dead gateway's volume.
		s.addStep(needle.isOffered && (needle.isReleased || !needle.isRemotelyDurable || s.bugs.dropsOfferedNeedle), func(m *delegationModel) { m.needles[index].isDropped = true })
		s.addStep(needle.isOffered && !decider.isMerging && !decider.isDecided(1<<index) && s.plannedWrite != 1<<index, func(m *delegationModel) { m.groups[1-index].refusals |= 1 << index })
	}
}

func (s *delegationSteps) isNeedleConfirmed(write int) bool {
	return write == plainWrite || s.needles[write].isOffered && (s.needles[write].isRemotelyDurable || s.bugs.skipsStoreCheck)
}

func (s *delegationSteps) addHomeSteps() {
	home, peer := s.groups[homeIndex], s.groups[peerIndex]
	isReserved := s.reservation != modelDelegation{}
	canWrite := !home.isMerging && (home.isCaughtUp || s.bugs.writesBeforeCatchUp) && s.plannedWrite == 0 && (!isReserved || s.bugs.skipsReservation)
	for _, write := range []int{peerGatewayWrite, plainWrite} {
		s.addStep(canWrite && !home.isDecided(1<<write) && s.isNeedleConfirmed(write), func(m *delegationModel) {
			m.plannedRow, m.plannedWrite = m.planRow(homeIndex, 1<<write, 0), 1<<write
		})
	}
	s.addStep(s.plannedWrite != 0, func(m *delegationModel) {
		m.commitRow(homeIndex, m.plannedRow, m.plannedWrite)
		m.plannedRow, m.plannedWrite = modelRow{}, 0
	})
	s.addStep(canWrite && s.needles[homeGatewayWrite].isOffered && s.delegations[1] == modelDelegation{}, func(m *delegationModel) {
		m.reservation = modelDelegation{home.epoch, home.peerEpoch, home.row.version}
		m.delegations = [2]modelDelegation{m.reservation, m.delegations[0]}
	})
	isAnswered := peer.isDecided(1<<homeGatewayWrite) && peer.outboxRow == modelRow{} && !peer.isMerging && peer.epoch == s.reservation.receiverEpoch
	s.addStep(isReserved && (isAnswered || home.peerEpoch != s.reservation.receiverEpoch || s.bugs.releasesAfterTimeout), func(m *delegationModel) { m.reservation = modelDelegation{} })
}

func (s *delegationSteps) addPeerSteps() {
	peer := s.groups[peerIndex]
	for _, delegation := range s.delegations {
		isCurrent := (delegation.senderEpoch == peer.peerEpoch || s.bugs.ignoresSenderEpoch) && (delegation.receiverEpoch == peer.epoch || s.bugs.ignoresReceiverEpoch)
		hasImported := peer.isCaughtUp && peer.row.version >= delegation.minVersion || s.bugs.skipsImportWait
		isEnabled := delegation != modelDelegation{} && isCurrent && hasImported && !peer.isMerging && !peer.isDecided(1<<homeGatewayWrite)
		s.addStep(isEnabled && s.isNeedleConfirmed(homeGatewayWrite), func(m *delegationModel) {
			m.commitRow(peerIndex, m.planRow(peerIndex, 1<<homeGatewayWrite, delegation.minVersion), 1<<homeGatewayWrite)
		})
	}
}

func (s *delegationSteps) addPairSteps(index int) {
	own, other := s.groups[index], s.groups[1-index]
	s.addStep(own.peerEpoch != other.epoch, func(m *delegationModel) { m.groups[index].peerEpoch, m.groups[index].isCaughtUp = other.epoch, false })
	s.addStep(s.hasSession() && !own.isMerging && !other.isMerging, func(m *delegationModel) { // a push, whose receiver answers the gateway
		if own.outboxRow.version > other.row.version {
			m.storeRow(1-index, own.outboxRow)
		}
		m.groups[index].outboxRow, m.groups[1-index].isCaughtUp, m.acknowledged = modelRow{}, true, m.acknowledged|own.successes
	})
	s.addStep(s.bugs.answersBeforeImport, func(m *delegationModel) { m.acknowledged |= own.successes })
	s.addStep(s.hasSession() && own.isMerging && (s.plannedWrite == 0 || s.bugs.lookupIgnoresKeyLock), func(m *delegationModel) {
		group := &m.groups[index]
		group.row, group.outboxRow, group.isMerging = other.row, modelRow{}, false
		if own.outboxRow != (modelRow{}) && own.row.version > other.row.version { // the reversion of an abandoned write
			group.row.version = own.row.version + 1
			group.outboxRow = group.row
		}
	})
}

// addFaultSteps has elections and splits, which both end an epoch and keep the outbox, and the exchange of a group's disks
// for empty, earlier or abandoned ones.
func (s *delegationSteps) addFaultSteps(index int) {
	if s.faultCount == maxDelegationFaults {
		return
	}
	endEpoch := func(m *delegationModel) {
		m.faultCount++
		if m.groups[index].epoch, m.groups[index].isCaughtUp = 1+m.faultCount, false; index == homeIndex {
			m.reservation, m.plannedRow, m.plannedWrite = modelDelegation{}, modelRow{}, 0
		}
	}
	s.addStep(true, endEpoch)
	s.addStep(!s.groups[1-index].isMerging, func(m *delegationModel) {
		endEpoch(m)
		group := &m.groups[index]
		group.modelDisks, group.otherDisks, group.isMerging = group.otherDisks, group.modelDisks, true
		// The merge makes each base stale, so the writes that the group has seen cannot be repeated, and have no receipts.
		seenWrites := group.successes | group.refusals | group.otherDisks.successes | group.otherDisks.refusals
		group.successes, group.refusals, group.staleWrites = 0, 0, seenWrites|group.otherDisks.staleWrites|group.staleWrites
	})
}

func (m *delegationModel) checkInvariants() {
	for _, group := range m.groups {
		m.requireProperty(group.isMerging || group.row.lineage&m.acknowledged == m.acknowledged, "a site lacks an acknowledged write")
		for index, needle := range m.needles {
			isBound := !group.isMerging && group.row.lineage&(1<<index) != 0
			m.requireProperty(!isBound || needle.isRemotelyDurable && !needle.isDropped, "a row names a needle that a site lacks")
		}
	}
}

// exploreDelegations returns the first violation, and otherwise the writes that one run can acknowledge.
func exploreDelegations(bugs delegationBugs) (violation string, acknowledged uint8, stateCount int) {
	leader := modelLeader{epoch: 1}
	pending := []delegationModel{{groups: [2]modelLeader{leader, leader}}}
	isSeen, steps := map[delegationModel]bool{}, delegationSteps{bugs: bugs}
	for ; len(pending) > 0; pending = pending[1:] {
		steps.delegationModel, steps.successors = pending[0], steps.successors[:0]
		steps.addNeedleSteps()
		steps.addHomeSteps()
		steps.addPeerSteps()
		for index := range steps.groups {
			steps.addPairSteps(index)
			steps.addFaultSteps(index)
		}
		for _, next := range steps.successors {
			if next.checkInvariants(); next.violation != "" {
				return next.violation, 0, len(isSeen)
			} else if !isSeen[next] {
				isSeen[next], pending, acknowledged = true, append(pending, next), max(acknowledged, next.acknowledged)
			}
		}
	}
	return "", acknowledged, len(isSeen)
}

func TestDelegationModelKeepsOneHistoryOfDurableNeedles(t *testing.T) {
	violation, acknowledged, stateCount := exploreDelegations(delegationBugs{})
	require.Empty(t, violation)
	require.EqualValues(t, 1<<modelWriteCount-1, acknowledged)
	t.Logf("%d states", stateCount)
	for _, bugs := range []delegationBugs{
		{skipsStoreCheck: true}, {dropsOfferedNeedle: true}, {declinesWithoutReceipt: true}, {skipsReservation: true}, {releasesAfterTimeout: true},
		{ignoresSenderEpoch: true}, {ignoresReceiverEpoch: true}, {skipsImportWait: true}, {writesBeforeCatchUp: true}, {lookupIgnoresKeyLock: true},
		{answersBeforeImport: true},
	} {
		violation, _, stateCount := exploreDelegations(bugs)
		require.NotEmpty(t, violation, "%+v", bugs)
		t.Logf("%s, after %d states", violation, stateCount)
	}
}
