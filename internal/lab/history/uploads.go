package history

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
)

// repeatLimit is the time from an acknowledgement within which no two holders of its key can have restarted.
const repeatLimit = 2 * time.Second

// uploadObject uploads content in the way that its seed selects, and returns the event of its acknowledgement, if any.
func (r *loadRun) uploadObject(url, otherSiteURL string, content Content) Event {
	switch percentile := content.Seed >> 32 % 100; {
	case percentile < r.RepeatedPercent:
		site := r.Sites[slices.IndexFunc(r.Sites, func(urls []string) bool { return slices.Contains(urls, url) })]
		return r.client.uploadTwice(url, site[(slices.Index(site, url)+1)%len(site)], content)
	case percentile < r.RepeatedPercent+r.ResumablePercent && content.Size > 1 && content.TTLSeconds == 0:
		return r.client.uploadResumably(otherSiteURL, url, content)
	}
	return r.client.UploadObject(url, content)
}

func (c *Client) uploadTwice(firstURL, secondURL string, content Content) Event {
	key := fmt.Sprint(content.Seed)
	first := c.sendUpload(Event{Kind: Upload, URL: firstURL, Content: content}, key)
	if first.IsAcknowledged() {
		c.sendUpload(Event{Kind: Repeat, URL: secondURL, Content: content, FirstID: first.ID}, key)
	} else if content.TTLSeconds == 0 {
		return c.sendUpload(Event{Kind: Upload, URL: secondURL, Content: content}, key)
	}
	return first
}

func (c *checker) checkRepeat(repeat Event) {
	c.checkRefusal(repeat)
	first := c.objects[repeat.FirstID]
	switch {
	case repeat.ID == "" && !repeat.Reply.isRetryable():
		c.report(Protocol, repeat, "expected an acknowledgement or a retryable error")
	case repeat.ID == "" || repeat.ID == repeat.FirstID || first == nil:
	case !repeat.Reply.IsUnrecorded && !first.upload.Reply.IsUnrecorded && repeat.End.Sub(first.upload.End) < repeatLimit:
		c.report(Protocol, repeat, "idempotency key gave a second ID after %s", repeat.FirstID)
	}
}

// uploadResumably sends half of content to each gateway. It records only an upload that yields an ID, which the reads
// then check like any other.
func (c *Client) uploadResumably(firstURL, secondURL string, content Content) Event {
	event, half := Event{Kind: Upload, URL: secondURL, Content: content}, content.Size/2
	path := c.sendTusRequest(http.MethodPost, firstURL+signedurl.UploadsPath, content, Range{}).Get("Location")
	if path == "" || c.sendTusRequest(http.MethodPatch, firstURL+path, content, Range{Length: half}) == nil {
		return event
	}
	event.Start = time.Now()
	event.ID = c.sendTusRequest(http.MethodPatch, secondURL+path, content, Range{Offset: half, Length: content.Size - half}).Get("Haystore-Object-Id")
	if id, err := objectid.Parse(event.ID); err == nil {
		event.End, event.Reply = time.Now(), Reply{
			Status: http.StatusNoContent, ETag: string(id.AppendETag(nil)), BodyBytes: content.Size, Digest: content.computeDigest(0, content.Size),
		}
		c.Recorder.Record(event)
	}
	return event
}

// sendTusRequest sends a range of content, and returns the header of a successful response or nil.
func (c *Client) sendTusRequest(method, url string, content Content, sent Range) http.Header {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout+time.Duration(content.Size/minTransferRate)*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil
	}
	request.Header = http.Header{
		"Authorization": {"Bearer " + c.token}, "Tus-Resumable": {"1.0.0"}, "Content-Type": {"application/offset+octet-stream"},
		"Upload-Length": {fmt.Sprint(content.Size)}, "Upload-Offset": {fmt.Sprint(sent.Offset)},
		"Upload-Metadata": {"filetype " + base64.StdEncoding.EncodeToString([]byte(content.GetType()))},
	}
	if sent.Length > 0 {
		request.Body, request.ContentLength = io.NopCloser(content.NewReader(sent.Offset, sent.Length)), sent.Length
	}
	response, err := c.Transport.RoundTrip(request)
	if err != nil || response.Body.Close() != nil || response.StatusCode/100 != 2 {
		return nil
	}
	return response.Header
}
