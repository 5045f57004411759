package history

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// minDelayedSize is the size from which a response can keep referring to a cache while its client pauses.
const minDelayedSize = 128 << 10

var edgeCaseTypes = []string{
	"", "", "", "image/png", NoMediaType, "text/html", "IMAGE/Jpeg",
	`video/mp4; codecs="avc1.42E01E, mp4a.40.2"`, "application/x-" + strings.Repeat("long", 60),
}

// pickEdgeCaseSize favours the sizes at which the store's code paths change.
func pickEdgeCaseSize(random *rand.Rand) int64 {
	switch permille := random.IntN(1000); {
	case permille < 30:
		return 0
	case permille < 250:
		return random.Int64N(2000)
	case permille < 350:
		return pickElement(random, []int64{460, 512, 4096, 64 << 10, 128 << 10, 256 << 10}) + random.Int64N(3) - 1
	case permille < 970:
		return random.Int64N(250_000)
	case permille < 980:
		return 1<<20 + random.Int64N(3) - 1
	case permille < 997:
		return random.Int64N(5_000_000)
	case permille < 998:
		return partSize + random.Int64N(3) - 1
	default:
		return partSize + random.Int64N(20<<20)
	}
}

// drawEdgeCase is true once in period calls if the load has edge cases. Otherwise it draws no random number.
func (r *loadRun) drawEdgeCase(period int) bool { return r.HasEdgeCases && r.random.IntN(period) == 0 }

// pickEdgeCaseRead combines a method, any form of range, a precondition and a file extension.
func pickEdgeCaseRead(random *rand.Rand, url string, upload Event) Event {
	read := Event{Kind: Get, URL: url, Headers: map[string]string{}, Extension: pickElement(random, []string{"", "", ".jpg"})}
	if random.IntN(10) == 0 {
		read.Kind = Head
	}
	if size := upload.Content.Size; random.IntN(3) == 0 {
		first, length := random.Int64N(size+size/20+1), random.Int64N(1<<random.IntN(23))
		read.Headers["Range"] = pickElement(random, []string{
			fmt.Sprintf("bytes=%d-%d", first, first+length), fmt.Sprintf("bytes=%d-", first), fmt.Sprintf("bytes=-%d", length),
		})
	}
	if random.IntN(6) == 0 {
		name := pickElement(random, []string{"If-None-Match", "If-None-Match", "If-Match", "If-Range"})
		read.Headers[name] = pickElement(random, []string{upload.Reply.ETag, upload.Reply.ETag, `"other"`})
	}
	return read
}

// planForgedRequest changes one character of the ID of upload.
func (r *loadRun) planForgedRequest(url string, upload Event) (send func()) {
	forgedID := []byte(upload.ID)
	for string(forgedID) == upload.ID {
		forgedID[r.random.IntN(len(forgedID))] = pickElement(r.random, []byte("abcdef234567"))
	}
	event := Event{Kind: pickElement(r.random, []Kind{ForgedGet, ForgedGet, ForgedDelete}), URL: url, ID: string(forgedID)}
	return func() { r.client.sendForgedRequest(event) }
}

// planCachedDelete fills the gateway's cache before one delete in four, and reads there after each.
func (r *loadRun) planCachedDelete(url string, upload Event) (send func()) {
	earlierReadCount, read := pickElement(r.random, []int{0, 0, 0, 2}), r.planRead(url, upload)
	return func() {
		for range earlierReadCount {
			r.client.GetObject(url, upload)
		}
		r.client.DeleteObject(url, upload)
		read()
	}
}

// pickBodyDelay returns zero if an upload of content is not to be read back by a client that pauses.
func (r *loadRun) pickBodyDelay(content Content) time.Duration {
	if content.Size < minDelayedSize || !r.drawEdgeCase(2) {
		return 0
	}
	return time.Duration(r.random.Int64N(pickElement(r.random, []int64{10, 80, 80}) * int64(time.Second)))
}

// ProbeDeleted reads at url the objects whose deletes are closest to DeleteVisibilityLimit, all at once. A gateway that
// was paused or stopped may have missed those deletes.
func (c *Client) ProbeDeleted(random *rand.Rand, url string) {
	const maxProbeCount = 100
	objects, _ := indexObjects(c.Recorder.getSnapshot())
	var deleted []*object
	for _, target := range objects {
		if !target.deleteEnd.IsZero() {
			deleted = append(deleted, target)
		}
	}
	limit := time.Now().Add(-DeleteVisibilityLimit)
	slices.SortFunc(deleted, func(left, right *object) int {
		return cmp.Compare(left.deleteEnd.Sub(limit).Abs(), right.deleteEnd.Sub(limit).Abs())
	})
	var reads sync.WaitGroup
	for _, target := range deleted[:min(len(deleted), maxProbeCount)] {
		read := pickEdgeCaseRead(random, url, target.upload)
		reads.Go(func() { c.ReadObject(read, target.upload) })
	}
	reads.Wait()
}
