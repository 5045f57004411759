package outcomes

import (
	"context"
	"math"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
)

// historySearchMargin is how long before its volume's latest tombstone the delete of a winner is sought.
const historySearchMargin = time.Hour

// selectRequestedDuplicates returns the needles of those duplicates for whose winners the delete history has a client's request.
func (r *Recorder) selectRequestedDuplicates(ctx context.Context, view state.View, duplicates []metadata.Duplicate) (selected []cluster.NeedleKey, _ error) {
	if len(duplicates) == 0 {
		return nil, nil
	}
	needlesByWinner, startUnix := map[cluster.NeedleKey][]cluster.NeedleKey{}, int64(math.MaxInt64)
	for _, duplicate := range duplicates {
		latestUnix, err := view.GetLatestDeleteUnix(duplicate.Winner.Volume)
		if err != nil {
			return nil, err
		}
		needlesByWinner[duplicate.Winner], startUnix = append(needlesByWinner[duplicate.Winner], duplicate.Needle), min(startUnix, latestUnix)
	}
	err := r.Archives.ScanRecords(ctx, view, time.Unix(startUnix, 0).Add(-historySearchMargin).UnixMilli(), func(records []metadata.DeleteRecord) (bool, error) {
		for _, record := range records {
			ids, err := objectid.ParseUnsignedList(record.Request.IDs)
			if err != nil {
				return false, err
			}
			for _, id := range ids {
				selected = append(selected, needlesByWinner[id.Needle]...)
				delete(needlesByWinner, id.Needle)
			}
		}
		return len(needlesByWinner) > 0, nil
	})
	return selected, err
}
