package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/admin"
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
	// gateways has those of both sites.
	gateways []gatewayKey

	mutex sync.Mutex
	// isSelected is false for an object that has been reported as skipped.
	isSelected map[string]bool
	// matchedIDs has an element for each log entry that matches filter.
	matchedIDs map[gatewayKey][]string
	// failures has an error for each log that is absent or incomplete. The key of a whole site has no name.
	failures map[gatewayKey]error
}

// listDeletes returns the objects that only deletes within filter have deleted. The error names the incomplete logs.
func (s *adminSession) listDeletes(ctx context.Context, filter protocol.ListDeletesRequest) ([]string, error) {
	selection := &deleteSelection{adminSession: s, filter: filter, isSelected: map[string]bool{}, matchedIDs: map[gatewayKey][]string{}, failures: map[gatewayKey]error{}}
	if err := selection.findGateways(ctx); err != nil {
		return nil, err
	}
	if selection.addMatches(ctx); len(selection.isSelected) > 0 {
		foldStartUnix, foldEndUnix := state.GetFoldInterval(time.UnixMilli(filter.SinceUnixMilli-1).Unix(), time.Now().Add(logClockMargin).Unix())
		if selection.skipOtherDeletes(ctx, time.Unix(foldStartUnix, 0).Add(-logClockMargin)); len(selection.failures) > 0 {
			selection.skipTombstonesBefore(ctx, time.Unix(foldEndUnix, 0))
		}
	}
	maps.DeleteFunc(selection.isSelected, func(_ string, isSelected bool) bool { return !isSelected })
	return slices.Collect(maps.Keys(selection.isSelected)), errors.Join(slices.Collect(maps.Values(selection.failures))...)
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
		}
		for _, node := range slices.DeleteFunc(status.Sites[site].Nodes, func(node admin.Node) bool { return node.URL == "" }) {
			s.gateways = append(s.gateways, gatewayKey{site, node.Name})
		}
		for _, name := range status.Sites[site].UnregisteredNodes {
			s.failures[gatewayKey{site, name}] = fmt.Errorf("any deletes through %s are not included: it has not registered with the rebuilt directory of site %s. "+
				"Start it, or if it is gone, run \"admin confirm-destroyed\" (\"admin remove-node\" if a restore skipped its store)", name, site)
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
			if merge(gateway, listed); err != nil {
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

// skipOtherDeletes skips each object with a log entry from start on that precedes the filter's range, or has another
// token. The directory knows no tokens, and a fold may have moved an earlier tombstone into the range.
func (s *deleteSelection) skipOtherDeletes(ctx context.Context, start time.Time) {
	search := protocol.ListDeletesRequest{SinceUnixMilli: start.UnixMilli(), BeforeUnixMilli: s.filter.SinceUnixMilli}
	reason, includesMatches := "its first delete precedes --since", s.filter.TokenName != ""
	if includesMatches {
		search.BeforeUnixMilli, reason = s.filter.BeforeUnixMilli, reason+", or another token has deleted it too"
	}
	s.searchLogs(s.gateways, func(gateway gatewayKey) (protocol.ListDeletesResponse, error) {
		return s.client.ListDeletesWithRepeats(ctx, gateway.site, gateway.name, search)
	}, func(gateway gatewayKey, listed protocol.ListDeletesResponse) {
		matchCounts := map[string]int{}
		if includesMatches {
			for _, id := range s.matchedIDs[gateway] {
				matchCounts[id]++
			}
		}
		for _, id := range slices.Concat(listed.IDs, listed.AlreadyDeletedIDs) {
			if matchCounts[id] > 0 {
				matchCounts[id]--
			} else {
				s.skipObject(id, reason)
			}
		}
	})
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
