package backup

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/api/s3"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/table"
	tablestate "github.com/mipic/haystore/internal/table/state"
	"github.com/mipic/haystore/internal/transport/rangemap"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxSessionsPerPage bounds how often the name table may change its leader during one push.
	maxSessionsPerPage = 10
	// mergeTimeout lets a backup directly follow a bootstrap.
	mergeTimeout      = 15 * time.Second
	mergePollInterval = 200 * time.Millisecond
)

// ErrTableMerging means that all rows were saved, but that the other site may have more.
var ErrTableMerging = errors.New("this copy of the name table is new or was rolled back, and has not merged the other site's names, or awaits \"haystore admin accept-name-loss\"")

// AppendNames continues the output of Save with the rows of the running name table.
func AppendNames(ctx context.Context, own *rpc.DirectoryClient, output io.Writer) (rowCount int, _ error) {
	deadline, groups := time.Now().Add(mergeTimeout), rangemap.NewPlain(own)
	return copyNames(output, func(start []byte) (protocol.TableBackupPage, error) {
		for ; ; wakeup.Sleep(ctx, mergePollInterval) {
			if page, err := scanTable(ctx, groups, start); !page.IsIncomplete || time.Now().After(deadline) {
				return page, err
			}
		}
	})
}

func scanTable(ctx context.Context, groups *rangemap.Plain, start []byte) (protocol.TableBackupPage, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return rangemap.Call(ctx, groups, nil, protocol.ScanTable, start)
}

// AppendNamesFromDisk continues the output of SaveFromDisk with the rows of the stopped member's name table.
func AppendNamesFromDisk(dataDirectory string, output io.Writer) (rowCount int, err error) {
	err = table.ReadStoppedMember(dataDirectory, func(readPage func([]byte) (protocol.TableBackupPage, error)) error {
		rowCount, err = copyNames(output, readPage)
		return err
	})
	return rowCount, err
}

// copyNames writes a further gzip member, which is valid after a failed read too.
func copyNames(output io.Writer, readPage func(start []byte) (protocol.TableBackupPage, error)) (rowCount int, err error) {
	compressor := gzip.NewWriter(output)
	var filter names.BackupFilter
	var page protocol.TableBackupPage
	var readErr, incompleteErr error
	for hasMore := true; hasMore; hasMore = readErr == nil && len(page.End) > 0 {
		if page, readErr = readPage(page.End); page.IsIncomplete {
			incompleteErr = ErrTableMerging
		}
		if rows := slices.DeleteFunc(page.Rows, filter.IsOrphanRow); len(rows) > 0 || page.ListsUnconfirmedRows {
			var encoded tablePage
			if encoded.TableRows, err = cbor.Marshal(rows); err == nil && page.ListsUnconfirmedRows {
				encoded.UnconfirmedRows, err = cbor.Marshal(page.UnconfirmedRows)
			}
			if err := errors.Join(err, json.NewEncoder(compressor).Encode(encoded)); err != nil {
				return 0, err
			}
			rowCount += countLiveRows(rows)
		}
	}
	return rowCount, cmp.Or(compressor.Close(), readErr, incompleteErr)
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

// pushTableRows plays the other site's name table too. The target's table serves the rows once it has merged that
// site's new, empty one.
func (i *importer) pushTableRows(ctx context.Context, rows []protocol.TableRow) (err error) {
	push := protocol.TablePush{Rows: rows, HasEntries: true}
	for range maxSessionsPerPage {
		if push.Sender, push.ReceiverEpoch = i.tableSession.SenderMark, i.tableSession.Receiver.Epoch; push.ReceiverEpoch != 0 {
			if _, err = callDirectory(ctx, protocol.PushTableRows, i.target, push); !errors.Is(err, tablestate.ErrEpochEnded) {
				return err
			}
		}
		if err := i.openTableSession(ctx); err != nil {
			return err
		}
	}
	return err
}

func (i *importer) openTableSession(ctx context.Context) (err error) {
	// Any page makes this importer the directory's peer.
	if err := i.pushPage(ctx, metadata.SyncRecords{}, metadata.ScanPosition{NextVolume: i.page.End.NextVolume + 1}); err != nil {
		return err
	}
	request := protocol.TableSessionRequest{Sender: i.tableMark, Directory: i.sender.Incarnation, Ranges: protocol.AllHashRanges}
	for err == nil && i.tableSession.SenderMark != request.Sender {
		request.Checked = i.tableSession.SenderMark
		i.tableSession, err = callDirectory(ctx, protocol.OpenTableSession, i.target, request)
	}
	return err
}

// checkTableUnused refuses a target that may hold the names of another backup. One of cluster version 4 has no tombstones
// of names, so the union of two would have deleted ones.
func checkTableUnused(ctx context.Context, target *rpc.DirectoryClient, mark protocol.TableMark) error {
	// A request whose Checked equals its Sender opens no session.
	session, err := callDirectory(ctx, protocol.OpenTableSession, target, protocol.TableSessionRequest{Sender: mark, Checked: mark, Ranges: protocol.AllHashRanges})
	if err == nil && session.SenderMark.Epoch != 0 && session.SenderMark != mark {
		return fmt.Errorf("an interrupted restore has left the names of another backup, or of a run that differed in --keep-public-buckets, in site %s: stop its members, move their data_dir aside, and bootstrap them again", target.Site)
	}
	return err
}
