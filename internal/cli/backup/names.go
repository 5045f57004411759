package backup

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/api/s3"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxConcurrentRanges bounds the scans of a backup, and the pushes of a restore.
	maxConcurrentRanges = 32
	// mergeTimeout lets a backup directly follow a bootstrap.
	mergeTimeout      = 15 * time.Second
	mergePollInterval = 200 * time.Millisecond
)

// ErrTableMerging means that all rows were saved, but that the other site may have more.
var ErrTableMerging = errors.New("this copy of the name table is new or was rolled back, and has not merged the other site's names, or awaits \"haystore admin accept-name-loss\"")

// AppendNames continues the output of Save with the rows of the running name table. A range that fails does not affect the others.
func AppendNames(ctx context.Context, own *rpc.DirectoryClient, version cluster.Version, output io.Writer) (rowCount int, _ error) {
	deadline, groups, writer := time.Now().Add(mergeTimeout), rangemap.NewPlain(own), nameWriter{output: output}
	if version >= cluster.Version6 {
		_ = groups.Refresh(ctx, nil) // otherwise each range reveals the next
	}
	err := groups.VisitRanges(ctx, protocol.RangeBounds{}, maxConcurrentRanges, func(ctx context.Context, key []byte) (protocol.RangeBounds, error) {
		bounds, isKnown := writer.copyRange(key, func(position []byte) (protocol.TableBackupPage, error) {
			for ; ; wakeup.Sleep(ctx, mergePollInterval) {
				if page, err := scanRange(ctx, groups, version, protocol.RangeScan{Key: key, Position: position}); !page.IsIncomplete || time.Now().After(deadline) {
					return page, err
				}
			}
		})
		if !isKnown {
			bounds = groups.GuessBounds(key)
		}
		return bounds, ctx.Err()
	})
	return writer.rowCount, cmp.Or(writer.finish(), err)
}

func scanRange(ctx context.Context, groups *rangemap.Plain, version cluster.Version, scan protocol.RangeScan) (protocol.TableBackupPage, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if version < cluster.Version6 {
		return rangemap.Call(ctx, groups, nil, protocol.ScanTable, scan.Position)
	}
	return rangemap.Call(ctx, groups, scan.Key, protocol.ScanTableRange, scan)
}

// AppendNamesFromDisk continues the output of SaveFromDisk with the rows of the stopped replicas in parentDirectories.
// It ends at the first range that they lack.
func AppendNamesFromDisk(parentDirectories []string, output io.Writer) (rowCount int, _ error) {
	writer := nameWriter{output: output}
	for key, hasMore := []byte(nil), true; hasMore; {
		var bounds protocol.RangeBounds
		writer.recordFailure(key, table.ReadStoppedReplica(parentDirectories, key, func(readPage table.PageReader) error {
			bounds, _ = writer.copyRange(key, readPage)
			return nil
		}))
		key, hasMore = bounds.End, len(bounds.End) > 0
	}
	return writer.rowCount, writer.finish()
}

// nameWriter writes each page as a further gzip member, so that ranges are compressed in parallel, and the output is valid
// after a failed read too.
type nameWriter struct {
	mutex    sync.Mutex
	output   io.Writer
	rowCount int
	// failure is the first of failureCount.
	failure      error
	failureCount int
	isIncomplete bool
}

func (w *nameWriter) recordFailure(key []byte, err error) {
	if err == nil {
		return
	} else if len(key) > 0 {
		err = fmt.Errorf("range %q: %w", protocol.FormatRangeKey(key), err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.failure, w.failureCount = cmp.Or(w.failure, err), w.failureCount+1
}

// copyRange returns the bounds of the last page that it has read, if any.
func (w *nameWriter) copyRange(key []byte, readPage table.PageReader) (bounds protocol.RangeBounds, isKnown bool) {
	for position := []byte(nil); !isKnown || len(position) > 0; {
		page, err := readPage(position)
		if err == nil {
			bounds, isKnown, position, err = page.Bounds, true, page.End, w.writePage(page)
		}
		if w.recordFailure(key, err); err != nil {
			break
		}
	}
	return bounds, isKnown
}

func (w *nameWriter) writePage(page protocol.TableBackupPage) (err error) {
	encoded := tablePage{FirstKey: page.Bounds.FirstKey, EndKey: page.Bounds.End}
	if encoded.TableRows, err = cbor.Marshal(page.Rows); err == nil && page.ListsUnconfirmedRows {
		encoded.UnconfirmedRows, err = cbor.Marshal(page.UnconfirmedRows)
	}
	var member bytes.Buffer
	compressor := gzip.NewWriter(&member)
	if err := errors.Join(err, json.NewEncoder(compressor).Encode(encoded), compressor.Close()); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.rowCount, w.isIncomplete = w.rowCount+countLiveRows(page.Rows), w.isIncomplete || page.IsIncomplete
	_, err = member.WriteTo(w.output)
	return err
}

// finish returns why the backup may lack names.
func (w *nameWriter) finish() error {
	switch {
	case w.failureCount > 1:
		return fmt.Errorf("%w; %d further ranges have failed", w.failure, w.failureCount-1)
	case w.failure == nil && w.isIncomplete:
		return ErrTableMerging
	}
	return w.failure
}

// countLiveRows omits tombstones, and what protocol.TableStatus.RowCount omits.
func countLiveRows(rows []protocol.TableRow) (rowCount int) {
	for _, row := range rows {
		if !row.IsDeleted && !protocol.IsHistoryKey(row.Key) {
			rowCount++
		}
	}
	return rowCount
}

// tablePage is a value of a backup.
type tablePage struct {
	// TableRows is a []protocol.TableRow in CBOR.
	TableRows []byte `json:"TableRows"`
	// UnconfirmedRows, unless nil, is that of the last protocol.TableBackupPage in CBOR.
	UnconfirmedRows []byte `json:"UnconfirmedRows,omitempty"`
	// FirstKey and EndKey are the bounds of the range from which the page was read.
	FirstKey []byte `json:"FirstKey,omitempty"`
	EndKey   []byte `json:"EndKey,omitempty"`
}

func (p tablePage) decodeRows() (rows []protocol.TableRow, err error) {
	err = codec.DecodeRecord(p.TableRows, &rows)
	return rows, err
}

// makeBucketsPrivate adds the buckets that it changes to totals.
func makeBucketsPrivate(rows []protocol.TableRow, buckets *names.BucketSet, totals *Totals) error {
	for index := range rows {
		if rows[index].IsDeleted {
			continue
		}
		err := names.RewriteBucketSettings(&rows[index], func(bucketName string, settings []byte) ([]byte, error) {
			settings, wasPublic, err := s3.RemovePublicAccess(settings, buckets.HasPublicObjects(bucketName))
			if wasPublic {
				totals.FormerlyPublicBuckets = append(totals.FormerlyPublicBuckets, bucketName)
			}
			return settings, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
