package outcomes

import (
	"math"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
)

const (
	// historySearchMargin is how long before its volume's latest tombstone the delete of a winner is sought.
	historySearchMargin = time.Hour
	historyPageBytes    = 1 << 20
)

// selectRequestedDuplicates returns the needles of those duplicates for whose winners the delete history has a client's request.
func selectRequestedDuplicates(view state.View, duplicates []metadata.Duplicate) (selected []cluster.NeedleKey, _ error) {
	needlesByWinner, startUnix := map[cluster.NeedleKey][]cluster.NeedleKey{}, int64(math.MaxInt64)
	for _, duplicate := range duplicates {
		latestUnix, err := view.GetLatestDeleteUnix(duplicate.Winner.Volume)
		if err != nil {
			return nil, err
		}
		needlesByWinner[duplicate.Winner], startUnix = append(needlesByWinner[duplicate.Winner], duplicate.Needle), min(startUnix, latestUnix)
	}
	for start := state.MakeHistoryKey(time.Unix(startUnix, 0).Add(-historySearchMargin).UnixMilli()); start != nil && len(needlesByWinner) > 0; {
		records, next, err := view.ReadHistoryPage(start, historyPageBytes)
		if start = next; err != nil {
			return nil, err
		}
		for _, record := range records {
			ids, err := objectid.ParseUnsignedList(record.Request.IDs)
			if err != nil {
				return nil, err
			}
			for _, id := range ids {
				selected = append(selected, needlesByWinner[id.Needle]...)
				delete(needlesByWinner, id.Needle)
			}
		}
	}
	return selected, nil
}
