package names

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rangemap"
)

const (
	collectionTimeout = time.Minute
	// abortTimeout keeps the uploads of deleted buckets from delaying other garbage. The next batch with their row continues.
	abortTimeout    = 5 * time.Second
	maxIDsPerDelete = 1000
)

// Collector deletes the objects of the garbage queue, when the response to a heartbeat asks for that.
type Collector struct {
	*DueRanges
	// IsDiscarded reports whether a needle has a cluster.DiscardMark. It is set before Run.
	IsDiscarded func(context.Context, cluster.NeedleKey) (bool, error)
	// DiscardManifest returns once both sites have the tombstone of a cancelled manifest, and leaves its parts. It is set before Run.
	DiscardManifest func(context.Context, cluster.NeedleKey) error
	// SelectPurged returns those of ids whose needles have left every disk. It is set before Run.
	SelectPurged func(ctx context.Context, ids []objectid.ID) map[objectid.ID]bool

	table         *Client
	deleteObjects func(context.Context, []objectid.ID) []error
	logger        *slog.Logger
}

// NewCollector returns a collector, which needs Run. deleteObjects returns a result for each ID, which is nil once both sites have the tombstone.
func NewCollector(table *Client, deleteObjects func(context.Context, []objectid.ID) []error, logger *slog.Logger) *Collector {
	return &Collector{table: table, deleteObjects: deleteObjects, logger: logger, DueRanges: NewDueRanges()}
}

// Run collects until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	c.ServeRanges(ctx, func(firstKey []byte) (hasMore bool) {
		rowCount, err := c.collectBatch(ctx, firstKey)
		if err != nil && ctx.Err() == nil {
			c.logger.Warn("cannot delete the objects of replaced names; the name table repeats the request", "error", err)
		}
		return err == nil && rowCount > 0
	})
}

// collectBatch leaves only the rows that have failed in the queue.
func (c *Collector) collectBatch(ctx context.Context, firstKey []byte) (rowCount int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	groups := c.table.groups[c.table.site]
	rows, err := rangemap.Call(ctx, groups, firstKey, protocol.TakeGarbage, protocol.RangeKey{Key: firstKey})
	if err != nil || len(rows) == 0 {
		return 0, err
	}
	var ids []objectid.ID
	var rowIndexes []int // of each of ids
	failures := make([]error, len(rows))
	for index, row := range rows {
		rowIDs, err := c.listCollectableIDs(ctx, row)
		if err == nil && row.Tag == protocol.UnboundManifestTag && len(rowIDs) > 0 {
			failures[index] = c.DiscardManifest(ctx, rowIDs[0].Needle)
			continue
		}
		failures[index], ids, rowIndexes = err, append(ids, rowIDs...), append(rowIndexes, slices.Repeat([]int{index}, len(rowIDs))...)
	}
	for batch := range slices.Chunk(ids, maxIDsPerDelete) {
		for offset, err := range c.deleteObjects(ctx, batch) {
			failures[rowIndexes[offset]] = cmp.Or(failures[rowIndexes[offset]], err)
		}
		rowIndexes = rowIndexes[len(batch):]
	}
	abortCtx, cancelAborts := context.WithTimeout(ctx, abortTimeout)
	defer cancelAborts()
	var keys [][]byte
	for index, row := range rows {
		if start, isSweep := strings.CutPrefix(row.Tag, protocol.ExpiredVersionsTag); isSweep {
			failures[index] = c.removeExpiredVersions(abortCtx, start)
		} else if failures[index] == nil && row.Tag != "" && row.Tag != protocol.UnboundManifestTag {
			failures[index] = c.table.abortOrphanedUploads(abortCtx, row.Tag)
		}
		if failures[index] == nil {
			keys = append(keys, row.Key)
		}
	}
	if len(keys) > 0 && len(firstKey) == 0 {
		_, err = rangemap.Call(ctx, groups, firstKey, protocol.FinishGarbage, keys)
	} else if len(keys) > 0 {
		_, err = rangemap.Call(ctx, groups, firstKey, protocol.FinishRangeGarbage, protocol.FinishedGarbage{Key: firstKey, RowKeys: keys})
	}
	return len(rows), cmp.Or(err, cmp.Or(failures...))
}

// listCollectableIDs fails while the row's successor is discarded. A restore has then imported a write that a rollback
// had dropped, so the row may have the last acknowledged object of its key.
func (c *Collector) listCollectableIDs(ctx context.Context, row protocol.TableRow) ([]objectid.ID, error) {
	ids, err := parseObjectIDs(row)
	if err != nil || len(ids) == 0 || len(row.Value) == 0 {
		return ids, err
	}
	successor, err := objectid.Parse(string(row.Value))
	if err != nil {
		return nil, err
	}
	if isDiscarded, err := c.IsDiscarded(ctx, successor.Needle); err != nil {
		return nil, err
	} else if isDiscarded {
		return nil, fmt.Errorf("keeping %s until its key is written again: a restore has bound that key to the discarded %s", ids[0].Needle, successor.Needle)
	}
	return ids, nil
}
