package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
)

// A restore imports the union of the backup's rows and those of the gateways' name logs. The higher version wins, so
// neither order nor repetition matters. Only the buckets' rows are kept in memory.

// nameReplay is the state of importNames. restore.mutex guards it during readGateway.
type nameReplay struct {
	// gateways has those that have answered, including unlisted ones.
	gateways []Store
	// logStart is the latest protocol.GatewayRecords.NameLogStartUnix.
	logStart time.Time
	buckets  names.BucketSet
	outages  outageRows
	// ranges are the backup's, in the order of their keys.
	ranges []*rangeReplay
	// queuedDiscards has those of all gateways.
	queuedDiscards []cluster.NeedleKey
	// problems is the set of reasons why acknowledged writes may be missing.
	problems       map[string]bool
	loggedRowCount int
}

// rangeReplay has all that depends on versions, which only the rows of one range and of its halves share.
type rangeReplay struct {
	rangeSession
	losses      lossFilter
	unconfirmed unconfirmedWrites
	// restoredVersion is the highest of the visited rows.
	restoredVersion uint64
	// trimmedVersion, unless nil, is the least of the scans that have read rows of the range. A split may have caused two.
	trimmedVersion *uint64
}

// takeTrimmedVersion returns the other rows of a page of the backup.
func (r *rangeReplay) takeTrimmedVersion(rows []protocol.TableRow) []protocol.TableRow {
	return slices.DeleteFunc(rows, func(row protocol.TableRow) bool {
		isVersion := string(row.Key) == protocol.TrimmedVersionKey
		if isVersion && (r.trimmedVersion == nil || row.Version < *r.trimmedVersion) {
			r.trimmedVersion = &row.Version
		}
		return isVersion
	})
}

// omitTrimmedRows takes rows of the logs, which may lack the deletion whose tombstone the backup lacks too.
func (r *rangeReplay) omitTrimmedRows(rows []protocol.TableRow) []protocol.TableRow {
	return slices.DeleteFunc(rows, func(row protocol.TableRow) bool { return r.trimmedVersion != nil && row.Version <= *r.trimmedVersion })
}

// routeRows calls visit with the rows of each range. A row without an owner key goes to all ranges that overlap the one
// that has had it, which is source for a page of the backup.
func (n *nameReplay) routeRows(rows []protocol.TableRow, source *protocol.RangeBounds, visit func(*rangeReplay, []protocol.TableRow) error) error {
	rowsByIndex := map[int][]protocol.TableRow{}
	for _, row := range rows {
		bounds := getLoggedBounds(row)
		if source != nil && bounds.IsWhole() {
			bounds = *source
		}
		index := sort.Search(len(n.ranges), func(index int) bool { return bytes.Compare(n.ranges[index].bounds.FirstKey, bounds.FirstKey) > 0 }) - 1
		for ; index < len(n.ranges) && n.ranges[index].bounds.Overlaps(bounds); index++ {
			rowsByIndex[index] = append(rowsByIndex[index], row)
		}
	}
	for _, index := range slices.Sorted(maps.Keys(rowsByIndex)) {
		if err := visit(n.ranges[index], rowsByIndex[index]); err != nil {
			return err
		}
	}
	return nil
}

