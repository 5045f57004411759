package transfer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/mipic/haystore/client"
)

// DeleteObjects deletes the object of every entry.
func (b Batch) DeleteObjects(ctx context.Context, entries []Entry) error {
	ids := make([]client.ID, len(entries))
	for index, entry := range entries {
		ids[index] = entry.ID
	}
	slices.Sort(ids)
	ctx = withPriority(ctx, len(ids))
	var tasks []task
	for batch := range slices.Chunk(slices.Compact(ids), min(b.Parallelism, client.MaxDeleteBatch)) {
		// The first task of a batch sends it, unless the command has ended.
		var once sync.Once
		var errs []error
		for index, id := range batch {
			tasks = append(tasks, task{name: string(id), isAlwaysExecuted: true, execute: func(launchContext context.Context, _ func(int)) error {
				once.Do(func() {
					if errs = slices.Repeat([]error{errNotStarted}, len(batch)); launchContext.Err() == nil {
						errs = b.deleteBatch(ctx, batch)
					}
				})
				return errs[index]
			}})
		}
	}
	return b.runTasks(ctx, "deleted", tasks)
}

// deleteBatch returns one result for each ID.
func (b Batch) deleteBatch(ctx context.Context, ids []client.ID) []error {
	if len(ids) == 1 {
		return []error{b.markObjectDenied(b.Client.Delete(ctx, ids[0]))}
	}
	errs := b.Client.DeleteBatch(ctx, ids)
	for index, err := range errs {
		// A refusal of the whole request has a Code. The status of one ID has none, and is never about the token.
		if status, isStatus := errors.AsType[*client.StatusError](err); isStatus && status.Code == "" && status.StatusCode == http.StatusForbidden {
			errs[index] = fmt.Errorf("%w: the ID is of another tenant or of an S3 key: %w", errObjectDenied, err)
		}
	}
	return errs
}
