package names

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"

	"github.com/mipic/haystore/internal/protocol"
)

// BackfillRow holds the progress of the backfill with a Source.BackfillID.
type BackfillRow struct {
	ID uint64
	// Revision is empty if the row is absent.
	Revision string
	// Value is opaque to the table.
	Value []byte
}

func makeBackfillKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixBackfill}, id)
}

// GetBackfill succeeds for an absent row too.
func (c *Client) GetBackfill(ctx context.Context, id uint64) (BackfillRow, error) {
	key := makeBackfillKey(id)
	row, err := c.readRow(ctx, key, key)
	return BackfillRow{ID: id, Revision: row.Tag, Value: row.Value}, err
}

// ListBackfills returns the rows of all buckets.
func (c *Client) ListBackfills(ctx context.Context) (backfills []BackfillRow, _ error) {
	scan := protocol.TableScan{Prefix: []byte{prefixBackfill}, Start: []byte{prefixBackfill}, Limit: MaxPageSize}
	for {
		rows, hasMore, err := c.collectRows(ctx, nil, scan, true)
		for _, row := range rows {
			scan.Start, backfills = row.GetNextStart(), append(backfills, BackfillRow{ID: binary.BigEndian.Uint64(row.Key[1:]), Revision: row.Tag, Value: row.Value})
		}
		if err != nil || !hasMore {
			return backfills, err
		}
	}
}

// ReplaceBackfill returns false unless the row still has backfill.Revision. A nil Value deletes it.
func (c *Client) ReplaceBackfill(ctx context.Context, backfill BackfillRow) (bool, error) {
	row := protocol.TableRow{Key: makeBackfillKey(backfill.ID), IsDeleted: true}
	if backfill.Value != nil {
		row.IsDeleted, row.Tag, row.Value = false, cryptorand.Text(), backfill.Value
	}
	return c.replaceBucketRow(ctx, backfill.Revision, row)
}
