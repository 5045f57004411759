package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	minPollInterval = 50 * time.Millisecond
	maxPollInterval = time.Second
	// outageTimeout is how long a wait continues without an answer.
	outageTimeout = 30 * time.Second
)

// Client calls the API through whichever nodes answer.
type Client struct {
	http   *http.Client
	token  string
	groups []*nodeGroup
	// groupsBySite has the groups in the order in which they are tried: a site's own nodes need no link.
	groupsBySite [2][]*nodeGroup
	survey       atomic.Pointer[generationSurvey]
}

// NewClient returns a client for a cluster with at least one node.
func NewClient(description *clusterfile.Cluster) *Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	c := &Client{http: &http.Client{Transport: transport, CheckRedirect: validation.CheckRedirect}, token: description.AdminToken}
	for _, site := range description.Sites {
		if len(site.Nodes) == 0 {
			continue
		}
		group := &nodeGroup{urls: site.GetNodeURLs()}
		c.groups = append(c.groups, group)
		for index, groups := range c.groupsBySite {
			position := len(groups)
			if site.Name == cluster.Site(index).String() {
				position = 0
			}
			c.groupsBySite[index] = slices.Insert(groups, position, group)
		}
	}
	return c
}

// send tries the groups in order until one gives a final answer.
func send[T any](ctx context.Context, c *Client, groups []*nodeGroup, r request) (result T, err error) {
	var failures error
	for _, group := range groups {
		if err = c.sendToGroup(ctx, group, r, &result, 0); !IsTransient(err) {
			return result, err
		}
		failures = errors.Join(failures, err)
	}
	return result, failures
}

func sendToSite[T any](ctx context.Context, c *Client, site cluster.Site, method, path string, body any) (T, error) {
	return send[T](ctx, c, c.groupsBySite[site], request{method, "/sites/" + site.String() + path, callTimeout, body})
}

// sendAudited is sendToSite for an endpoint that waits for an audit.
func sendAudited[T any](ctx context.Context, c *Client, site cluster.Site, method, path string) (T, error) {
	return send[T](ctx, c, c.groupsBySite[site], request{method: method, path: "/sites/" + site.String() + path, timeout: auditTimeout})
}

// GetStatus asks one node of each site at once, so that the result covers both sites while the link is down. Once
// it covers both, it waits for at most statusTimeout for the other gateway's outage, unless nodes are cut from their
// directory: those take longer to answer.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	type outcome struct {
		status Status
		err    error
	}
	outcomes := make(chan outcome, len(c.groups))
	for _, group := range c.groups {
		calls.Go(func() {
			status, err := send[Status](ctx, c, []*nodeGroup{group}, request{method: http.MethodGet, path: statusPath, timeout: statusTimeout})
			outcomes <- outcome{status, err}
		})
	}
	var merged *Status
	var failure error
	for range c.groups {
		switch result := <-outcomes; {
		case result.err != nil:
			if failure == nil || !IsTransient(result.err) {
				failure = result.err
			}
		case merged == nil:
			merged = &result.status
		default:
			merged.mergeStatus(result.status)
		}
		if merged != nil && !slices.ContainsFunc(merged.Sites[:], func(site Site) bool { return site.Error != "" || site.IsCutFromDirectory }) {
			time.AfterFunc(statusTimeout, cancel)
		}
	}
	if merged == nil {
		return Status{}, failure
	}
	return *merged, nil
}

// mergeStatus replaces each site that has an Error if other has it without one, or with more reachable members.
func (s *Status) mergeStatus(other Status) {
	if order := slices.Compare(s.Generations[:], other.Generations[:]); order != 0 { // one of them describes a replaced site
		if order < 0 {
			*s = other
		}
		return
	}
	for index, site := range other.Sites {
		if own := &s.Sites[index]; own.Error != "" && (site.Error == "" || countReachable(site.Directory.Members) > countReachable(own.Directory.Members)) {
			*own = site
		}
	}
	s.GatewayOutage = cmp.Or(s.GatewayOutage, other.GatewayOutage)
	s.GatewayLinkDown = s.GatewayLinkDown || other.GatewayLinkDown
	s.Summary = summarizeStatus(*s)
}

// PollUntil calls check at growing intervals until it returns true. It retries transient errors for outageTimeout.
func PollUntil(ctx context.Context, check func() (isDone bool, err error)) error {
	answeredAt := time.Now()
	for interval := minPollInterval; ctx.Err() == nil; interval = min(interval*5/4, maxPollInterval) {
		switch isDone, err := check(); {
		case err == nil && isDone:
			return nil
		case err == nil:
			answeredAt = time.Now()
		case !IsTransient(err) || time.Since(answeredAt) > outageTimeout:
			return err
		}
		wakeup.Sleep(ctx, interval)
	}
	return context.Cause(ctx)
}

// RunOperation starts an operation in site, and passes its progress to observe until that returns true. An
// operation lives in the leader's memory, so it is started again after a change of leader.
func (c *Client) RunOperation(ctx context.Context, site cluster.Site, operation OperationRequest, observe func(Operation) (isDone bool)) error {
	path := fmt.Sprintf("/operations/%016x", cluster.NewRandomID[protocol.OperationID]())
	method, body := http.MethodPut, any(operation)
	return PollUntil(ctx, func() (bool, error) {
		progress, err := sendToSite[Operation](ctx, c, site, method, path, body)
		if response, isResponse := errors.AsType[*Error](err); isResponse && response.Status == http.StatusConflict {
			method, body = http.MethodPut, operation
			return false, nil
		} else if err != nil {
			return false, err
		}
		method, body = http.MethodGet, nil
		return observe(progress), nil
	})
}

// GetAuditPage starts an audit of site if cursor is empty, and otherwise continues one.
func (c *Client) GetAuditPage(ctx context.Context, site cluster.Site, cursor string) (AuditPage, error) {
	return sendAudited[AuditPage](ctx, c, site, http.MethodGet, "/audit?cursor="+url.QueryEscape(cursor))
}

// ListUnderReplicated returns the volumes that lack shards in site.
func (c *Client) ListUnderReplicated(ctx context.Context, site cluster.Site) (underReplicated []UnderReplicatedVolume, err error) {
	for cursor := ""; ; {
		page, err := c.GetAuditPage(ctx, site, cursor)
		if underReplicated, cursor = append(underReplicated, page.Volumes...), page.Next; err != nil || cursor == "" {
			return underReplicated, err
		}
	}
}

// GetNode returns a node with all its disks.
func (c *Client) GetNode(ctx context.Context, site cluster.Site, name string) (Node, error) {
	return sendToSite[Node](ctx, c, site, http.MethodGet, "/nodes/"+url.PathEscape(name), nil)
}

// AddMember admits a directory member under a new name.
func (c *Client) AddMember(ctx context.Context, site cluster.Site, name, address string) error {
	return c.sendChange(ctx, site, http.MethodPut, "/members/"+url.PathEscape(name), memberRequest{Address: address})
}

// RemoveMember takes a directory member out of its group.
func (c *Client) RemoveMember(ctx context.Context, site cluster.Site, name string) error {
	return c.sendChange(ctx, site, http.MethodDelete, "/members/"+url.PathEscape(name), nil)
}

func (c *Client) sendChange(ctx context.Context, site cluster.Site, method, path string, body any) error {
	_, err := sendToSite[protocol.Empty](ctx, c, site, method, path, body)
	return err
}
