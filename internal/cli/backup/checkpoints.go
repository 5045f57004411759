package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// verifyCheckpoints adds a problem for each delete log that lacks the entry of a checkpoint, or has one and was not read.
func (r *restore) verifyCheckpoints(ctx context.Context) {
	var checkpoints []protocol.LogCheckpoint
	logIDs := map[Store]metadata.SkippedStore{} // the name of an added store is its address, unlike that in a checkpoint
	r.checkAnsweredGateways(func(gateway Store) error {
		name, listed, err := r.listCheckpoints(ctx, gateway)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		checkpoints, logIDs[gateway] = append(checkpoints, listed...), metadata.SkippedStore{Site: gateway.Endpoint.Site, Name: cmp.Or(name, gateway.Name)}
		return err
	})
	expected := map[metadata.SkippedStore][]int64{}
	for _, position := range protocol.FindChainEnds(checkpoints) {
		id := metadata.SkippedStore{Site: position.Site, Name: position.Node}
		expected[id] = append(expected[id], position.UnixMilli)
	}
	r.checkAnsweredGateways(func(gateway Store) error { return r.verifyEntries(ctx, gateway, expected[logIDs[gateway]]) })
	for _, id := range logIDs {
		delete(expected, id)
	}
	for id, unixMillis := range expected {
		r.logProblems[id.String()] = "the delete log was not read, and has an entry of " + formatLatestTime(unixMillis)
	}
}

// checkAnsweredGateways records each error of check as a problem of the log, because no repeat of the restore could resolve it.
func (r *restore) checkAnsweredGateways(check func(Store) error) {
	_ = readNodes("gateway", r.answeredGateways, func(gateway Store) error {
		if err := check(gateway); err != nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			id := gateway.getID().String()
			r.logProblems[id] = cmp.Or(r.logProblems[id], err.Error())
		}
		return nil
	})
}

func (r *restore) listCheckpoints(ctx context.Context, gateway Store) (nodeName string, checkpoints []protocol.LogCheckpoint, _ error) {
	request := r.newLogRequest()
	request.ListsCheckpoints = true
	for hasMore := true; hasMore; hasMore = request.Cursor != "" {
		page, err := r.fetchGatewayRecords(ctx, gateway, request)
		if err != nil {
			return nodeName, checkpoints, fmt.Errorf("its checkpoints of other delete logs were not read: %w", err)
		}
		nodeName, checkpoints, request.Cursor = page.Node, append(checkpoints, page.Checkpoints...), page.Next
	}
	return nodeName, checkpoints, nil
}

func (r *restore) verifyEntries(ctx context.Context, gateway Store, expectedUnixMillis []int64) error {
	request := r.newLogRequest()
	for request.ExpectedUnixMillis = expectedUnixMillis; len(request.ExpectedUnixMillis) > 0; {
		page, err := r.fetchGatewayRecords(ctx, gateway, request)
		if err != nil {
			return fmt.Errorf("the delete log was not compared with its checkpoints: %w", err)
		}
		if page.Next == "" && len(page.MissingUnixMillis) > 0 {
			return fmt.Errorf("the delete log lacks an entry of %s, so its data_dir was replaced or is an older copy", formatLatestTime(page.MissingUnixMillis))
		}
		request.ExpectedUnixMillis, request.Cursor = page.MissingUnixMillis, page.Next
	}
	return nil
}

func formatLatestTime(unixMillis []int64) string {
	return time.UnixMilli(slices.Max(unixMillis)).UTC().Format(time.RFC3339)
}
