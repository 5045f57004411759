package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// logClockMargin is how far the clock of a gateway, or of this process, may be behind that of a directory.
const logClockMargin = time.Minute

type gatewayKey struct {
	site cluster.Site
	name string
}

// deleteSelection selects the objects of "recover --since" from the gateways' delete logs.
type deleteSelection struct {
	*adminSession
	filter protocol.ListDeletesRequest
	// gateways has those of both sites, and the running nodes without one, which may have the log of a disabled gateway.
	gateways []gatewayKey
	// isDisabled has each registered node.
	isDisabled map[gatewayKey]bool
	// rebuiltUnix has admin.Site.RebuiltUnix of each site that has answered.
	rebuiltUnix []int64
	// lacksTombstoneTimes is set if a site's cluster version is below 3, so that only the logs show earlier deletes.
	lacksTombstoneTimes bool

	mutex sync.Mutex
	// isSelected is false for an object that has been reported as skipped.
	isSelected map[string]bool
	// matchedIDs has an element for each log entry that matches filter, and for those of addLaterMatches.
	matchedIDs map[gatewayKey][]string
	// failures has an error for each log that is absent or incomplete. The key of a whole site has no name.
	failures map[gatewayKey]error
	// repeatErr is set if concurrent repeats have left the tokens of some entries undetermined.
	repeatErr error
}

// listDeletes returns the objects that only deletes within filter have deleted. The error names the incomplete logs.
func (s *adminSession) listDeletes(ctx context.Context, filter protocol.ListDeletesRequest) ([]string, error) {
	selection := &deleteSelection{
		adminSession: s, filter: filter, isDisabled: map[gatewayKey]bool{},
		isSelected: map[string]bool{}, matchedIDs: map[gatewayKey][]string{}, failures: map[gatewayKey]error{},
	}
	if err := selection.findGateways(ctx); err != nil {
		return nil, err
	}
	if selection.addMatches(ctx); len(selection.isSelected) > 0 {
		start, end := selection.getUncertainInterval()
		selection.verifyCheckpoints(ctx, start, []cluster.Site{cluster.SiteA, cluster.SiteB})
		if selection.skipOtherDeletes(ctx, start); len(selection.failures) > 0 {
			selection.skipTombstonesBefore(ctx, end)
		}
	} else {
		selection.verifyCheckpoints(ctx, time.UnixMilli(filter.SinceUnixMilli), s.sites)
	}
	maps.DeleteFunc(selection.isSelected, func(_ string, isSelected bool) bool { return !isSelected })
	return slices.Collect(maps.Keys(selection.isSelected)), errors.Join(append(slices.Collect(maps.Values(selection.failures)), selection.repeatErr)...)
}

// getUncertainInterval bounds the deletes before the filter's range whose tombstones may be dated within it: they
// happened from start on, and their tombstones precede end.
func (s *deleteSelection) getUncertainInterval() (start, end time.Time) {
	if s.lacksTombstoneTimes {
		return time.Unix(0, 0), time.UnixMilli(math.MaxInt64)
	}
	nowUnix := time.Now().Add(logClockMargin).Unix()
	startUnix, endUnix := state.GetFoldInterval(time.UnixMilli(s.filter.SinceUnixMilli-1).Unix(), nowUnix)
	start = time.Unix(startUnix, 0).Add(-logClockMargin)
	// A restore rebuilds both directories, and gives its own time to each delete that its backup lacks.
	if slices.Min(s.rebuiltUnix) >= max(start.Unix(), 1) {
		_, restoreEndUnix := state.GetFoldInterval(slices.Max(s.rebuiltUnix), nowUnix)
		return time.Unix(0, 0), time.Unix(max(endUnix, restoreEndUnix), 0)
	}
	return start, time.Unix(endUnix, 0)
}

func (s *deleteSelection) findGateways(ctx context.Context) error {
	status, err := s.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, site := range []cluster.Site{cluster.SiteA, cluster.SiteB} {
		if problem := status.Sites[site].Error; problem != "" {
			err := fmt.Errorf("site %s: %s", site, problem)
			if s.failures[gatewayKey{site: site}] = err; slices.Contains(s.sites, site) {
				return err
			}
		} else {
			s.rebuiltUnix = append(s.rebuiltUnix, status.Sites[site].RebuiltUnix)
			s.lacksTombstoneTimes = s.lacksTombstoneTimes || status.Sites[site].ClusterVersion.Committed < cluster.Version3
		}
		for _, node := range status.Sites[site].Nodes {
			gateway := gatewayKey{site, node.Name}
			if s.isDisabled[gateway] = node.URL == ""; node.URL != "" || node.Health != cluster.Down.String() {
				s.gateways = append(s.gateways, gateway)
			}
		}
		for _, name := range status.Sites[site].UnregisteredNodes {
			s.failures[gatewayKey{site, name}] = fmt.Errorf("any deletes through %s are not included: it has not registered with the rebuilt directory of site %s. "+
				"Start it, or if it is gone, run \"admin confirm-destroyed\" (\"admin remove-node\" if a restore skipped it)", name, site)
		}
	}
	return nil
}

