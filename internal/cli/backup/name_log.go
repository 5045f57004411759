package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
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
	logStart    time.Time
	buckets     names.BucketSet
	losses      lossFilter
	unconfirmed unconfirmedWrites
	// queuedDiscards has those of all gateways.
	queuedDiscards []cluster.NeedleKey
	// problems is the set of reasons why acknowledged writes may be missing.
	problems       map[string]bool
	loggedRowCount int
}

// importNames takes the backup's own header, the stores that the restore has read, and the gateways that it has left unread.
func (r *restore) importNames(ctx context.Context, backup Header, stores []Store, unreadGateways []metadata.SkippedStore, totals *Totals) error {
	replay := &r.nameReplay
	replay.problems, replay.unconfirmed = map[string]bool{}, newUnconfirmedWrites(backup)
	request := r.newNameLogRequest()
	if err := r.visitNameRows(ctx, request, replay.buckets.AddRows); err != nil {
		return err
	}
	totals.LoggedRowCount = replay.loggedRowCount
	if totals.TableRowCount+totals.LoggedRowCount == 0 {
		return nil
	}
	if replay.losses.resolveLosses() {
		replay.buckets = names.BucketSet{}
		if err := r.visitNameRows(ctx, request, replay.buckets.AddRows); err != nil {
			return err
		}
	}
	restored := protocol.TableRow{Key: []byte(protocol.RestoredVersionKey), IsDeleted: true}
	err := r.visitNameRows(ctx, request, func(rows []protocol.TableRow) error {
		for _, row := range rows {
			restored.Version = max(restored.Version, row.Version)
		}
		rows, lacksBucket, err := replay.buckets.ResolveRows(rows, replay.losses.backupStartVersion)
		if lacksBucket {
			replay.problems["the logs have objects of a bucket that neither they nor the backup have"] = true
		}
		if err != nil || len(rows) == 0 {
			return err
		}
		return r.importer.pushTableRows(ctx, rows)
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
		if err := r.importer.pushTableRows(ctx, rows); err != nil {
			return err
		}
	}
	if len(totals.NameLogProblems) > 0 {
		restored.Key = []byte(protocol.IncompleteRestoreKey)
	}
	return r.importer.pushTableRows(ctx, []protocol.TableRow{restored})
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

// visitNameRows calls visit for each page of the backup and of the name logs, without the rows that nameReplay.losses omits.
func (r *restore) visitNameRows(ctx context.Context, request protocol.ListGatewayRecordsRequest, visit func([]protocol.TableRow) error) error {
	losses := &r.nameReplay.losses
	err := r.visitBackupRows(func(rows []protocol.TableRow) error {
		losses.addBackupRows(rows)
		return visit(rows)
	})
	if err != nil {
		return err
	}
	for _, gateway := range r.nameReplay.gateways {
		for hasMore := true; hasMore; hasMore = request.Cursor != "" {
			page, err := r.fetchGatewayRecords(ctx, gateway, request)
			if err != nil {
				return fmt.Errorf("gateway %s: %w", gateway.getID(), err)
			}
			if r.nameReplay.loggedRowCount += len(page.NameRows); page.LogProblem != "" {
				r.nameReplay.problems[fmt.Sprintf("the name log of gateway %s has a gap", gateway.getID())] = true
			}
			r.nameReplay.unconfirmed.addLoggedRows(page.NameRows)
			if err := cmp.Or(losses.addLoggedRows(page.NameRows), visit(losses.omitAbandonedRows(page.NameRows))); err != nil {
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
	} else if r.nameReplay.unconfirmed.mayBeAbandoned(backup, r.header.Keys) {
		problems[problemAbandonedWrites] = true
	}
	if !r.nameReplay.losses.isExact() {
		problems[problemAcceptedLoss] = true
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
