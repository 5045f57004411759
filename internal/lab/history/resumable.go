package history

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/mipic/haystore/internal/format/objectid"
)

const uploadsPath = "/v1/uploads"

func (c Content) isResumable() bool { return c.Size > 1 && c.TTLSeconds == 0 }

// uploadResumably sends half of content to each gateway. It records only an upload that yields an ID, which the reads
// then check like any other.
func (c *Client) uploadResumably(firstURL, secondURL, creationPath string, content Content) Event {
	event, half := Event{Kind: Upload, URL: secondURL, Content: content}, content.Size/2
	path := c.sendTusRequest(http.MethodPost, firstURL+creationPath, content, Range{}).Get("Location")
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
		"Tus-Resumable": {"1.0.0"}, "Content-Type": {"application/offset+octet-stream"},
		"Upload-Length": {fmt.Sprint(content.Size)}, "Upload-Offset": {fmt.Sprint(sent.Offset)},
		"Upload-Metadata": {"filetype " + base64.StdEncoding.EncodeToString([]byte(content.GetType()))},
	}
	if request.URL.RequestURI() == uploadsPath { // a signed path and an upload's location need no token
		request.Header.Set("Authorization", "Bearer "+c.token)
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
