package history

import (
	"net/http"
)

// sendForbiddenRequest sends a request without a body that must be refused with expectedStatus.
func (c *Client) sendForbiddenRequest(method string, event Event, expectedStatus int) {
	event.Kind, event.ExpectedStatus = Forbidden, expectedStatus
	c.sendRequest(&event, method, 0, func(*http.Request) {})
	c.Recorder.Record(event)
}

func (c *Client) sendForbiddenUpload(event Event, expectedStatus int) {
	event.Kind, event.ExpectedStatus = Forbidden, expectedStatus
	c.Recorder.Record(c.sendUpload(event))
}

// planUnauthorizedRequest sends no token, or one that lacks the request's scope.
func (r *loadRun) planUnauthorizedRequest(url string, upload Event) (send func()) {
	objectPath := objectsPath + "/" + upload.ID
	requests := [][2]string{
		{http.MethodDelete, objectPath}, {http.MethodPost, objectsPath}, {http.MethodPost, "/v1/deletes"},
		{http.MethodPost, objectPath + "/signed-url"}, {http.MethodPost, "/v1/upload-urls?max_size=1"},
	}
	token, expectedStatus := "", http.StatusUnauthorized
	if r.random.IntN(2) == 0 {
		token, expectedStatus = r.ReadOnlyToken, http.StatusForbidden
	} else if r.client.ReadsNeedToken {
		requests = append(requests, [2]string{http.MethodGet, objectPath}, [2]string{http.MethodGet, objectPath + "/locations"})
	}
	request := pickElement(r.random, requests)
	return func() {
		r.client.sendForbiddenRequest(request[0], Event{URL: url, Path: request[1], token: &token}, expectedStatus)
	}
}

func (c *checker) checkForbiddenRequest(event Event) {
	c.checkRefusal(event)
	if reply := event.Reply; reply.Status != 0 && reply.Status != event.ExpectedStatus && !reply.isRefusal() && !c.isRefusedAfterURLExpiry(event) {
		c.report(Protocol, event, "expected status %d", event.ExpectedStatus)
	}
}
