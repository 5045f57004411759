package history

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// maxPendingPerGateway keeps a paused gateway from absorbing the load that is meant for the others.
	maxPendingPerGateway = 32
	recentObjectCount    = 64
	// minLiveCount leaves objects to read while uploads are refused.
	minLiveCount = 32
)

// Load is a random mix of uploads, reads and deletes, sent at a fixed rate whatever the replies are.
type Load struct {
	// Sites lists the gateway URLs of each site. There is at least one site, and none is empty.
	Sites [][]string
	// Seed decides the requests' order and content. Each machine needs its own.
	Seed uint64
	// RequestsPerSecond does not count the read from the next site that follows each acknowledgement.
	RequestsPerSecond int
	// MaxLiveBytes bounds the objects that are not deleted. Beyond it, deletes take the place of uploads.
	MaxLiveBytes int64
	// PickSize, if set, replaces the default distribution of sizes.
	PickSize func(*rand.Rand) int64
	// HasEdgeCases adds boundary sizes, unusual media types, every form of range and precondition, forged IDs, a read
	// after each delete, and clients that pause for up to 80 s before they read a body.
	HasEdgeCases bool
	// ExpiringPercent of the uploads get a TTL of up to a minute.
	ExpiringPercent uint64
	// KeepsExpiringObjects replaces each delete of an expiring object by a read.
	KeepsExpiringObjects bool
	// RepeatedPercent of the uploads have an idempotency key, and are repeated at the next gateway of the site.
	// ResumablePercent begin by tus in the other site, and are completed in this one.
	RepeatedPercent, ResumablePercent uint64
	// TokenPercent of the uploads have an upload token. Some are retried or replayed at any gateway.
	TokenPercent uint64
	// SignedPercent of the uploads and of the reads use a signed URL, which is also altered, reused, and sent after its expiry.
	SignedPercent uint64
	// ReadOnlyToken, if set, has only the scope read. Requests that need another are then sent with it, and without a token.
	ReadOnlyToken string
}

// loadRun is the state of one RunLoad call.
type loadRun struct {
	Load
	client *Client
	random *rand.Rand
	// done is closed when the load ends.
	done     <-chan struct{}
	requests sync.WaitGroup

	mutex         sync.Mutex
	pendingCounts map[string]int
	tokens        map[string]uploadToken
	// deleted holds the uploads for which a delete was sent, and live the others.
	live, deleted []Event
	liveBytes     int64
}

// RunLoad sends requests until ctx ends, and then waits for their replies. It also reads and deletes the objects
// in the client's earlier events.
func (c *Client) RunLoad(ctx context.Context, load Load) {
	if load.PickSize == nil {
		load.PickSize = pickSize
		if load.HasEdgeCases {
			load.PickSize = pickEdgeCaseSize
		}
	}
	run := &loadRun{Load: load, client: c, done: ctx.Done(), random: newRandom(load.Seed), pendingCounts: map[string]int{}, tokens: map[string]uploadToken{}}
	run.adoptObjects(c.Recorder.getSnapshot())
	defer run.requests.Wait()
	ticker := time.NewTicker(time.Second / time.Duration(load.RequestsPerSecond))
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			run.startRequest()
		}
	}
}

func (r *loadRun) adoptObjects(events []Event) {
	var live []Event
	live, r.deleted = SplitUploads(events)
	r.addLiveObjects(live)
}

func (r *loadRun) addLiveObjects(uploads []Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, upload := range uploads {
		r.live, r.liveBytes = append(r.live, upload), r.liveBytes+upload.Content.Size
	}
}

func (r *loadRun) startRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	site := r.random.IntN(len(r.Sites))
	url := pickElement(r.random, r.Sites[site])
	if r.pendingCounts[url] >= maxPendingPerGateway {
		return
	}
	send := r.planRequest(url, pickElement(r.random, r.Sites[(site+1)%len(r.Sites)]))
	r.pendingCounts[url]++
	r.requests.Go(func() {
		send()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.pendingCounts[url]--
	})
}