// importNames takes the backup's own header, the stores that the restore has read, and the gateways that it has left unread.
func (r *restore) importNames(ctx context.Context, backup Header, stores []Store, unreadGateways []metadata.SkippedStore, totals *Totals) (err error) {
	replay := &r.nameReplay
	replay.problems = map[string]bool{}
	for _, bounds := range backup.listRanges() {
		replay.ranges = append(replay.ranges, &rangeReplay{
			rangeSession: rangeSession{bounds: bounds}, losses: lossFilter{firstKey: bounds.FirstKey}, unconfirmed: newUnconfirmedWrites(backup.unconfirmedRows[string(bounds.FirstKey)]),
		})
	}
	request, addBuckets := r.newNameLogRequest(), func(_ *rangeReplay, rows []protocol.TableRow) error { return replay.buckets.AddRows(rows) }
	if err := r.visitNameRows(ctx, request, addBuckets); err != nil {
		return err
	}
	totals.LoggedRowCount = replay.loggedRowCount
	if totals.TableRowCount+totals.LoggedRowCount+len(replay.outages.batches) == 0 {
		return nil
	}
	hasLosses := false
	for _, replayed := range replay.ranges {
		hasLosses = replayed.losses.resolveLosses() || hasLosses
	}
	collectBuckets := func() error {
		replay.buckets = names.BucketSet{}
		return r.visitNameRows(ctx, request, addBuckets)
	}
	if replay.outages.isCollected = true; hasLosses {
		if err := collectBuckets(); err != nil {
			return err
		}
	}
	if r.AcceptsIncomplete && len(replay.outages.batches) > 0 && len(r.listNameLogProblems(backup, unreadGateways)) > 0 {
		if err := r.visitLoggedRows(ctx, request, func(*rangeReplay, []protocol.TableRow) error { return nil }); err != nil { // drops the superseded batches
			return err
		}
		replay.outages.isSelected = true
		if err := collectBuckets(); err != nil {
			return err
		}
	}
	table, err := r.importer.newTableImporter(ctx, backup.listRanges())
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(table.pushes.Wait(), err) }()
	err = r.visitNameRows(ctx, request, func(replayed *rangeReplay, rows []protocol.TableRow) error {
		for index, row := range rows {
			replayed.restoredVersion, rows[index].LoggedBounds = max(replayed.restoredVersion, row.Version), nil
		}
		rows, lacksBucket, err := replay.buckets.ResolveRows(rows, replayed.losses.backupStartVersion)
		if lacksBucket {
			replay.problems["the logs have objects of a bucket that neither they nor the backup have"] = true
		}
		if err != nil || len(rows) == 0 {
			return err
		}
		return table.startPush(&replayed.rangeSession, protocol.TablePush{Rows: rows})
	})
	if err != nil {
		return err
	}
	if err := r.detectDiscardedObjects(ctx, stores); err != nil {
		return err
	}
	totals.NameLogProblems = r.listNameLogProblems(backup, unreadGateways)
	// A cluster that has never logged is restored as its own release would have done.
	if hasLogs := backup.ClusterVersion >= cluster.Version5 || totals.LoggedRowCount > 0; hasLogs && len(totals.NameLogProblems) > 0 && !r.AcceptsIncomplete {
		return fmt.Errorf("S3 writes and deletes since the backup may be missing: %s\nstart those gateways, restore a newer backup, or pass --accept-incomplete",
			strings.Join(totals.NameLogProblems, "; "))
	}
	// The buckets follow that refusal, because a repeated restore could not change their settings.
	for rows := range slices.Chunk(replay.buckets.ListRows(), bucketsPerPush) {
		if !r.KeepsPublicBuckets {
			if err := makeBucketsPrivate(rows, &replay.buckets, totals); err != nil {
				return err
			}
		}
		if err := table.startPush(&replay.ranges[0].rangeSession, protocol.TablePush{Rows: rows}); err != nil {
			return err
		}
	}
	restored := protocol.TableRow{Key: []byte(protocol.RestoredVersionKey), IsDeleted: true}
	if len(totals.NameLogProblems) > 0 {
		restored.Key = []byte(protocol.IncompleteRestoreKey)
	}
	for _, replayed := range replay.ranges {
		restored.Version = max(replayed.restoredVersion, 1) // a range of which nothing is left has a loss too
		if err := table.startPush(&replayed.rangeSession, protocol.TablePush{Rows: []protocol.TableRow{restored}}); err != nil {
			return err
		}
	}
	return nil
}

