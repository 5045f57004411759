package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// MaxDeleteBatch is the number of IDs that DeleteBatch sends in one request.
const MaxDeleteBatch = 1000

// DeleteBatch is Delete for any number of objects. The result has one element for each ID, which is nil on success.
func (c *Client) DeleteBatch(ctx context.Context, ids []ID) []error {
	errs := make([]error, len(ids))
	var indexes []int
	for index, id := range ids {
		if _, errs[index] = id.decode(); errs[index] == nil {
			indexes = append(indexes, index)
		}
	}
	var failure error
	for pending := range slices.Chunk(indexes, MaxDeleteBatch) {
		if failure == nil { // otherwise every further request would fail in the same way
			call := &call{client: c, isWrite: true}
			failure = call.retry(ctx, func(ctx context.Context, gateway gateway) (err error) {
				pending, err = c.sendDeleteBatch(ctx, gateway, ids, pending, errs)
				return call.recordOutcome(gateway, err)
			})
		}
		for _, index := range pending {
			errs[index] = failure
		}
	}
	return errs
}

// sendDeleteBatch stores the final results in errs, and returns the indexes to repeat, with an error if there are any.
func (c *Client) sendDeleteBatch(ctx context.Context, gateway gateway, ids []ID, indexes []int, errs []error) (remaining []int, failure error) {
	batch := make([]ID, len(indexes))
	for position, index := range indexes {
		batch[position] = ids[index]
	}
	body, _ := json.Marshal(map[string][]ID{"ids": batch}) // strings always encode
	var reply struct{ Results []struct{ Status int } }
	post := request{method: http.MethodPost, path: "/v1/deletes", contentType: "application/json", body: bytes.NewReader(body), size: int64(len(body))}
	if err := c.fetchJSON(ctx, gateway, post, &reply); err != nil {
		return indexes, err
	}
	if len(reply.Results) != len(batch) {
		return indexes, fmt.Errorf("%s sent %d results for %d deletes", gateway.url, len(reply.Results), len(batch))
	}
	for position, result := range reply.Results {
		switch err := (&StatusError{GatewayURL: gateway.url, StatusCode: result.Status}); {
		case result.Status == http.StatusNoContent:
		case isRetryable(err):
			err.RetryAfter = time.Second // as in a gateway's response to a single delete
			remaining, failure = append(remaining, indexes[position]), err
		default:
			errs[indexes[position]] = err
		}
	}
	return remaining, failure
}
