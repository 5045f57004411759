package main

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/mipic/haystore/internal/protocol"
)

// maxRecounts bounds the repeated searches of a log to which the filter's token still appends.
const maxRecounts = 5

func countEntries(idLists ...[]string) map[string]int {
	counts := map[string]int{}
	for _, id := range slices.Concat(idLists...) {
		counts[id]++
	}
	return counts
}

// removeOwnEntries takes the entryCounts of search, which has no token. It removes the objects whose entries all have the
// filter's token, skips those with another entry for reason, and leaves the undetermined ones. The logs grow meanwhile,
// so only an earlier count of the token's entries proves the former, and only a later one the latter.
func (s *deleteSelection) removeOwnEntries(ctx context.Context, search protocol.ListDeletesRequest, entryCounts map[gatewayKey]map[string]int, reason string) {
	tokenSearch := protocol.ListDeletesRequest{SinceUnixMilli: s.filter.SinceUnixMilli, BeforeUnixMilli: math.MaxInt64, TokenName: s.filter.TokenName}
	s.searchLogs(slices.Collect(maps.Keys(entryCounts)), func(gateway gatewayKey) (skipped protocol.ListDeletesResponse, err error) {
		counts, tokenCounts := entryCounts[gateway], countEntries(s.matchedIDs[gateway])
		recountEntries := func(request protocol.ListDeletesRequest) (map[string]int, error) {
			isUndetermined := map[string]bool{}
			for id := range counts {
				isUndetermined[id] = true
			}
			listed, err := s.client.ListDeletesWithRepeats(ctx, gateway.site, gateway.name, request, isUndetermined)
			return countEntries(listed.IDs, listed.AlreadyDeletedIDs), err
		}
		for recountIndex := 0; err == nil; recountIndex++ {
			maps.DeleteFunc(counts, func(id string, count int) bool { return count <= tokenCounts[id] })
			if len(counts) == 0 || recountIndex == maxRecounts {
				return skipped, nil
			}
			if tokenCounts, err = recountEntries(tokenSearch); err != nil {
				break
			}
			for id, count := range counts {
				if count > tokenCounts[id] {
					skipped.IDs = append(skipped.IDs, id)
					delete(counts, id)
				}
			}
			if len(counts) > 0 {
				var laterCounts map[string]int
				laterCounts, err = recountEntries(search)
				for id, count := range counts {
					counts[id] = max(count, laterCounts[id])
				}
			}
		}
		skipped.IDs = slices.AppendSeq(skipped.IDs, maps.Keys(counts))
		return skipped, err
	}, func(_ gatewayKey, skipped protocol.ListDeletesResponse) {
		for _, id := range slices.Sorted(slices.Values(skipped.IDs)) {
			s.skipObject(id, reason)
		}
	})
}
