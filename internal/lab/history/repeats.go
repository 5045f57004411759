package history

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
)

// getGroupName returns the idempotency key or signed path that limits an upload's group to one object, or "".
func (e Event) getGroupName() string { return e.IdempotencyKey + e.Path }

// uploadGroup sends the uploads that share an idempotency key or a signed URL.
type uploadGroup struct {
	client       *Client
	acknowledged []Event
}

// sendUploads sends all attempts at once, and returns those that got a new ID. It records an attempt whose content has
// already been acknowledged as a Repeat.
func (g *uploadGroup) sendUploads(attempts ...Event) (added []Event) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for _, attempt := range attempts {
		requests.Go(func() {
			attempt = g.client.sendUpload(attempt)
			mutex.Lock()
			defer mutex.Unlock()
			if index := slices.IndexFunc(g.acknowledged, func(first Event) bool { return first.Content.isEquivalent(attempt.Content) }); index >= 0 {
				attempt.Kind, attempt.FirstID = Repeat, g.acknowledged[index].ID
			} else if attempt.IsAcknowledged() {
				g.acknowledged, added = append(g.acknowledged, attempt), append(added, attempt)
			}
			g.client.Recorder.Record(attempt)
		})
	}
	requests.Wait()
	return added
}

// uploadWithKey sends content to a gateway and to the next one of its site. The edge cases send both at once, repeat
// the upload later, and reuse the key for other content.
func (r *loadRun) uploadWithKey(random *rand.Rand, url string, content Content) (uploads []Event) {
	site := r.Sites[slices.IndexFunc(r.Sites, func(urls []string) bool { return slices.Contains(urls, url) })]
	group, first := &uploadGroup{client: r.client}, Event{Kind: Upload, URL: url, Content: content, IdempotencyKey: fmt.Sprint(content.Seed)}
	second := first
	second.URL = site[(slices.Index(site, url)+1)%len(site)]
	if r.HasEdgeCases && random.IntN(2) == 0 {
		uploads = group.sendUploads(first, second)
	} else {
		uploads = append(group.sendUploads(first), group.sendUploads(second)...)
	}
	if r.HasEdgeCases {
		r.repeatLater(random, func() {
			if random.IntN(2) == 0 {
				second.Content.Seed = random.Uint64()
			}
			r.addLiveObjects(group.sendUploads(second))
		})
	}
	return uploads
}

func (c *checker) checkRepeat(repeat Event) {
	c.checkRefusal(repeat)
	if repeat.ID == "" && !c.isUploadErrorPermitted(repeat) {
		c.report(Protocol, repeat, "expected an acknowledgement or a retryable error")
	}
	if target := c.objects[repeat.ID]; target != nil && !target.deleteEnd.IsZero() && target.deleteEnd.Add(c.clockSkew).Before(repeat.Start) {
		c.report(ReadCorrectness, repeat, "acknowledged with an ID that was deleted before")
	}
	c.checkSingleObject(repeat)
}

func (c *checker) isUploadErrorPermitted(upload Event) bool {
	conflictStatus := http.StatusConflict
	if upload.IdempotencyKey != "" {
		conflictStatus = http.StatusUnprocessableEntity
	}
	mayHaveWon := func(other Event) bool {
		return other.Content != upload.Content && !other.Start.After(upload.End.Add(c.clockSkew))
	}
	return upload.Reply.isRetryable() || c.isRefusedAfterURLExpiry(upload) || upload.isRefusedAfterItsTTL() || c.isRefusedAfterGroupExpiry(upload) ||
		c.isRefusedAfterGroupDelete(upload) ||
		upload.Reply.Status == conflictStatus && slices.ContainsFunc(c.groups[upload.getGroupName()], mayHaveWon)
}

// isRefusedAfterGroupDelete reports whether an upload got 410 when the object of another attempt may have been deleted.
func (c *checker) isRefusedAfterGroupDelete(upload Event) bool {
	return upload.Reply.Status == http.StatusGone && slices.ContainsFunc(c.groups[upload.getGroupName()], func(attempt Event) bool {
		target := c.objects[attempt.ID]
		return target != nil && !target.deleteStart.IsZero() && !target.deleteStart.After(upload.End.Add(c.clockSkew))
	})
}

// checkSingleObject compares an upload with the earlier ones of its group.
func (c *checker) checkSingleObject(upload Event) {
	if upload.ID == "" {
		return
	}
	c.checkURLUnexpired(upload)
	for _, first := range c.groups[upload.getGroupName()] {
		if first.ID != "" && first.ID != upload.ID && !first.End.After(upload.End) && c.countRegisteredIDs(upload) > 1 && !c.mayBeForgotten(upload) {
			c.report(Protocol, upload, "idempotency key or signed URL gave a second ID after %s", first.ID)
			return
		}
	}
}

// mayBeForgotten reports whether two nodes had lost their data by the end of upload, which may then get a second ID.
func (c *checker) mayBeForgotten(upload Event) bool {
	failedURLs := map[string]bool{}
	for _, exit := range c.exits {
		isOtherGroup := exit.getGroupName() != "" && exit.getGroupName() != upload.getGroupName()
		if exit.Kind == DataLoss && !isOtherGroup && !exit.Start.After(upload.End.Add(c.clockSkew)) {
			failedURLs[exit.URL] = true
		}
	}
	return len(failedURLs) >= 2 || failedURLs[""] // a fault without a URL may have affected every node
}
