package packetcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// retryTimeout outlasts the start of a cluster.
const retryTimeout = 2 * time.Minute

// UploadWithRetries repeats UploadObject until it succeeds.
func (c *Cluster) UploadWithRetries(ctx context.Context, site cluster.Site, node Node, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	for {
		_, err := c.UploadObject(ctx, site, node, content)
		if err == nil {
			return nil
		}
		if wakeup.Sleep(ctx, 100*time.Millisecond); ctx.Err() != nil {
			return fmt.Errorf("%s accepts no upload: %w", node.Name, err)
		}
	}
}

// UploadObject makes one attempt to upload content through node, and returns the ID.
func (c *Cluster) UploadObject(ctx context.Context, site cluster.Site, node Node, content []byte) (string, error) {
	body, err := c.SendRequest(ctx, site, http.MethodPost, node.URL+"/v1/objects", content)
	if err != nil {
		return "", err
	}
	var reply struct{ ID string }
	err = json.Unmarshal(body, &reply)
	return reply.ID, err
}

// SendRequest returns the body of a 2xx response, and any other response as an error.
func (c *Cluster) SendRequest(ctx context.Context, site cluster.Site, method, url string, content []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Tokens[site])
	response, err := c.Clients[site].Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(body))
	}
	return body, err
}
