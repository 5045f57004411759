package migration

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/s3source"
)

// A scan records its position after scanInterval, or once it has found scanPartitionCount pages to copy.
const (
	scanInterval       = 500 * time.Millisecond
	scanPartitionCount = 4
)

type listedPage struct {
	names.Page[names.Object]
	err error
}

// prefetchPage lists the page that follows after, while the caller compares the previous one.
func prefetchPage(ctx context.Context, source *s3source.Client, after string) <-chan listedPage {
	result := make(chan listedPage, 1)
	go func() {
		page, err := source.ListObjects(ctx, names.ListQuery{After: after, Limit: names.MaxPageSize})
		result <- listedPage{page, err}
	}()
	return result
}

// scanTail makes a partition of each page with a key to copy, until the listing ends or maxPartitions are open.
func (c *partitionCopy) scanTail(ctx context.Context, source *s3source.Client) error {
	step, recordedAt := scanStep{after: c.After}, time.Now()
	for next := prefetchPage(ctx, source, step.after); ; {
		page := <-next
		if page.err != nil {
			return page.err
		} else if page.IsTruncated {
			next = prefetchPage(ctx, source, page.NextAfter)
		}
		missing, err := c.findMissingKeys(ctx, page.Page)
		if err != nil {
			return err
		}
		if len(missing) > 0 {
			step.partitions = append(step.partitions, partition{After: step.after, Last: page.NextAfter})
		} else {
			step.listedCount += int64(len(page.Items))
		}
		if step.after, step.isLast = page.NextAfter, !page.IsTruncated; !step.isLast && len(step.partitions) < scanPartitionCount && time.Since(recordedAt) < scanInterval {
			continue
		}
		var isReleased bool
		err = c.editProgress(ctx, func(p *progress) (err error) {
			isReleased, err = p.advanceTail(c.Owner, step)
			return err
		})
		if c.hasWork.Notify(); err != nil || isReleased {
			return err
		}
		step, recordedAt = scanStep{after: step.after}, time.Now()
	}
}

// findMissingKeys returns the unwritten keys of page, and those whose unchanged copy differs from the source.
func (c *partitionCopy) findMissingKeys(ctx context.Context, page names.Page[names.Object]) (missing []Copy, _ error) {
	written, err := c.Client.FindWrittenKeys(ctx, c.bucket, names.ListQuery{}, listEntries(page))
	if err != nil {
		return nil, err
	}
	for _, listed := range page.Items {
		if stored, isWritten := written[listed.Name]; !isWritten || stored.IsCopy && (stored.ETag != listed.ETag || stored.Size != listed.Size) {
			missing, written[listed.Name] = append(missing, Copy{Object: listed, Outdated: stored}), names.Object{} // a source may repeat a key
		}
	}
	return missing, nil
}
