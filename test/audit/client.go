package main

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"time"
)

// requestTimeout exceeds the longest pause, so that answers which a paused gateway gives late are recorded.
const requestTimeout = 100 * time.Second

var recordedHeaders = []string{
	"Cache-Control", "Content-Length", "Content-Range", "Content-Security-Policy", "Content-Type", "ETag", "Location",
	"Retry-After", "X-Content-Type-Options",
}

// client sends single requests and records each of them.
type client struct {
	http     *http.Client
	token    string
	recorder *recorder
}

func newClient(token string, recorder *recorder) *client {
	transport := &http.Transport{
		DialContext:           (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		MaxIdleConnsPerHost:   16,
		IdleConnTimeout:       30 * time.Second,
		DisableCompression:    true,
		ExpectContinueTimeout: 5 * time.Second,
	}
	return &client{http: &http.Client{Transport: transport, Timeout: requestTimeout}, token: token, recorder: recorder}
}

func (c *client) uploadObject(gateway string, body content, isChunked bool, headers map[string]string) event {
	request, _ := http.NewRequest(http.MethodPost, gateway+"/v1/objects", nil)
	if isChunked || body.Size > 0 {
		request.Body = io.NopCloser(body.openRange(0, body.Size))
		request.ContentLength = body.Size
	}
	if isChunked {
		request.TransferEncoding, request.ContentLength = []string{"chunked"}, -1
	}
	if body.MediaType != "" {
		request.Header.Set("Content-Type", body.MediaType)
	}
	return c.sendRequest(request, event{Kind: kindUpload, Gateway: gateway, Content: &body, Request: headers})
}

// readObject sends the read that e describes, with extension after the ID.
func (c *client) readObject(e event, extension string) event {
	e.Kind = kindRead
	request, _ := http.NewRequest(e.Method, e.Gateway+"/v1/objects/"+e.ID+extension, nil)
	return c.sendRequest(request, e)
}

func (c *client) deleteObject(gateway, id string, isForged bool) event {
	if !isForged {
		c.recorder.addEvent(event{Kind: kindDeleteIntent, ID: id})
		if err := c.recorder.file.Sync(); err != nil {
			panic(err)
		}
	}
	request, _ := http.NewRequest(http.MethodDelete, gateway+"/v1/objects/"+id, nil)
	return c.sendRequest(request, event{Kind: kindDelete, Gateway: gateway, ID: id, IsForged: isForged})
}

func (c *client) sendRequest(request *http.Request, e event) event {
	if e.Kind != kindRead {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	for name, value := range e.Request {
		request.Header.Set(name, value)
	}
	e.Start = getTime()
	response, err := c.http.Do(request)
	if err == nil {
		err = readResponse(response, &e)
		response.Body.Close()
	}
	e.End = getTime()
	if err != nil {
		e.Error = err.Error()
	}
	c.recorder.addEvent(e)
	return e
}

func readResponse(response *http.Response, e *event) (err error) {
	e.Status, e.Response = response.StatusCode, map[string]string{}
	for _, name := range recordedHeaders {
		if value := response.Header.Get(name); value != "" {
			e.Response[name] = value
		}
	}
	if e.Status == http.StatusOK || e.Status == http.StatusPartialContent {
		time.Sleep(e.BodyDelay)
		e.BodyDigest, e.BodyLength, err = computeDigest(response.Body)
		return err
	}
	body, err := io.ReadAll(response.Body)
	var decoded responseJSON
	if json.Unmarshal(body, &decoded) == nil {
		e.JSON = &decoded
	}
	return err
}