// newNameLogRequest omits the entries from before a pruned one, if the backup has them: that one may have deleted their rows.
func (r *restore) newNameLogRequest() protocol.ListGatewayRecordsRequest {
	request, start := r.newLogRequest(), r.nameReplay.logStart
	request.IsNameLog = true
	if completeSince := start.Add(maxClockSkew); completeSince.After(r.header.StartedAt.Add(-maxClockSkew)) {
		r.nameReplay.problems["the backup is too old for the name logs, which are pruned until "+start.UTC().Format(time.RFC3339)] = true
	} else {
		request.SinceUnixMilli = max(request.SinceUnixMilli, completeSince.UnixMilli())
	}
	return request
}

// visitNameRows calls visit for each range's part of each page of the backup and of the name logs, without the rows that its losses omit.
func (r *restore) visitNameRows(ctx context.Context, request protocol.ListGatewayRecordsRequest, visit func(*rangeReplay, []protocol.TableRow) error) error {
	err := r.visitBackupRows(func(page tablePage, rows []protocol.TableRow) error {
		return r.nameReplay.routeRows(rows, &protocol.RangeBounds{FirstKey: page.FirstKey, End: page.EndKey}, func(replayed *rangeReplay, rows []protocol.TableRow) error {
			replayed.losses.addBackupRows(rows)
			return visit(replayed, replayed.takeTrimmedVersion(rows))
		})
	})
	if err != nil {
		return err
	}
	visitLogged := func(replayed *rangeReplay, rows []protocol.TableRow) error {
		return visit(replayed, replayed.omitTrimmedRows(replayed.losses.omitAbandonedRows(rows)))
	}
	if err := r.visitLoggedRows(ctx, request, visitLogged); err != nil || !r.nameReplay.outages.isSelected {
		return err
	}
	for _, batch := range r.nameReplay.outages.batches {
		if err := r.nameReplay.routeRows(batch.rows, nil, visitLogged); err != nil {
			return err
		}
	}
	return nil
}

// visitLoggedRows calls visit for each range's confirmed rows of each page of the name logs.
func (r *restore) visitLoggedRows(ctx context.Context, request protocol.ListGatewayRecordsRequest, visit func(*rangeReplay, []protocol.TableRow) error) error {
	for _, gateway := range r.nameReplay.gateways {
		for hasMore := true; hasMore; hasMore = request.Cursor != "" {
			page, err := r.fetchGatewayRecords(ctx, gateway, request)
			if err != nil {
				return fmt.Errorf("gateway %s: %w", gateway.getID(), err)
			}
			page.NameRows = r.nameReplay.outages.takeRows(gateway.Endpoint.Site, page.NameRows)
			if r.nameReplay.loggedRowCount += len(page.NameRows); page.LogProblem != "" {
				r.nameReplay.problems[fmt.Sprintf("the name log of gateway %s has a gap", gateway.getID())] = true
			}
			err = r.nameReplay.routeRows(page.NameRows, nil, func(replayed *rangeReplay, rows []protocol.TableRow) error {
				replayed.unconfirmed.addLoggedRows(rows)
				return cmp.Or(replayed.losses.addLoggedRows(rows), visit(replayed, rows))
			})
			if err != nil {
				return err
			}
			request.Cursor = page.Next
		}
	}
	return nil
}

func (r *restore) listNameLogProblems(backup Header, unreadGateways []metadata.SkippedStore) []string {
	problems := r.nameReplay.problems
	if backup.ClusterVersion < cluster.Version5 {
		problems["the backup predates cluster version 5, with which the name logs begin"] = true
	}
	for _, replayed := range r.nameReplay.ranges {
		if backup.ClusterVersion >= cluster.Version5 && replayed.unconfirmed.mayBeAbandoned(backup, r.header.Keys) {
			problems[problemAbandonedWrites] = true
		}
		if !replayed.losses.isExact() {
			problems[problemAcceptedLoss] = true
		}
	}
	for _, id := range unreadGateways {
		if !containsNode(r.nameReplay.gateways, id) {
			problems[fmt.Sprintf("gateway %s was not read", id)] = true
		}
	}
	for gateway, problem := range r.logProblems { // only the delete log records a replaced data_dir
		problems[fmt.Sprintf("gateway %s: %s", gateway, problem)] = true
	}
	return slices.Sorted(maps.Keys(problems))
}
