package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	maxConcurrentLogs = 64
	// logClockMargin is how far the clock of a gateway, or of this process, may be behind that of a directory.
	logClockMargin = time.Minute
	// MayBeDeletedEarlier means that a log which was not read in full may have an earlier delete.
	MayBeDeletedEarlier protocol.Exclusion = "may_be_deleted_earlier"
)

// gatewayLog is the delete log of one gateway. err is its first failure.
type gatewayLog struct {
	source     Cluster
	site       cluster.Site
	name       string
	err        error
	matchedIDs []string
}

// addLoggedDeletes searches the gateways' logs, for a time that the delete history does not cover. The error names the incomplete logs.
func (s Selection) addLoggedDeletes(ctx context.Context, source Cluster, search protocol.HistorySearch) error {
	status, err := source.GetStatus(ctx)
	if err != nil {
		return err
	}
	logs, failures := listGatewayLogs(source, status)
	start, end := getUncertainInterval(status, search)
	filter := protocol.ListDeletesRequest{SinceUnixMilli: search.SinceUnixMilli, BeforeUnixMilli: search.BeforeUnixMilli, TokenName: search.TokenName}
	var mutex sync.Mutex
	readLogs(logs, func(log *gatewayLog) error {
		if search.Site != nil && *search.Site != log.site {
			return nil
		}
		listed, err := source.ListDeletes(ctx, log.site, log.name, filter)
		log.matchedIDs = slices.DeleteFunc(listed.IDs, isNamedObject)
		mutex.Lock()
		defer mutex.Unlock()
		s.addMatches(log.matchedIDs, "")
		s.addMatches(slices.DeleteFunc(listed.AlreadyDeletedIDs, isNamedObject), protocol.DeletedEarlier)
		return err
	})
	isSelected := map[string]bool{}
	for _, id := range s.ListIDs("") {
		isSelected[id] = true
	}
	readLogs(logs, func(log *gatewayLog) error {
		if len(isSelected) == 0 {
			return nil
		}
		earlier, earlierErr := source.ListDeletesWithRepeats(ctx, log.site, log.name, protocol.ListDeletesRequest{SinceUnixMilli: start.UnixMilli(), BeforeUnixMilli: search.SinceUnixMilli}, isSelected)
		otherTokenIDs, err := log.listOtherTokenDeletes(ctx, filter, isSelected)
		mutex.Lock()
		defer mutex.Unlock()
		s.excludeMatches(earlier.IDs, protocol.DeletedEarlier)
		s.excludeMatches(otherTokenIDs, protocol.DeletedByOtherToken)
		return cmp.Or(earlierErr, err)
	})
	for _, log := range logs {
		if log.err != nil {
			failures = errors.Join(failures, fmt.Errorf("some deletes through %s are not included: %w", log.name, log.err))
		}
	}
	if filter.SinceUnixMilli = end.UnixMilli(); failures != nil { // an unread log may hide an earlier delete, so only the tombstones count
		readLogs(logs, func(log *gatewayLog) error {
			if len(log.matchedIDs) == 0 {
				return nil
			}
			later, err := source.ListDeletes(ctx, log.site, log.name, filter)
			slices.Sort(later.IDs)
			mutex.Lock()
			defer mutex.Unlock()
			s.excludeMatches(slices.DeleteFunc(log.matchedIDs, func(id string) bool {
				_, isLater := slices.BinarySearch(later.IDs, id)
				return isLater
			}), MayBeDeletedEarlier)
			return err
		})
	}
	return failures
}

// isNamedObject reports whether text is the ID of an S3 key's content, whose recovered copy would have no name.
func isNamedObject(text string) bool {
	id, err := objectid.Parse(text)
	return err == nil && id.IsNamed()
}

// getUncertainInterval bounds the deletes before the search's range whose tombstones may be dated within it: they
// happened from start on, and their tombstones precede end.
func getUncertainInterval(status admin.Status, search protocol.HistorySearch) (start, end time.Time) {
	nowUnix := time.Now().Add(logClockMargin).Unix()
	startUnix, endUnix := state.GetFoldInterval(time.UnixMilli(search.SinceUnixMilli-1).Unix(), nowUnix)
	start = time.Unix(startUnix, 0).Add(-logClockMargin)
	// A restore rebuilds both directories, and gives its own time to each delete that its backup lacks.
	if rebuiltA, rebuiltB := status.Sites[cluster.SiteA].RebuiltUnix, status.Sites[cluster.SiteB].RebuiltUnix; min(rebuiltA, rebuiltB) >= max(start.Unix(), 1) {
		_, restoreEndUnix := state.GetFoldInterval(max(rebuiltA, rebuiltB), nowUnix)
		return time.Unix(0, 0), time.Unix(max(endUnix, restoreEndUnix), 0)
	}
	return start, time.Unix(endUnix, 0)
}

// listOtherTokenDeletes compares the number of entries of all tokens with that of the filter's. It counts the latter
// first, so that a concurrent repeat by that token hides no entry of another.
func (l *gatewayLog) listOtherTokenDeletes(ctx context.Context, filter protocol.ListDeletesRequest, isSelected map[string]bool) (ids []string, _ error) {
	if filter.BeforeUnixMilli = math.MaxInt64; filter.TokenName == "" {
		return nil, nil
	}
	own, ownErr := l.source.ListDeletesWithRepeats(ctx, l.site, l.name, filter, isSelected)
	all, allErr := l.source.ListDeletesWithRepeats(ctx, l.site, l.name, protocol.ListDeletesRequest{SinceUnixMilli: filter.SinceUnixMilli, BeforeUnixMilli: math.MaxInt64}, isSelected)
	ownCounts := map[string]int{}
	for _, id := range own.IDs {
		ownCounts[id]++
	}
	for _, id := range all.IDs {
		if ownCounts[id]--; ownCounts[id] < 0 {
			ids = append(ids, id)
		}
	}
	return ids, cmp.Or(allErr, ownErr)
}

func listGatewayLogs(source Cluster, status admin.Status) (logs []*gatewayLog, failures error) {
	for index, siteStatus := range status.Sites {
		site := cluster.Site(index)
		if siteStatus.Error != "" {
			failures = errors.Join(failures, fmt.Errorf("the gateways of site %s are unknown: %s", site, siteStatus.Error))
		}
		for _, node := range siteStatus.Nodes {
			if node.URL != "" {
				logs = append(logs, &gatewayLog{source: source, site: site, name: node.Name})
			}
		}
		for _, name := range siteStatus.UnregisteredNodes {
			failures = errors.Join(failures, fmt.Errorf("any deletes through %s are not included: it has not registered with the rebuilt directory of site %s", name, site))
		}
	}
	return logs, failures
}

func readLogs(logs []*gatewayLog, read func(*gatewayLog) error) {
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentLogs)
	for _, log := range logs {
		reads.Go(func() error {
			log.err = cmp.Or(log.err, read(log))
			return nil
		})
	}
	_ = reads.Wait() // the reads report through gatewayLog.err
}
