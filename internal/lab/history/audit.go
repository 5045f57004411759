package history

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	auditConcurrency = 16
	auditRetryDelay  = 200 * time.Millisecond
)

// RunAudit reads every acknowledged upload in events through a gateway of each site. It repeats a read until the
// object is served, or is not found if its delete was acknowledged. Once retryCtx has ended it makes one attempt
// per read. Check evaluates the answers.
func (c *Client) RunAudit(retryCtx context.Context, events []Event, sites [][]string) {
	objects, _ := indexObjects(events)
	var reads errgroup.Group
	reads.SetLimit(auditConcurrency)
	for _, target := range objects {
		for _, urls := range sites {
			reads.Go(func() error {
				c.auditObject(retryCtx, target, urls)
				return nil
			})
		}
	}
	_ = reads.Wait() // no goroutine returns an error
}

func (c *Client) auditObject(retryCtx context.Context, target *object, urls []string) {
	for {
		read := c.sendRead(Event{Kind: Get, URL: urls[rand.IntN(len(urls))]}, target.upload)
		isDeletePending := !target.deleteEnd.IsZero() && read.Reply.Status != http.StatusNotFound
		read.IsAudit = retryCtx.Err() != nil || !read.Reply.hasFailed() && !isDeletePending
		c.Recorder.Record(read)
		if read.IsAudit {
			return
		}
		time.Sleep(auditRetryDelay)
	}
}

// WaitForDeleteLimit returns when every acknowledged delete in events is older than DeleteVisibilityLimit, or ctx ends.
// An audit after it may find no deleted object, even at its first attempt.
func WaitForDeleteLimit(ctx context.Context, events []Event) {
	_, lastDeletedAt := ListDeleted(events)
	sleepUntilDone(ctx.Done(), time.Until(lastDeletedAt.Add(DeleteVisibilityLimit)))
}

// sleepUntilDone returns the time slept, which is less than duration if done is closed first.
func sleepUntilDone(done <-chan struct{}, duration time.Duration) time.Duration {
	start := time.Now()
	select {
	case <-done:
	case <-time.After(duration):
	}
	return time.Since(start)
}
