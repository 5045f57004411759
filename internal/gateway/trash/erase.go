package trash

import (
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// markCollector, in the context of CheckPurge, gathers the marks of the needles that the check depends on. Equal content
// never ends a needle's trash_retention: only a link to the object does.
type markCollector struct {
	mutex sync.Mutex
	marks []cluster.NeedleKey
	// isIncomplete is set if a holder or a record was unavailable, so that marks may lack a copy.
	isIncomplete bool
}

type (
	markCollectorKey struct{}
	withoutLinksKey  struct{}
)

// withoutLinks returns the context for checking needles that only resemble the object.
func withoutLinks(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutLinksKey{}, true)
}

// EraseObjects makes both sites purge deleted objects and their deleted copies at once. It returns the result of CheckPurge.
func (s *Service) EraseObjects(ctx context.Context, texts []string) ([]protocol.ObjectOutcome, error) {
	collector := &markCollector{}
	markCtx := context.WithValue(ctx, markCollectorKey{}, collector)
	if _, err := s.CheckPurge(markCtx, texts); err != nil {
		return nil, err
	}
	if err := s.commitMarks(markCtx); err != nil {
		return nil, err
	}
	outcomes, err := s.CheckPurge(ctx, texts)
	for index, outcome := range outcomes {
		outcomes[index].NeedsRepeat = collector.isIncomplete && outcome.State == protocol.ObjectPending
	}
	return outcomes, err
}

// commitMarks commits the marks of the markCollector of ctx, if any. No check may run concurrently.
func (s *Service) commitMarks(ctx context.Context) error {
	collector, isErasing := ctx.Value(markCollectorKey{}).(*markCollector)
	if !isErasing {
		return nil
	}
	for marks := range slices.Chunk(collector.marks, protocol.MaxDeleteBatch) {
		if _, err := callDirectory(ctx, s.Directory, protocol.DeleteNeedles, protocol.DeleteNeedlesRequest{Needles: marks}); err != nil {
			return err
		}
	}
	collector.marks = nil
	return nil
}

// addMarks adds those of marks that the volume lacks.
func (c *markCollector) addMarks(found storedCopies, isIncomplete bool, marks ...cluster.NeedleKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isIncomplete = c.isIncomplete || isIncomplete
	for _, mark := range marks {
		if mark.Volume != found.volume || !found.hasMark(mark) {
			c.marks = append(c.marks, mark)
		}
	}
}

// isUnrecoverable reports whether a purge of the needle takes nothing from "admin recover".
func (r storedCopies) isUnrecoverable(key cluster.NeedleKey) bool {
	return r.purgeable.Contains(uint32(key.Sequence)) || r.hasMark(key.WithFlag(cluster.DiscardMark)) || r.hasMark(key.WithFlag(cluster.TakedownMark)) || r.hasMark(key.WithFlag(cluster.EraseMark))
}

// hideStoredCopies makes the check go on to every copy.
func hideStoredCopies(found storedCopies) storedCopies {
	found.stored, found.contents, found.hasDeletedParts, found.blocker = roaring.New(), nil, false, ""
	return found
}

// collectMarks returns found unless ctx has a markCollector. It then links the deleted ones of ids to their attempts and
// parts, and marks them.
func (s *Service) collectMarks(ctx context.Context, ids []verifiedID, found storedCopies) storedCopies {
	collector, isErasing := ctx.Value(markCollectorKey{}).(*markCollector)
	if !isErasing {
		return found
	}
	isLinked := ctx.Value(withoutLinksKey{}) == nil
	var selected []objectid.ID
	for _, id := range ids {
		if found.garbage.Contains(uint32(id.Needle.Sequence)) && (isLinked || found.isUnrecoverable(id.Needle)) {
			selected = append(selected, id.ID)
		}
	}
	var linked recordLinks
	if isLinked { // the parts of a discarded manifest may belong to its successor
		linked = s.linkRecords(ctx, selected, found)
	}
	marks := linked.marks
	for _, id := range selected {
		if !slices.Contains(linked.unread, id.Needle) { // its purge would destroy the only list of its copies
			marks = append(marks, id.Needle.WithFlag(cluster.EraseMark))
		}
	}
	collector.addMarks(found, len(linked.unread) > 0, marks...)
	for _, mark := range linked.marks {
		if mark.Volume == found.volume {
			found.garbage.Add(uint32(mark.Sequence))
		}
	}
	found.copyLinks = append(found.copyLinks, linked.links...)
	return hideStoredCopies(found)
}

// collectMatchMarks is collectMarks for the result of a contentSearch.
func collectMatchMarks(ctx context.Context, found storedCopies) storedCopies {
	collector, isErasing := ctx.Value(markCollectorKey{}).(*markCollector)
	if !isErasing {
		return found
	}
	var marks []cluster.NeedleKey
	for sequence := range roaring.Values(roaring.And(found.matches, found.garbage)) {
		if key := (cluster.NeedleKey{Volume: found.volume, Sequence: cluster.Sequence(sequence)}); found.isUnrecoverable(key) {
			marks = append(marks, key.WithFlag(cluster.EraseMark))
		}
	}
	collector.addMarks(found, found.hasSilentHolder, marks...)
	return hideStoredCopies(found)
}
