package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// probeStagger is how long a node may be silent before the next one is probed too.
	probeStagger = 100 * time.Millisecond
	probeTimeout = 2 * time.Second
	// timeoutMargin is added to an endpoint's own timeout.
	timeoutMargin = 3 * time.Second
)

// errNoLiveNode means that no node has executed the request.
var errNoLiveNode = errors.New("no answer")

// Error is a response other than 200.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// IsTransient reports whether a request that failed with err may succeed later.
func IsTransient(err error) bool {
	response, isResponse := errors.AsType[*Error](err)
	return err != nil && (!isResponse || response.Status >= http.StatusInternalServerError || response.Status == http.StatusTooManyRequests)
}

// nodeGroup is the nodes of one site.
type nodeGroup struct {
	urls []string
	// preferred indexes the node that answered last.
	preferred atomic.Int32
}

// request is a call of an endpoint whose handler takes at most timeout.
type request struct {
	method, path string
	timeout      time.Duration
	body         any
}

// findLiveNode probes the nodes, each probeStagger after the previous one or as soon as that has failed, and
// returns the index of the first that answers and reaches its directory, or else of the first that answers. The request
// itself is sent once, because it may be costly.
func (c *Client) findLiveNode(ctx context.Context, group *nodeGroup) (int, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, fmt.Errorf("timeout after %s", probeTimeout))
	defer cancel()
	type outcome struct {
		index      int
		err        error
		isIsolated bool
	}
	outcomes := make(chan outcome, len(group.urls))
	first, fallbackIndex := int(group.preferred.Load()), -1
	for startedCount, failedCount := 0, 0; ; {
		if startedCount == 0 || startedCount < len(group.urls) && ctx.Err() == nil { // only an outcome ends the loop
			index := (first + startedCount) % len(group.urls)
			startedCount++
			go func() {
				err := c.probeNode(ctx, group.urls[index])
				outcomes <- outcome{index, err, err == nil && len(group.urls) > 1 && c.lacksDirectoryContact(ctx, group.urls[index])}
			}()
		}
		select {
		case <-time.After(probeStagger):
		case result := <-outcomes:
			if result.err == nil && !result.isIsolated {
				return result.index, nil
			}
			if result.isIsolated && fallbackIndex < 0 {
				fallbackIndex = result.index
			}
			if failedCount++; failedCount == startedCount && (startedCount == len(group.urls) || ctx.Err() != nil) {
				if fallbackIndex >= 0 {
					return fallbackIndex, nil
				}
				return 0, fmt.Errorf("%w from %d of %d nodes: %w", errNoLiveNode, failedCount, len(group.urls), result.err)
			}
		}
	}
}

func (c *Client) probeNode(ctx context.Context, url string) error {
	probe, err := http.NewRequestWithContext(ctx, http.MethodHead, url+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := c.http.Do(probe)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// sendToGroup sends r to one live node of group, and decodes the response into result. It skips the nodes that lack a
// gateway if r needs one, and those that would pass r to a replaced site. It also skips up to retryCount nodes that
// answer with another transient error.
func (c *Client) sendToGroup(ctx context.Context, group *nodeGroup, r request, result any, retryCount int) error {
	if r.path != statusPath { // GetStatus compares the generations of its answers
		ctx = context.WithValue(ctx, generationsKey{}, c.findGenerations(ctx))
	}
	for candidates := group; ; {
		index, err := c.findLiveNode(ctx, candidates)
		if err != nil {
			return err
		}
		urls := candidates.urls
		err = c.sendToNode(ctx, urls[index], r, result)
		if response, isResponse := errors.AsType[*Error](err); isResponse && len(urls) > 1 {
			candidates = &nodeGroup{urls: slices.Concat(urls[index+1:], urls[:index])}
			if response.Code == codeNoGateway || response.Code == codeOldGeneration {
				continue
			}
			if retryCount--; retryCount >= 0 && IsTransient(err) {
				continue
			}
		}
		if index = slices.Index(group.urls, urls[index]); IsTransient(err) {
			index++ // this node may be the one that is cut off
		}
		group.preferred.Store(int32(index))
		return err
	}
}

func (c *Client) sendToNode(ctx context.Context, url string, r request, result any) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout+timeoutMargin)
	defer cancel()
	var body io.Reader
	if r.body != nil {
		encoded, err := json.Marshal(r.body)
		if err != nil {
			return err
		}
		body = bytes.NewReader(encoded)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, url+apiPath+r.path, body)
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.token)
	if known, _ := ctx.Value(generationsKey{}).(siteGenerations); known != (siteGenerations{}) {
		httpRequest.Header.Set(generationsHeader, fmt.Sprintf(generationsFormat, known[0], known[1]))
	}
	response, err := c.http.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		failure := &Error{Status: response.StatusCode}
		_ = json.NewDecoder(response.Body).Decode(failure) // a proxy's response need not be JSON
		failure.Message = cmp.Or(failure.Message, url+" answered "+response.Status)
		return failure
	}
	if err := json.NewDecoder(response.Body).Decode(result); err != nil {
		return fmt.Errorf("read response of %s: %w", url, err)
	}
	return nil
}
