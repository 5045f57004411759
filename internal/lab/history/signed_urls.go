package history

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// maxURLLifetimeSeconds is short, so that many requests come near or after a signed URL's expiry.
const maxURLLifetimeSeconds = 60

// signedURL is a gateway's answer to a Sign request.
type signedURL struct {
	Path        string `json:"url"`
	ExpiresUnix int64  `json:"expires"`
}

// requestSignedURL returns the zero value if the request fails. path ends where a parameter can follow.
func (c *Client) requestSignedURL(random *rand.Rand, gatewayURL, path string) (signed signedURL) {
	ttlSeconds := 1 + random.Int64N(maxURLLifetimeSeconds)
	event := Event{Kind: Sign, URL: gatewayURL, Path: fmt.Sprint(path, "ttl=", ttlSeconds), URLLifetimeSeconds: ttlSeconds}
	c.sendRequest(&event, http.MethodPost, 0, func(*http.Request) {})
	if event.Reply.Status == http.StatusOK && json.Unmarshal([]byte(event.Reply.Message), &signed) == nil {
		event.URLExpiresUnix = signed.ExpiresUnix
	}
	c.Recorder.Record(event)
	return signed
}

func (s signedURL) applyTo(event Event) Event {
	event.Path, event.URLExpiresUnix, event.token = s.Path, s.ExpiresUnix, new(string)
	return event
}

// extendExpiry alters the URL without signing it again.
func (s signedURL) extendExpiry() signedURL {
	return signedURL{strings.Replace(s.Path, fmt.Sprint("expires=", s.ExpiresUnix), fmt.Sprint("expires=", s.ExpiresUnix+1), 1), s.ExpiresUnix + 1}
}

// repeatLater calls send after each of two random delays, unless the load ends first.
func (r *loadRun) repeatLater(random *rand.Rand, send func()) {
	r.requests.Go(func() {
		for range 2 {
			if delay := time.Duration(random.Int64N(int64(maxURLLifetimeSeconds / 2 * time.Second))); sleepUntilDone(r.done, delay) >= delay {
				send()
			}
		}
	})
}

func (r *loadRun) pickGatewayURL(random *rand.Rand) string {
	return pickElement(random, pickElement(random, r.Sites))
}

// readWithSignedURL has any gateway sign the read, and sends it at once, altered, and later.
func (r *loadRun) readWithSignedURL(random *rand.Rand, read, upload Event) {
	signed := r.client.requestSignedURL(random, r.pickGatewayURL(random), objectsPath+"/"+upload.ID+"/signed-url?")
	if signed.Path == "" {
		return
	}
	r.client.ReadObject(signed.applyTo(read), upload)
	if upload.ExpiresUnix == 0 { // an expired object gets 404 whatever the signature
		r.client.sendForbiddenRequest(http.MethodGet, signed.extendExpiry().applyTo(Event{URL: read.URL}), http.StatusForbidden)
	}
	r.repeatLater(random, func() { r.client.ReadObject(signed.applyTo(read), upload) })
}

// uploadWithSignedURL first breaks one of the URL's terms. It then sends content, perhaps together with other content,
// and later sends both again.
func (r *loadRun) uploadWithSignedURL(random *rand.Rand, gatewayURL string, content Content) []Event {
	if content.GetType() == "" {
		content.MediaType = ""
	}
	content.MediaType = content.GetType()
	query := url.Values{"max_size": {fmt.Sprint(content.Size)}, "content_type": {content.MediaType}}
	if content.TTLSeconds != 0 {
		query.Set("object_ttl", fmt.Sprint(content.TTLSeconds))
	}
	signed := r.client.requestSignedURL(random, r.pickGatewayURL(random), "/v1/upload-urls?"+query.Encode()+"&")
	if signed.Path == "" {
		return nil
	}
	upload := signed.applyTo(Event{Kind: Upload, URL: gatewayURL, Content: content})
	switch forbidden := upload; random.IntN(3) {
	case 0:
		forbidden.Content.Seed, forbidden.Content.Size = random.Uint64(), content.Size+1
		r.client.sendForbiddenUpload(forbidden, http.StatusRequestEntityTooLarge)
	case 1:
		forbidden.Content.MediaType = "application/x-other"
		r.client.sendForbiddenUpload(forbidden, http.StatusForbidden)
	default:
		r.client.sendForbiddenUpload(signed.extendExpiry().applyTo(forbidden), http.StatusForbidden)
	}
	if random.Uint64N(100) < r.ResumablePercent && content.isResumable() {
		return []Event{r.client.uploadResumably(r.pickGatewayURL(random), gatewayURL, signed.Path, content)}
	}
	// newAttempt keeps the same size, so that only the register can refuse it.
	newAttempt := func() Event {
		attempt := upload
		if attempt.URL = r.pickGatewayURL(random); random.IntN(3) > 0 {
			attempt.Content.Seed = random.Uint64()
		}
		return attempt
	}
	group, attempts := &uploadGroup{client: r.client}, []Event{upload}
	if random.IntN(4) == 0 {
		attempts = append(attempts, newAttempt())
	}
	defer r.repeatLater(random, func() { r.addLiveObjects(group.sendUploads(newAttempt())) })
	return group.sendUploads(attempts...)
}

func (c *checker) checkSigning(event Event) {
	c.checkRefusal(event)
	signedAt := time.Unix(event.URLExpiresUnix-event.URLLifetimeSeconds, 0)
	if !event.Reply.isRetryable() && (signedAt.Before(event.Start.Add(-c.clockSkew-time.Second)) || signedAt.After(event.End.Add(c.clockSkew))) {
		c.report(Protocol, event, "expected a URL that expires after %d s, or a retryable error", event.URLLifetimeSeconds)
	}
}

func (e Event) isURLExpiredAt(at time.Time) bool {
	return e.URLExpiresUnix != 0 && at.Unix() >= e.URLExpiresUnix
}

func (c *checker) isRefusedAfterURLExpiry(event Event) bool {
	return event.Reply.Status == http.StatusForbidden && event.isURLExpiredAt(event.End.Add(c.clockSkew))
}

// checkURLUnexpired applies to a request that succeeded. It includes the time for which a cache may serve the reply.
func (c *checker) checkURLUnexpired(event Event) {
	if event.isURLExpiredAt(event.Start.Add(parseCacheLifetime(event.Reply.CacheControl) - c.clockSkew)) {
		c.report(Protocol, event, "signed URL works after its expiry at %d", event.URLExpiresUnix)
	}
}
