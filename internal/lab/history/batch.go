package history

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// DeleteBatch deletes uploads in one request, which it records as one delete of each. It records any failure as a
// transport error, because an entry of the answer has no headers.
func (c *Client) DeleteBatch(url string, uploads []Event) {
	event, ids := Event{Kind: Delete, URL: url, Start: time.Now(), End: time.Now()}, []string{}
	for _, upload := range uploads {
		event.ID, ids = upload.ID, append(ids, upload.ID)
		c.Recorder.Record(event)
	}
	if c.Recorder.syncFile() != nil {
		return
	}
	statuses, err := c.sendBatch(url, ids)
	event.End = time.Now()
	for _, event.ID = range ids {
		if event.Reply = (Reply{Status: statuses[event.ID]}); err != nil || event.Reply.isRefusal() {
			event.Reply = Reply{TransportError: fmt.Sprintf("batch entry has status %d, error %v", statuses[event.ID], err)}
		}
		c.Recorder.Record(event)
	}
}

func (c *Client) sendBatch(url string, ids []string) (statuses map[string]int, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	body, _ := json.Marshal(map[string][]string{"ids": ids}) // strings always encode
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/deletes", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("batch got %s", response.Status)
	}
	var answer struct {
		Results []struct {
			ID     string
			Status int
		}
	}
	err, statuses = json.NewDecoder(response.Body).Decode(&answer), map[string]int{}
	for _, result := range answer.Results {
		statuses[result.ID] = result.Status
	}
	return statuses, err
}
