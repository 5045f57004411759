package history

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"
)

const (
	objectsPath     = "/v1/objects"
	maxMessageBytes = 64 << 10
	// requestTimeout is extended by a second for every minTransferRate bytes of the object.
	requestTimeout  = 15 * time.Second
	minTransferRate = 2 << 20
)

// Client sends single requests and records them.
type Client struct {
	Recorder  *Recorder
	token     string
	Transport *http.Transport
	// Timeout limits a request for a small object.
	Timeout time.Duration
	// ReadsNeedToken is set for gateways with require_signed_urls.
	ReadsNeedToken bool
	// IsBalanced is set if the URLs are those of load balancers.
	IsBalanced bool
}

// NewClient returns a client that uploads and deletes with token.
func NewClient(recorder *Recorder, token string) *Client {
	transport := &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 30 * time.Second, ExpectContinueTimeout: 5 * time.Second, DisableCompression: true}
	return &Client{Recorder: recorder, token: token, Transport: transport, Timeout: requestTimeout}
}

// Close closes the idle connections.
func (c *Client) Close() { c.Transport.CloseIdleConnections() }

// IsAcknowledged reports whether an upload or a delete succeeded.
func (e Event) IsAcknowledged() bool {
	return e.Kind == Upload && e.ID != "" || e.Kind == Delete && e.Reply.Status == http.StatusNoContent
}

// UploadObject sends content to the gateway at url, with chunked encoding for one seed in three.
func (c *Client) UploadObject(url string, content Content) Event {
	event := c.sendUpload(Event{Kind: Upload, URL: url, Content: content})
	c.Recorder.Record(event)
	return event
}

func (c *Client) sendUpload(event Event) Event {
	content := event.Content
	c.sendRequest(&event, http.MethodPost, content.Size, func(request *http.Request) {
		if mediaType := content.GetType(); mediaType != "" {
			request.Header.Set("Content-Type", mediaType)
		}
		if event.IdempotencyKey != "" {
			request.Header.Set("Idempotency-Key", event.IdempotencyKey)
		}
		if event.Attempt != "" {
			request.Header.Set("Haystore-Attempt", event.Attempt)
		}
		if content.ExpectsContinue {
			request.Header.Set("Expect", "100-continue")
		}
		if content.TTLSeconds != 0 && event.Path == "" {
			request.URL.RawQuery = fmt.Sprint("ttl=", content.TTLSeconds)
		}
		if content.Size > 0 {
			request.Body = io.NopCloser(content.NewReader(0, content.Size))
		}
		if content.Seed%3 != 0 {
			request.ContentLength = content.Size
		}
	})
	var body struct {
		ID      string
		Expires int64
	}
	if event.Reply.Status == http.StatusCreated && json.Unmarshal([]byte(event.Reply.Message), &body) == nil {
		event.ID, event.ExpiresUnix, event.Reply.Checksum = body.ID, body.Expires, content.computeChecksum()
		event.Reply.BodyBytes, event.Reply.Digest = content.Size, content.computeDigest(0, content.Size)
	}
	return event
}

// GetObject reads the whole of an acknowledged upload.
func (c *Client) GetObject(url string, upload Event) Event {
	return c.ReadObject(Event{Kind: Get, URL: url}, upload)
}

// ReadObject reads an acknowledged upload as the Kind, URL, Range and IsConditional of event say.
func (c *Client) ReadObject(event, upload Event) Event {
	event = c.sendRead(event, upload)
	c.Recorder.Record(event)
	return event
}

func (c *Client) sendRead(event, upload Event) Event {
	event.ID = upload.ID
	c.sendRequest(&event, strings.ToUpper(string(event.Kind)), upload.Content.Size, func(request *http.Request) {
		for name, value := range event.getRequestHeaders(upload.Reply.ETag) {
			request.Header.Set(name, value)
		}
	})
	return event
}

// getRequestHeaders returns the headers of a read of the object with etag.
func (e Event) getRequestHeaders(etag string) map[string]string {
	headers := map[string]string{}
	maps.Copy(headers, e.Headers)
	if e.Range.Length > 0 {
		headers["Range"] = fmt.Sprintf("bytes=%d-%d", e.Range.Offset, e.Range.Offset+e.Range.Length-1)
	}
	if e.IsConditional {
		headers["If-None-Match"] = etag
	}
	return headers
}

func (c *Client) sendForgedRequest(event Event) {
	method := http.MethodGet
	if event.Kind == ForgedDelete {
		method = http.MethodDelete
	}
	c.sendRequest(&event, method, 0, func(*http.Request) {})
	c.Recorder.Record(event)
}

// DeleteObject records the request durably before it sends it, because even an unanswered delete may take effect.
func (c *Client) DeleteObject(url string, upload Event) Event {
	now := time.Now()
	event := Event{Kind: Delete, URL: url, ID: upload.ID, Start: now, End: now}
	c.Recorder.Record(event)
	if c.Recorder.syncFile() == nil {
		c.sendRequest(&event, http.MethodDelete, 0, func(*http.Request) {})
		c.Recorder.Record(event)
	}
	return event
}

// sendRequest fills in the times and the reply of event.
func (c *Client) sendRequest(event *Event, method string, objectBytes int64, prepare func(*http.Request)) {
	ctx, cancel := context.WithTimeout(context.Background(), c.Timeout+event.BodyDelay+time.Duration(objectBytes/minTransferRate)*time.Second)
	defer cancel()
	event.Start, event.IsBalanced = time.Now(), c.IsBalanced
	path := cmp.Or(event.Path, strings.TrimSuffix(objectsPath+"/"+event.ID+event.Extension, "/"))
	request, err := http.NewRequestWithContext(ctx, method, event.URL+path, nil)
	if err == nil {
		if token := *cmp.Or(event.token, &c.token); token != "" && (method == http.MethodPost || method == http.MethodDelete || c.ReadsNeedToken) {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		prepare(request)
		event.Reply, err = c.receiveReply(request, event)
	}
	event.End = time.Now()
	if err != nil {
		event.Reply.TransportError, event.Reply.IsTimeout = err.Error(), ctx.Err() != nil
	}
}

func (c *Client) receiveReply(request *http.Request, event *Event) (Reply, error) {
	response, err := c.Transport.RoundTrip(request)
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	reply := Reply{
		Status:         response.StatusCode,
		ETag:           response.Header.Get("ETag"),
		ContentType:    response.Header.Get("Content-Type"),
		ContentRange:   response.Header.Get("Content-Range"),
		ContentLength:  response.ContentLength,
		CacheControl:   response.Header.Get("Cache-Control"),
		RetryAfter:     response.Header.Get("Retry-After"),
		Location:       response.Header.Get("Location"),
		TypeOptions:    response.Header.Get("X-Content-Type-Options"),
		UploadToken:    response.Header.Get("Haystore-Upload-Token"),
		SecurityPolicy: response.Header.Get("Content-Security-Policy"),
	}
	if reply.Status == http.StatusOK && event.Kind != Sign || reply.Status == http.StatusPartialContent {
		if event.BodyDelay > 0 {
			event.BodyDelay = sleepUntilDone(event.resumeBody, event.BodyDelay)
		}
		reply.Digest, reply.BodyBytes, err = computeDigest(response.Body)
		return reply, err
	}
	message, err := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
	reply.Message = strings.TrimSpace(string(message))
	return reply, err
}