// searchLogs passes what read returns for each gateway to merge, under the mutex, even after an error.
func (s *deleteSelection) searchLogs(gateways []gatewayKey, read func(gatewayKey) (protocol.ListDeletesResponse, error), merge func(gatewayKey, protocol.ListDeletesResponse)) {
	var calls errgroup.Group
	calls.SetLimit(trashParallelism)
	for _, gateway := range gateways {
		calls.Go(func() error {
			listed, err := read(gateway)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			// Most nodes without a gateway never had one, and those of older builds lack the method.
			if merge(gateway, listed); err != nil && (!s.isDisabled[gateway] || listed.Problem != "") {
				s.failures[gateway] = fmt.Errorf("some deletes through %s are not included: %w", gateway.name, err)
			}
			return nil
		})
	}
	_ = calls.Wait() // the calls report through failures
}

func (s *deleteSelection) skipObject(id, reason string) {
	if s.isSelected[id] {
		s.isSelected[id] = false
		fmt.Fprintf(s.progress, "%s: skipped, because %s\n", id, reason)
	}
}

func (s *deleteSelection) addMatches(ctx context.Context) {
	var earlierIDs []string
	gateways := slices.DeleteFunc(slices.Clone(s.gateways), func(gateway gatewayKey) bool { return !slices.Contains(s.sites, gateway.site) })
	s.searchLogs(gateways, func(gateway gatewayKey) (protocol.ListDeletesResponse, error) {
		return s.client.ListDeletes(ctx, gateway.site, gateway.name, s.filter)
	}, func(gateway gatewayKey, listed protocol.ListDeletesResponse) {
		s.matchedIDs[gateway], earlierIDs = slices.Concat(listed.IDs, listed.AlreadyDeletedIDs), append(earlierIDs, listed.AlreadyDeletedIDs...)
		for _, id := range s.matchedIDs[gateway] {
			s.isSelected[id] = true
		}
	})
	for _, id := range earlierIDs {
		s.skipObject(id, "its first delete precedes --since")
	}
}

// addLaterMatches adds the repeats by the filter's token, from the end of its range on, to matchedIDs.
func (s *deleteSelection) addLaterMatches(ctx context.Context) {
	if s.filter.BeforeUnixMilli == math.MaxInt64 {
		return
	}
	search := protocol.ListDeletesRequest{SinceUnixMilli: s.filter.BeforeUnixMilli, BeforeUnixMilli: math.MaxInt64, TokenName: s.filter.TokenName}
	s.searchLogs(s.gateways, func(gateway gatewayKey) (protocol.ListDeletesResponse, error) {
		return s.client.ListDeletesWithRepeats(ctx, gateway.site, gateway.name, search, s.isSelected)
	}, func(gateway gatewayKey, listed protocol.ListDeletesResponse) {
		s.matchedIDs[gateway] = slices.Concat(s.matchedIDs[gateway], listed.IDs, listed.AlreadyDeletedIDs)
	})
}

// skipOtherDeletes skips each object with a log entry from start on that precedes the filter's range, or has another
// token. The directory knows no tokens, and a fold may have moved an earlier tombstone into the range.
func (s *deleteSelection) skipOtherDeletes(ctx context.Context, start time.Time) {
	search := protocol.ListDeletesRequest{SinceUnixMilli: start.UnixMilli(), BeforeUnixMilli: s.filter.SinceUnixMilli}
	reason, includesMatches := "its first delete precedes --since", s.filter.TokenName != ""
	if includesMatches {
		search.BeforeUnixMilli, reason = math.MaxInt64, reason+", or another token has deleted it too"
		s.addLaterMatches(ctx)
	}
	isSelected, entryCounts := maps.Clone(s.isSelected), map[gatewayKey]map[string]int{}
	s.searchLogs(s.gateways, func(gateway gatewayKey) (protocol.ListDeletesResponse, error) {
		return s.client.ListDeletesWithRepeats(ctx, gateway.site, gateway.name, search, isSelected)
	}, func(gateway gatewayKey, listed protocol.ListDeletesResponse) {
		entryCounts[gateway] = countEntries(listed.IDs, listed.AlreadyDeletedIDs)
	})
	if includesMatches {
		s.removeOwnEntries(ctx, search, entryCounts, reason)
		reason = "its deletes are still being repeated"
	}
	for _, counts := range entryCounts {
		for _, id := range slices.Sorted(maps.Keys(counts)) {
			if includesMatches && s.isSelected[id] {
				s.repeatErr = fmt.Errorf("token %q still repeats deletes, so some objects are skipped: remove it from security.token_file on every node", s.filter.TokenName)
			}
			s.skipObject(id, reason)
		}
	}
}

// skipTombstonesBefore keeps only the objects whose first tombstone is not older than end.
func (s *deleteSelection) skipTombstonesBefore(ctx context.Context, end time.Time) {
	search, isLater := s.filter, map[string]bool{}
	search.SinceUnixMilli = end.UnixMilli()
	gateways := slices.DeleteFunc(slices.Clone(s.gateways), func(gateway gatewayKey) bool { return len(s.matchedIDs[gateway]) == 0 })
	s.searchLogs(gateways, func(gateway gatewayKey) (protocol.ListDeletesResponse, error) {
		return s.client.ListDeletes(ctx, gateway.site, gateway.name, search)
	}, func(_ gatewayKey, listed protocol.ListDeletesResponse) {
		for _, id := range listed.IDs {
			isLater[id] = true
		}
	})
	for _, id := range slices.Sorted(maps.Keys(s.isSelected)) {
		if !isLater[id] {
			s.skipObject(id, "an incomplete log may hide a delete before --since")
		}
	}
}
