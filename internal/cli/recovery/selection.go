// Package recovery selects the objects of "admin recover --since" from the directories' delete history.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// Cluster is the part of admin.Client that a selection uses.
type Cluster interface {
	SearchDeleteHistory(context.Context, cluster.Site, protocol.HistorySearch) (protocol.HistoryPage, error)
	GetStatus(context.Context) (admin.Status, error)
	ListDeletes(ctx context.Context, site cluster.Site, node string, filter protocol.ListDeletesRequest) (protocol.ListDeletesResponse, error)
	ListDeletesWithRepeats(ctx context.Context, site cluster.Site, node string, filter protocol.ListDeletesRequest, isSelected map[string]bool) (protocol.ListDeletesResponse, error)
}

// Selection has each object that a matching delete names. Its value is empty if the object is selected.
type Selection map[string]protocol.Exclusion

// ListIDs returns the sorted IDs that have exclusion.
func (s Selection) ListIDs(exclusion protocol.Exclusion) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(id string) bool { return s[id] != exclusion })
}

// addMatches keeps the strongest exclusion. A delete of uncertain time has an early tombstone, so it overrides
// protocol.DeletedEarlier, which that tombstone gives to each repeat.
func (s Selection) addMatches(ids []string, exclusion protocol.Exclusion) {
	byStrength := []protocol.Exclusion{"", MayBeDeletedEarlier, protocol.DeletedEarlier, protocol.DeleteTimeUncertain, protocol.DeletedByOtherToken, protocol.TakenDown}
	for _, id := range ids {
		if slices.Index(byStrength, exclusion) >= slices.Index(byStrength, s[id]) {
			s[id] = exclusion
		}
	}
}

func (s Selection) excludeMatches(ids []string, exclusion protocol.Exclusion) {
	s.addMatches(slices.DeleteFunc(ids, func(id string) bool {
		_, isMatch := s[id]
		return !isMatch
	}), exclusion)
}

// SelectObjects returns the objects that only deletes within search have deleted. After an error the selection is
// the best that the available records permit.
func SelectObjects(ctx context.Context, source Cluster, search protocol.HistorySearch) (Selection, error) {
	selection := Selection{}
	problem, err := searchHistory(ctx, source, search, selection.addMatches)
	if problem != "" {
		err = errors.Join(err, fmt.Errorf("%s. The gateways' delete logs were searched too, but a lost or rolled-back one goes unnoticed", problem),
			selection.addLoggedDeletes(ctx, source, search))
	}
	if search.ListsConflicts = true; len(selection) > 0 {
		// A trim may have overtaken the search.
		laterProblem, conflictErr := searchHistory(ctx, source, search, selection.excludeMatches)
		if err = cmp.Or(err, conflictErr); err == nil && laterProblem != "" {
			err = errors.New(laterProblem)
		}
	}
	if uncertainCount := len(selection.ListIDs(protocol.DeleteTimeUncertain)); uncertainCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d objects were deleted while the cluster's time was uncertain: widen the time range, or name their IDs", uncertainCount))
	}
	return selection, err
}

// searchHistory reads both directories, because each may have deletes that were not acknowledged.
func searchHistory(ctx context.Context, source Cluster, search protocol.HistorySearch, merge func([]string, protocol.Exclusion)) (problem string, failures error) {
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		for hasMore := true; hasMore; hasMore = search.Cursor != "" {
			page, err := source.SearchDeleteHistory(ctx, site, search)
			if err != nil {
				failures, page.Problem = errors.Join(failures, fmt.Errorf("site %s: %w", site, err)), "the delete history was not read in full"
			}
			merge(page.IDs, "")
			for exclusion, ids := range page.Excluded {
				merge(ids, exclusion)
			}
			problem, search.Cursor = cmp.Or(problem, page.Problem), page.Next
		}
	}
	return problem, failures
}
