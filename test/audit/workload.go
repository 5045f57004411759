package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	readsPerUpload        = 8
	maxRequestsPerGateway = 64
	// minPausedSize is the size from which a response can keep referring to the gateway's cache while its client pauses.
	minPausedSize = 128 << 10
)

var mediaTypes = []string{
	"image/jpeg", "image/jpeg", "image/png", "video/mp4", "", "text/html", "IMAGE/Jpeg",
	`video/mp4; codecs="avc1.42E01E, mp4a.40.2"`, "application/x-" + strings.Repeat("long", 60),
}

// storedObject is an acknowledged upload.
type storedObject struct {
	id, etag string
	size     int64
}

// workload sends an open-loop mix of uploads, reads and deletes.
type workload struct {
	client           *client
	gateways         []string
	uploadsPerSecond int
	maxLiveCount     int // deletable objects above this count are deleted

	mutex     sync.Mutex
	permanent []storedObject // never deleted, so they pass through every fault
	live      []storedObject
	deleted   []storedObject // a delete was sent; in the order of the first attempt
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func forkRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

// sendRequests returns when ctx has ended and every request has an outcome.
func (w *workload) sendRequests(ctx context.Context, random *rand.Rand) {
	semaphores := map[string]chan struct{}{}
	for _, gateway := range w.gateways {
		semaphores[gateway] = make(chan struct{}, maxRequestsPerGateway)
	}
	// Deletes outnumber uploads, so that they catch up after an outage.
	operations := append(slices.Repeat([]func(*rand.Rand, string){w.sendRead}, readsPerUpload),
		w.sendUpload, w.sendDelete, w.sendDelete)
	ticker := time.NewTicker(time.Second / time.Duration(w.uploadsPerSecond*len(operations)))
	defer ticker.Stop()
	var requests sync.WaitGroup
	defer requests.Wait()
	for ; ctx.Err() == nil; <-ticker.C {
		gateway, operation, fork := pickElement(random, w.gateways), pickElement(random, operations), forkRandom(random)
		select {
		case semaphores[gateway] <- struct{}{}:
			requests.Go(func() {
				operation(fork, gateway)
				<-semaphores[gateway]
			})
		default:
		}
	}
}

func pickSize(random *rand.Rand) int64 {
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
		return 16<<20 + random.Int64N(3) - 1
	default:
		return 16<<20 + random.Int64N(20<<20)
	}
}

func (w *workload) sendUpload(random *rand.Rand, gateway string) {
	body := content{Seed: random.Uint64(), Size: pickSize(random), MediaType: pickElement(random, mediaTypes)}
	var headers map[string]string
	if random.IntN(8) == 0 {
		headers = map[string]string{"Expect": "100-continue"}
	}
	result := w.client.uploadObject(gateway, body, random.IntN(5) == 0, headers)
	if result.Status != http.StatusCreated || result.Error != "" || result.JSON == nil {
		return
	}
	object := storedObject{result.JSON.ID, result.JSON.ETag, body.Size}
	w.mutex.Lock()
	if random.IntN(100) == 0 {
		w.permanent = append(w.permanent, object)
	} else {
		w.live = append(w.live, object)
	}
	w.mutex.Unlock()
	if random.IntN(2) == 0 {
		w.readVariant(random, pickElement(random, w.gateways), object)
	}
	if body.Size >= minPausedSize && random.IntN(2) == 0 { // the body waits in the sockets while the cache wraps
		delay := pickDuration(random, 0, pickElement(random, []float64{10, 80, 80}))
		w.client.readObject(event{Gateway: gateway, Method: http.MethodGet, ID: object.id, BodyDelay: delay}, "")
	}
}

func (w *workload) sendDelete(random *rand.Rand, gateway string) {
	w.mutex.Lock()
	if len(w.live) <= w.maxLiveCount && (len(w.live) == 0 || random.IntN(8) != 0) {
		w.mutex.Unlock()
		return
	}
	index := random.IntN(len(w.live))
	object := w.live[index]
	w.live = slices.Delete(w.live, index, index+1)
	w.deleted = append(w.deleted, object)
	w.mutex.Unlock()

	if random.IntN(4) == 0 { // fills the gateway's cache
		w.readWhole(gateway, object.id)
		w.readWhole(gateway, object.id)
	}
	if random.IntN(20) == 0 {
		w.client.deleteObject(gateway, forgeID(random, object.id), true)
	}
	if w.client.deleteObject(gateway, object.id, false).Status != http.StatusNoContent {
		w.mutex.Lock()
		w.live = append(w.live, object) // to be deleted again
		w.mutex.Unlock()
		return
	}
	w.readVariant(random, gateway, object)
	if random.IntN(10) == 0 {
		w.client.deleteObject(pickElement(random, w.gateways), object.id, false)
	}
}

// forgeID changes one character of id.
func forgeID(random *rand.Rand, id string) string {
	forged := []byte(id)
	for string(forged) == id {
		forged[random.IntN(len(forged))] = pickElement(random, []byte("abcdef234567"))
	}
	return string(forged)
}

func (w *workload) sendRead(random *rand.Rand, gateway string) {
	w.mutex.Lock()
	candidates := pickElement(random, [][]storedObject{
		w.live, w.live, w.live, w.permanent, w.deleted,
		w.live[:min(len(w.live), 10)], // popular, and therefore cached
		w.deleted[max(len(w.deleted)-100*w.uploadsPerSecond, 0):],
	})
	if len(candidates) == 0 {
		w.mutex.Unlock()
		return
	}
	object := pickElement(random, candidates)
	w.mutex.Unlock()
	if random.IntN(50) == 0 {
		forged := event{Gateway: gateway, Method: http.MethodGet, ID: forgeID(random, object.id), IsForged: true}
		w.client.readObject(forged, "")
	}
	w.readVariant(random, gateway, object)
}

// probeDeleted reads objects whose delete is about a minute old, which a gateway that was paused or dead has missed.
func (w *workload) probeDeleted(random *rand.Rand, gateway string) {
	w.mutex.Lock()
	candidates := slices.Clone(w.deleted[max(len(w.deleted)-90*w.uploadsPerSecond, 0):])
	w.mutex.Unlock()
	var requests sync.WaitGroup
	for range min(len(candidates), 100) {
		object, fork := pickElement(random, candidates[:len(candidates)/2+1]), forkRandom(random)
		requests.Go(func() { w.readVariant(fork, gateway, object) })
	}
	requests.Wait()
}

func (w *workload) readWhole(gateway, id string) event {
	return w.client.readObject(event{Gateway: gateway, Method: http.MethodGet, ID: id}, "")
}

func (w *workload) readVariant(random *rand.Rand, gateway string, object storedObject) {
	e := event{Gateway: gateway, Method: http.MethodGet, ID: object.id, Request: map[string]string{}}
	if random.IntN(10) == 0 {
		e.Method = http.MethodHead
	}
	if random.IntN(3) == 0 {
		first, length := random.Int64N(object.size+object.size/20+1), random.Int64N(1<<random.IntN(23))
		e.Request["Range"] = pickElement(random, []string{
			fmt.Sprintf("bytes=%d-%d", first, first+length), fmt.Sprintf("bytes=%d-", first), fmt.Sprintf("bytes=-%d", length),
		})
	}
	if random.IntN(6) == 0 {
		name := pickElement(random, []string{"If-None-Match", "If-None-Match", "If-Match", "If-Range"})
		e.Request[name] = pickElement(random, []string{object.etag, object.etag, `"other"`})
	}
	w.client.readObject(e, pickElement(random, []string{"", "", ".jpg"}))
}
