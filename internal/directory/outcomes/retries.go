package outcomes

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	// maxTenantRetryCount is the number of its retry records at which gateways refuse further ones of a tenant.
	maxTenantRetryCount = 20_000
	// fenceDelay is how long a writer must have been gone, since the leader saw a record, before its volumes are searched. The first
	// attempt arrives within MaxLag, and the writer fails it after MaxSilence. The rest allows for the clocks' rates.
	fenceDelay = uploadtoken.MaxLag + uploadtoken.MaxSilence + time.Second
	// maxBatchSpan bounds the times of the first attempts in one request, and so the needles that its search reads.
	maxBatchSpan  = time.Minute
	maxBatchCount = 1024
	// maxConcurrentWriters bounds the requests in progress.
	maxConcurrentWriters = 512
	searchTimeout        = 10 * time.Minute
)

// retryWriter is the process that a retry record names.
type retryWriter struct {
	site    cluster.Site
	process cluster.ProcessID
}

// retryProgress is what the leader knows of the retry records beyond the state.
type retryProgress struct {
	requests errgroup.Group

	mutex  sync.Mutex
	isBusy map[retryWriter]bool
	// goneSince has the records whose writers were gone at each request since that time.
	goneSince   map[metadata.CopyLink]time.Time
	fullTenants []cluster.TenantID
	// lastError is that of a request, until a pass returns it.
	lastError error
}

// ListFullTenants returns the tenants with maxTenantRetryCount records.
func (r *Recorder) ListFullTenants() []cluster.TenantID {
	r.retries.mutex.Lock()
	defer r.retries.mutex.Unlock()
	return r.retries.fullTenants
}

// resolveRetries starts a request for each writer that has none in progress, so that a slow search delays no other writer's records.
// Each site resolves its own copy of a record, and so needs nothing that a rollback or the loss of the other one could take.
func (r *Recorder) resolveRetries(ctx context.Context) error {
	var links []metadata.CopyLink
	if err := r.State.View(func(view state.View) (err error) {
		links, err = view.ListRetryLinks()
		return err
	}); err != nil {
		return err
	}
	slices.SortStableFunc(links, func(left, right metadata.CopyLink) int {
		return cmp.Compare(left.Retry.FirstUnixMilli, right.Retry.FirstUnixMilli)
	})
	var writers []retryWriter
	linksByWriter, countByTenant, isListed := map[retryWriter][]metadata.CopyLink{}, map[cluster.TenantID]int{}, map[metadata.CopyLink]bool{}
	for _, link := range links {
		id, _ := objectid.Parse(link.CopyID) // the state has no malformed ID
		writer := retryWriter{link.Retry.Site, link.Retry.Writer}
		if linksByWriter[writer] == nil {
			writers = append(writers, writer)
		}
		linksByWriter[writer], isListed[link] = append(linksByWriter[writer], link), true
		countByTenant[id.Tenant]++
	}
	maps.DeleteFunc(countByTenant, func(_ cluster.TenantID, count int) bool { return count < maxTenantRetryCount })
	progress := &r.retries
	progress.mutex.Lock()
	progress.fullTenants = slices.Sorted(maps.Keys(countByTenant))
	maps.DeleteFunc(progress.goneSince, func(link metadata.CopyLink, _ time.Time) bool { return !isListed[link] })
	writers = slices.DeleteFunc(writers, func(writer retryWriter) bool { return progress.isBusy[writer] })
	for _, writer := range writers {
		progress.isBusy[writer] = true
	}
	lastError := progress.lastError
	progress.lastError = nil
	progress.mutex.Unlock()
	for _, writer := range writers {
		progress.requests.Go(func() error {
			err := r.resolveWriterRetries(ctx, writer, linksByWriter[writer])
			progress.mutex.Lock()
			defer progress.mutex.Unlock()
			delete(progress.isBusy, writer)
			progress.lastError = cmp.Or(err, progress.lastError)
			return nil
		})
	}
	return lastError
}

// resolveWriterRetries takes links in the order of their first attempts.
func (r *Recorder) resolveWriterRetries(ctx context.Context, writer retryWriter, links []metadata.CopyLink) (err error) {
	for len(links) > 0 {
		count, isFenced := 1, r.retries.isFenced(links[0])
		for count < min(len(links), maxBatchCount) && r.retries.isFenced(links[count]) == isFenced &&
			links[count].Retry.FirstUnixMilli-links[0].Retry.FirstUnixMilli < maxBatchSpan.Milliseconds() {
			count++
		}
		if batchErr := r.resolveBatch(ctx, writer, links[:count], isFenced); batchErr != nil {
			err = fmt.Errorf("first attempts of process %s: %w", writer.process, batchErr)
		}
		links = links[count:]
	}
	return err
}

func (p *retryProgress) isFenced(link metadata.CopyLink) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	since, isGone := p.goneSince[link]
	return isGone && time.Since(since) >= fenceDelay
}

func (p *retryProgress) recordWriterStatus(links []metadata.CopyLink, isGone bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range links {
		if !isGone {
			delete(p.goneSince, link)
		} else if p.goneSince[link].IsZero() {
			p.goneSince[link] = time.Now()
		}
	}
}

func (r *Recorder) resolveBatch(ctx context.Context, writer retryWriter, links []metadata.CopyLink, isFenced bool) (err error) {
	request := protocol.FirstAttemptsRequest{Writer: writer.process, IsWriterFenced: isFenced}
	for _, link := range links {
		request.Queries = append(request.Queries, protocol.FirstAttemptQuery{Key: link.Retry.Key, FirstUnixMilli: link.Retry.FirstUnixMilli})
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	var found protocol.FirstAttempts
	if writer.site == r.Peer.Site {
		found, err = rpc.CallDirectory(ctx, r.Peer, protocol.FindFirstAttempts, request)
	} else {
		found, err = r.FindFirstAttempts(ctx, request)
	}
	if r.retries.recordWriterStatus(links, err == nil && found.IsWriterGone); err != nil || len(found.Results) != len(links) {
		return err
	}
	return r.commitFirstAttempts(ctx, links, found.Results)
}

// commitFirstAttempts records each first attempt and its retry as unacknowledged, and then deletes the retry records. A client
// may have either ID, so both objects stay, and keep each other's erasure pending.
func (r *Recorder) commitFirstAttempts(ctx context.Context, links []metadata.CopyLink, results []protocol.FirstAttempt) error {
	var report protocol.OutcomeReport
	for index, link := range links {
		report.Needles = append(report.Needles, listUnacknowledgedAttempts(link, results[index])...)
	}
	if err := r.settleNeedles(ctx, report); err != nil {
		return err
	}
	_, err := r.State.Propose(ctx, state.ForgetLinks{Links: links})
	return err
}

// listUnacknowledgedAttempts gives no needle an origin, with which it would follow the delete of its register's winner.
// It always lists the retry, because a search misses a first attempt that a client has accepted and already erased.
func listUnacknowledgedAttempts(link metadata.CopyLink, first protocol.FirstAttempt) (needles []metadata.UnacknowledgedNeedle) {
	for _, id := range first.UnsignedIDs {
		needles = append(needles, metadata.UnacknowledgedNeedle{ID: id})
	}
	return append(needles, metadata.UnacknowledgedNeedle{ID: link.CopyID})
}
