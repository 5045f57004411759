package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// verifyCheckpoints adds a failure for each log that lacks an entry of which another gateway has a checkpoint, from
// start on. It checks only the logs of sites.
func (s *deleteSelection) verifyCheckpoints(ctx context.Context, start time.Time, sites []cluster.Site) {
	var checkpoints []protocol.LogCheckpoint
	s.searchLogs(s.gateways, func(gateway gatewayKey) (protocol.ListDeletesResponse, error) {
		return s.client.ListLogCheckpoints(ctx, gateway.site, gateway.name, start)
	}, func(_ gatewayKey, listed protocol.ListDeletesResponse) {
		checkpoints = append(checkpoints, listed.Checkpoints...)
	})
	expected := map[gatewayKey][]protocol.LogPosition{}
	for _, position := range protocol.FindChainEnds(checkpoints) {
		gateway := gatewayKey{position.Site, position.Node}
		if _, isRegistered := s.isDisabled[gateway]; isRegistered && slices.Contains(sites, gateway.site) && s.failures[gateway] == nil {
			// The checkpoint proves that the node had a gateway, so it has to answer.
			expected[gateway], s.isDisabled[gateway] = append(expected[gateway], position), false
		}
	}
	s.searchLogs(slices.Collect(maps.Keys(expected)), func(gateway gatewayKey) (protocol.ListDeletesResponse, error) {
		return protocol.ListDeletesResponse{}, s.verifyPositions(ctx, expected[gateway])
	}, func(gatewayKey, protocol.ListDeletesResponse) {})
}

func (s *deleteSelection) verifyPositions(ctx context.Context, positions []protocol.LogPosition) error {
	for _, position := range positions {
		if hasEntry, err := s.client.HasLogEntry(ctx, position); err != nil {
			return err
		} else if !hasEntry {
			return fmt.Errorf("its log lacks a delete of %s, so its data_dir was replaced or is an older copy", time.UnixMilli(position.UnixMilli).UTC().Format(time.RFC3339))
		}
	}
	return nil
}
