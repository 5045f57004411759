package migration

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/names"
)

// shortPageDelay is the time after which a listing that keeps meeting deleted keys returns a short, truncated page.
const shortPageDelay = 2 * time.Second

var errUnorderedSource = errcode.Errorf(errcode.Unavailable, "the bucket's source does not list its keys in byte order")

// listEntries returns the distinct names and common prefixes of page in ascending order.
func listEntries(page names.Page[names.Object]) []string {
	entries := slices.Clone(page.CommonPrefixes)
	for _, object := range page.Items {
		entries = append(entries, object.Name)
	}
	slices.Sort(entries)
	return slices.Compact(entries)
}

// ListObjects implements names.Table. A truncated page may be short or empty.
func (t Table) ListObjects(ctx context.Context, bucket names.Bucket, query names.ListQuery) (page names.Page[names.Object], _ error) {
	err := t.repeatAfterChange(ctx, bucket, func(bucket names.Bucket) (err error) {
		if !bucket.Source.IsConsulted() || query.Limit < 1 || query.Limit > names.MaxPageSize {
			page, err = t.Client.ListObjects(ctx, bucket, query)
		} else {
			page, err = t.listWithSource(ctx, bucket, query)
		}
		return err
	})
	return page, err
}

func (t Table) listWithSource(ctx context.Context, bucket names.Bucket, query names.ListQuery) (page names.Page[names.Object], _ error) {
	source, err := t.OpenSource(bucket.Source)
	if err != nil {
		return page, err
	}
	// A further entry shows whether the page is the last. Each later window is larger, since deleted keys tend to be adjacent.
	limit, start := query.Limit, time.Now()
	for query.Limit = min(limit+1, names.MaxPageSize); ; query.Limit = min(4*query.Limit, names.MaxPageSize) {
		window, err := t.listWindow(ctx, bucket, source, query)
		if err != nil {
			return names.Page[names.Object]{}, err
		}
		window.Items, window.CommonPrefixes = append(page.Items, window.Items...), append(page.CommonPrefixes, window.CommonPrefixes...)
		page, query.After = window, window.NextAfter
		if entries := listEntries(page); len(entries) > limit || len(entries) == limit && page.IsTruncated && limit == names.MaxPageSize {
			return truncatePage(page, entries[limit-1]), nil
		} else if !page.IsTruncated || time.Since(start) > shortPageDelay {
			return page, nil
		}
	}
}

func truncatePage(page names.Page[names.Object], last string) names.Page[names.Object] {
	page.Items = slices.DeleteFunc(page.Items, func(object names.Object) bool { return object.Name > last })
	page.CommonPrefixes = slices.DeleteFunc(page.CommonPrefixes, func(prefix string) bool { return prefix > last })
	page.IsTruncated, page.NextAfter = true, last
	return page
}

// listWindow merges one page of the source and one of the table, up to the end of the shorter. It lists the table after it
// has found the written keys, so that a concurrent copy hides no key from both.
func (t Table) listWindow(ctx context.Context, bucket names.Bucket, source Source, query names.ListQuery) (none names.Page[names.Object], _ error) {
	remote, err := source.ListObjects(ctx, query)
	if err != nil {
		return none, err
	}
	entries := listEntries(remote)
	if len(entries) > 0 && (entries[0] <= query.After || remote.IsTruncated && entries[len(entries)-1] != remote.NextAfter) {
		return none, errUnorderedSource
	}
	written, err := t.FindWrittenKeys(ctx, bucket, query, entries)
	if err != nil {
		return none, err
	}
	page, err := t.Client.ListObjects(ctx, bucket, query)
	if err != nil {
		return none, err
	}
	if page.IsTruncated && (!remote.IsTruncated || page.NextAfter < remote.NextAfter) {
		remote = truncatePage(remote, page.NextAfter)
	} else if remote.IsTruncated {
		page = truncatePage(page, remote.NextAfter)
	}
	localEntries := listEntries(page)
	isLocal := func(name string) bool { _, isFound := slices.BinarySearch(localEntries, name); return isFound }
	for _, object := range remote.Items {
		if _, isWritten := written[object.Name]; !isWritten && !isLocal(object.Name) {
			page.Items = append(page.Items, object)
		}
	}
	prefixes, err := t.selectVisiblePrefixes(ctx, bucket, slices.DeleteFunc(remote.CommonPrefixes, isLocal), written)
	page.CommonPrefixes = append(page.CommonPrefixes, prefixes...)
	slices.Sort(page.CommonPrefixes)
	slices.SortFunc(page.Items, func(left, right names.Object) int { return cmp.Compare(left.Name, right.Name) })
	return page, err
}

// selectVisiblePrefixes omits those of the source's common prefixes whose keys are all deleted.
func (t Table) selectVisiblePrefixes(ctx context.Context, bucket names.Bucket, prefixes []string, written map[string]names.Object) ([]string, error) {
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentKeys)
	for index, prefix := range prefixes {
		if _, isWritten := written[prefix]; isWritten {
			probes.Go(func() error {
				isVisible, err := t.hasVisibleKey(ctx, bucket, prefix)
				if !isVisible {
					prefixes[index] = ""
				}
				return err
			})
		}
	}
	err := probes.Wait()
	return slices.DeleteFunc(prefixes, func(prefix string) bool { return prefix == "" }), err
}

// probeTimeout bounds the search for a key behind deleted ones.
const probeTimeout = 20 * time.Second

func (t Table) hasVisibleKey(ctx context.Context, bucket names.Bucket, prefix string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	source, err := t.OpenSource(bucket.Source)
	for query := (names.ListQuery{Prefix: prefix, Limit: 8}); err == nil; query.Limit = min(16*query.Limit, names.MaxPageSize) {
		var page names.Page[names.Object]
		if page, err = t.listWindow(ctx, bucket, source, query); len(page.Items) > 0 || !page.IsTruncated {
			return len(page.Items) > 0, err
		}
		query.After = page.NextAfter
	}
	return false, err
}

// SelectUnwritten returns those objects of the source's page whose names were unwritten at one moment during the call.
func (t Table) SelectUnwritten(ctx context.Context, bucket names.Bucket, query names.ListQuery, page names.Page[names.Object]) ([]names.Object, error) {
	written, err := t.FindWrittenKeys(ctx, bucket, query, listEntries(page))
	return slices.DeleteFunc(page.Items, func(object names.Object) bool { _, isWritten := written[object.Name]; return isWritten }), err
}
