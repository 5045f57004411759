package attempts

import (
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

// The model explores every order of the steps of one upload, its delete and their faults. Each attempt is the first needle
// of its own volume, which has one store in each site. The directory's decision is the real DecideAttempt.

const (
	attemptCount = 3
	bothStores   = 0b11

	lostObject    = "an acknowledged needle is discarded"
	wrongErased   = "erasure-status says erased while a store has the bytes"
	liveDuplicate = "a duplicate outlives the delete"
)

// rules has the deviations from the design.
type rules struct {
	// namesNoAttempts lets the first committed attempt win, and leaves the discards to the gateway.
	namesNoAttempts bool
	// discardsOnce lets the writer drop a losing attempt before a store has its tombstone.
	discardsOnce bool
	// searchesByClock lets a wrong clock hide any volume from the search.
	searchesByClock                                                                bool
	letsFirstAttemptWin, removesUnsettledShards, trustsLinksAfterRestore           bool
	forgetsAtOnce, skipsHeaderCheck, ignoresMinLength, reportsCountsBeforeDiscards bool
}

type modelAttempt struct {
	storeMask uint8
	// isCommitted and isLosing are in the writer's memory.
	isCommitted, isLosing bool
	// hasOtherRecord is set if the stores have another upload under the attempt's key.
	hasOtherRecord, isAcknowledged bool
	// isForgotten is set once the stores no longer list its earlier attempts.
	isForgotten                                      bool
	isBelowMinLength, hasTombstone, isTombstoneSaved bool
	isLinked                                         [attemptCount]bool
}

type world struct {
	attempts                                       [attemptCount]modelAttempt
	sentCount, winnerIndex                         int
	hasWinner, isWriterLost, isDeleted, isRestored bool
}

func (w *world) discardAttempt(r rules, index int, isCommitted bool) {
	a, record := &w.attempts[index], VolumeRecord{Volume: &state.Volume{}, Tombstones: roaring.New()}
	if a.isBelowMinLength && !r.ignoresMinLength {
		record.Volume.MinLength = 1
	}
	outcome := record.DecideAttempt(protocol.LosingAttempt{IsCommitted: isCommitted})
	if outcome == protocol.AttemptDiscarded || outcome == protocol.AttemptUnverified && (!a.hasOtherRecord || r.skipsHeaderCheck) {
		a.hasTombstone = true
	}
}

func (w *world) reportEarlierAttempts(r rules, index int) {
	if a := &w.attempts[index]; a.storeMask != 0 && !a.isForgotten && !r.namesNoAttempts {
		for earlier := range index {
			a.isLinked[earlier] = true
			w.discardAttempt(r, earlier, false)
		}
	}
}

// listSuccessors returns the worlds after one step of the system, and after one fault or choice that need not happen.
func (w world) listSuccessors(r rules) (certain, possible []world) {
	addStep := func(list *[]world, isEnabled bool, step func(*world)) {
		if next := w; isEnabled {
			if step(&next); next != w {
				*list = append(*list, next)
			}
		}
	}
	isUploading, lastIndex := !w.isWriterLost && !w.hasWinner, w.sentCount-1
	addStep(&possible, isUploading && w.sentCount < attemptCount && !w.attempts[lastIndex].isCommitted, func(next *world) {
		next.attempts[lastIndex].isLosing, next.sentCount = !r.namesNoAttempts, w.sentCount+1
	})
	addStep(&possible, true, func(next *world) { next.isWriterLost = true })
	addStep(&possible, !w.isRestored, func(next *world) {
		next.isRestored = true
		for index, a := range w.attempts {
			next.attempts[index].isLinked, next.attempts[index].hasTombstone = [attemptCount]bool{}, a.isTombstoneSaved || a.isBelowMinLength && a.hasTombstone
		}
	})
	addStep(&certain, w.hasWinner, func(next *world) {
		next.isDeleted, next.attempts[w.winnerIndex].hasTombstone, next.attempts[w.winnerIndex].isTombstoneSaved = true, true, true
	})
	areEarlierSettled := true
	for index, a := range w.attempts[:w.sentCount] {
		for _, store := range []uint8{0b01, 0b10} {
			addStep(&possible, !a.hasOtherRecord && !w.isDeleted, func(next *world) { next.attempts[index].storeMask |= store })
		}
		addStep(&possible, !w.isWriterLost && a.storeMask == bothStores, func(next *world) { next.attempts[index].isCommitted = true })
		addStep(&certain, isUploading && a.isCommitted && (index == lastIndex || r.namesNoAttempts || r.letsFirstAttemptWin), func(next *world) {
			next.hasWinner, next.winnerIndex, next.attempts[index].isAcknowledged = true, index, true
			for other := range w.sentCount {
				next.attempts[other].isLosing = other != index
			}
		})
		addStep(&certain, !w.isWriterLost && a.isLosing, func(next *world) {
			next.discardAttempt(r, index, a.isCommitted)
			next.attempts[index].isLosing = !r.discardsOnce && next.attempts[index].hasTombstone && !a.isTombstoneSaved
		})
		addStep(&possible, !w.isWriterLost && a.isCommitted && (!a.isLosing || a.hasTombstone || r.reportsCountsBeforeDiscards), func(next *world) {
			next.attempts[index].isBelowMinLength = true
		})
		addStep(&certain, true, func(next *world) { next.reportEarlierAttempts(r, index) })
		addStep(&certain, a.hasTombstone, func(next *world) { next.attempts[index].isTombstoneSaved = true })
		addStep(&certain, a.isLinked[0] && (areEarlierSettled || r.forgetsAtOnce), func(next *world) { next.attempts[index].isForgotten = true })
		addStep(&possible, true, func(next *world) { next.attempts[index].isForgotten = false }) // a job, or an index rebuild
		addStep(&certain, w.isDeleted && a.hasTombstone && (a.isForgotten || areEarlierSettled || r.removesUnsettledShards), func(next *world) {
			next.reportEarlierAttempts(r, index)
			next.attempts[index].storeMask = 0
		})
		reported := w
		reported.discardAttempt(r, index, false)
		areEarlierSettled = areEarlierSettled && (a.isTombstoneSaved || !reported.attempts[index].hasTombstone)
	}
	return certain, possible
}

func (w world) listViolations(r rules, isFinal bool) (violations []string) {
	hasBytes, isFound := false, false
	for index, a := range w.attempts {
		if a.isAcknowledged && a.hasTombstone && (!w.isDeleted || index != w.winnerIndex) {
			violations = append(violations, lostObject)
		}
		isSearched := index == w.winnerIndex || !r.searchesByClock && (w.attempts[w.winnerIndex].isLinked[index] || w.isRestored && !r.trustsLinksAfterRestore)
		isCopy := a.storeMask != 0 && (!a.isAcknowledged || index == w.winnerIndex)
		hasBytes, isFound = hasBytes || isCopy, isFound || isCopy && isSearched && a.hasTombstone
	}
	if w.isDeleted && hasBytes && !isFound {
		violations = append(violations, wrongErased)
	}
	if w.isDeleted && hasBytes && isFinal {
		violations = append(violations, liveDuplicate)
	}
	return violations
}

func exploreWorlds(r rules, starts ...world) (violations map[string]bool, isVisited map[world]bool) {
	violations, isVisited = map[string]bool{}, map[world]bool{}
	for stack := append([]world(nil), starts...); len(stack) > 0; {
		w := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; isVisited[w] {
			continue
		}
		isVisited[w] = true
		certain, possible := w.listSuccessors(r)
		for _, violation := range w.listViolations(r, len(certain) == 0) {
			violations[violation] = true
		}
		stack = append(append(stack, certain...), possible...)
	}
	return violations, isVisited
}

func newWorld(first modelAttempt) world {
	return world{attempts: [attemptCount]modelAttempt{first}, sentCount: 1}
}

// startWorlds has a plain upload, and two after a rollback of the writer's memory.
var startWorlds = []world{
	newWorld(modelAttempt{}),
	newWorld(modelAttempt{isAcknowledged: true, hasOtherRecord: true}),
	newWorld(modelAttempt{isAcknowledged: true, storeMask: bothStores, isBelowMinLength: true}),
}

func TestModelKeepsObjectsAndErasesDuplicates(t *testing.T) {
	violations, visited := exploreWorlds(rules{}, startWorlds...)
	t.Logf("%d states", len(visited))
	require.Empty(t, violations)
}

func TestModelFindsTheFaultsOfOtherRules(t *testing.T) {
	version3 := rules{namesNoAttempts: true, searchesByClock: true, skipsHeaderCheck: true, ignoresMinLength: true, removesUnsettledShards: true}
	violations, _ := exploreWorlds(version3, startWorlds[:2]...) // its own comparison of counts covered the third
	require.Equal(t, map[string]bool{lostObject: true, wrongErased: true, liveDuplicate: true}, violations)
	for r, expected := range map[rules]string{
		{letsFirstAttemptWin: true}: lostObject, {skipsHeaderCheck: true}: lostObject, {ignoresMinLength: true}: lostObject,
		{removesUnsettledShards: true}: wrongErased, {trustsLinksAfterRestore: true}: wrongErased,
		{forgetsAtOnce: true}: liveDuplicate, {reportsCountsBeforeDiscards: true}: liveDuplicate, {discardsOnce: true}: liveDuplicate,
	} {
		require.True(t, slices.ContainsFunc(startWorlds, func(start world) bool {
			violations, _ := exploreWorlds(r, start)
			return violations[expected]
		}), "%+v", r)
	}
}

// No step reads isAcknowledged, which only the client knows.
func TestRollbackDuringAnUploadKeepsItsAcknowledgedNeedle(t *testing.T) {
	_, withoutRollback := exploreWorlds(rules{}, startWorlds[0])
	require.True(t, withoutRollback[newWorld(modelAttempt{storeMask: bothStores})])
	violations, _ := exploreWorlds(rules{}, newWorld(modelAttempt{storeMask: bothStores, isAcknowledged: true}))
	require.Subset(t, map[string]bool{lostObject: true}, violations)
	knownbug.ExpectFailure(t, "resumed-gateway-deletes-acknowledged", func(t require.TestingT) { require.Empty(t, violations) })
}
