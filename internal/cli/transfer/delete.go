package transfer

import (
	"context"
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
		// The first task of a batch sends it.
		deleteBatch := sync.OnceValue(func() []error {
			if len(batch) == 1 {
				return []error{b.Client.Delete(ctx, batch[0])}
			}
			return b.Client.DeleteBatch(ctx, batch)
		})
		for index, id := range batch {
			tasks = append(tasks, task{name: string(id), execute: func(context.Context, func(int)) error { return deleteBatch()[index] }})
		}
	}
	return b.runTasks(ctx, "deleted", tasks)
}