// planRequest expects the mutex to be held, and returns a function that expects it not to be.
func (r *loadRun) planRequest(url, otherSiteURL string) (send func()) {
	percentile := r.random.IntN(100)
	switch {
	case len(r.live) == 0 || percentile < 25 && r.liveBytes < r.MaxLiveBytes:
		content := Content{Seed: r.random.Uint64(), Size: r.PickSize(r.random)}
		if content.Seed%100 < r.ExpiringPercent {
			content.TTLSeconds = 1 + int64(content.Seed/100%60)
		}
		if r.HasEdgeCases {
			content.MediaType, content.ExpectsContinue = pickElement(r.random, edgeCaseTypes), r.drawEdgeCase(8)
		}
		bodyDelay := r.pickBodyDelay(content)
		return func() { r.uploadAndRead(url, otherSiteURL, content, bodyDelay) }
	case percentile < 33 && (len(r.live) > minLiveCount || r.liveBytes >= r.MaxLiveBytes):
		index := r.pickLiveIndex()
		upload := r.live[index]
		if r.KeepsExpiringObjects && upload.ExpiresUnix != 0 {
			return r.planRead(url, upload)
		}
		r.live[index], r.live = r.live[len(r.live)-1], r.live[:len(r.live)-1]
		r.liveBytes -= upload.Content.Size
		r.deleted = append(r.deleted, upload)
		if r.HasEdgeCases {
			return r.planCachedDelete(url, upload)
		}
		return func() { r.client.DeleteObject(url, upload) }
	case percentile < 35 && len(r.deleted) > 0:
		upload := pickElement(r.random, r.deleted)
		return func() { r.client.DeleteObject(url, upload) }
	case percentile < 50 && len(r.deleted) > 0:
		return r.planRead(url, pickElement(r.random, r.deleted))
	default:
		return r.planRead(url, r.live[r.pickLiveIndex()])
	}
}

// uploadObject uploads content in the way that its seed selects.
func (r *loadRun) uploadObject(url, otherSiteURL string, content Content) []Event {
	switch percentile := content.Seed >> 32 % 100; {
	case percentile < r.RepeatedPercent:
		return r.uploadWithKey(newRandom(content.Seed), url, content)
	case percentile < r.RepeatedPercent+r.ResumablePercent && content.isResumable():
		return []Event{r.client.uploadResumably(otherSiteURL, url, uploadsPath, content)}
	case percentile-r.RepeatedPercent-r.ResumablePercent < r.TokenPercent && content.TTLSeconds == 0:
		return r.uploadWithToken(newRandom(content.Seed), url, content)
	case percentile+r.SignedPercent >= 100:
		return r.uploadWithSignedURL(newRandom(content.Seed), url, content)
	}
	return []Event{r.client.UploadObject(url, content)}
}

func (r *loadRun) uploadAndRead(url, otherSiteURL string, content Content, bodyDelay time.Duration) {
	uploads := r.uploadObject(url, otherSiteURL, content)
	if len(uploads) == 0 || !uploads[0].IsAcknowledged() {
		return
	}
	upload := uploads[0]
	r.addLiveObjects(uploads)
	r.mutex.Lock()
	isResponsive := r.pendingCounts[otherSiteURL] < maxPendingPerGateway
	r.mutex.Unlock()
	if bodyDelay > 0 {
		r.requests.Go(func() {
			r.client.ReadObject(Event{Kind: Get, URL: url, BodyDelay: bodyDelay, resumeBody: r.done}, upload)
		})
	}
	if isResponsive {
		r.client.GetObject(otherSiteURL, upload)
	}
}

func (r *loadRun) planRead(url string, upload Event) (send func()) {
	read := Event{Kind: Get, URL: url}
	switch percentile, size := r.random.IntN(100), upload.Content.Size; {
	case r.drawEdgeCase(30):
		return r.planForgedRequest(url, upload)
	case r.ReadOnlyToken != "" && r.random.IntN(20) == 0:
		return r.planUnauthorizedRequest(url, upload)
	case r.HasEdgeCases:
		read = pickEdgeCaseRead(r.random, url, upload)
	case percentile < 5:
		read.Kind = Head
	case percentile < 10:
		read.IsConditional = true
	case percentile < 35 && size > 0:
		read.Range.Offset = r.random.Int64N(size)
		read.Range.Length = 1 + r.random.Int64N(size-read.Range.Offset)
	}
	if r.SignedPercent > 0 && r.random.Uint64N(100) < r.SignedPercent {
		random := newRandom(r.random.Uint64())
		return func() { r.readWithSignedURL(random, read, upload) }
	}
	return func() { r.client.ReadObject(read, upload) }
}

// pickLiveIndex takes one of the latest objects half of the time.
func (r *loadRun) pickLiveIndex() int {
	if r.random.IntN(2) == 0 {
		return len(r.live) - 1 - r.random.IntN(min(len(r.live), recentObjectCount))
	}
	return r.random.IntN(len(r.live))
}

// pickSize covers each code path of the store, with far less data than real traffic has.
func pickSize(random *rand.Rand) int64 {
	switch permille := random.IntN(1000); {
	case permille < 10:
		return 0
	case permille < 11:
		return 16<<20 + random.Int64N(2<<20) // several parts
	case permille < 21:
		return 1<<20 + random.Int64N(2<<20)
	default:
		return int64(math.Exp2(6 + 12*random.Float64()))
	}
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
