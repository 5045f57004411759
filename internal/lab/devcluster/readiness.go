package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	startTimeout     = 5 * time.Minute
	probeTimeout     = 5 * time.Second
	pollInterval     = 25 * time.Millisecond
	maxResponseBytes = 64 << 20
)

var errProcessExited = errors.New("process exited")

// loopbackClient ignores proxy variables, and leaves no idle connection in the processes that it probes.
var loopbackClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Greeting is an object that was uploaded in one site and read back from the other.
type Greeting struct {
	ID, Text             string
	UploadNode, ReadNode clusterfile.Process
}

// sendRequest returns the body of a 2xx response, and any other response as an error.
func sendRequest(ctx context.Context, method, url, token, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "text/plain")
	response, err := loopbackClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err == nil && response.StatusCode/100 != 2 {
		err = errors.New(strings.TrimSpace(string(content)))
	}
	return content, err
}

// retryProbe repeats probe until it succeeds or returns errProcessExited, or ctx ends.
func retryProbe(ctx context.Context, probe func(context.Context) error) error {
	for {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		err := probe(probeCtx)
		cancel()
		if err == nil || errors.Is(err, errProcessExited) {
			return err
		}
		if wakeup.Sleep(ctx, pollInterval); ctx.Err() != nil {
			return fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		}
	}
}

// WaitUntilReady waits until a started process answers /startupz, or else /readyz. It fails at once if the process ends.
func (c *Cluster) WaitUntilReady(ctx context.Context, name string) error {
	running, url := c.getChild(name), c.Control.linkURL
	if name != LinkName {
		c.mutex.Lock()
		process, _ := c.findProcess(name) // a started process is in the layout
		url = c.getProcessURL(process)
		c.mutex.Unlock()
	}
	err := retryProbe(ctx, func(ctx context.Context) error {
		if running.hasExited() {
			return fmt.Errorf("%w: %w", errProcessExited, running.describeExit(name))
		}
		_, err := sendRequest(ctx, http.MethodGet, url+"/startupz", c.adminToken, "")
		if err != nil {
			_, err = sendRequest(ctx, http.MethodGet, url+"/readyz", c.adminToken, "")
		}
		return err
	})
	if err != nil && !errors.Is(err, errProcessExited) {
		return fmt.Errorf("%s is not ready (see %s): %w", name, c.GetLogPath(name), err)
	}
	return err
}

// waitUntilWritable waits for the named processes and for an upload in each site. A resumed cluster continues
// without a process that fails, as a real one would.
func (c *Cluster) waitUntilWritable(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := c.WaitUntilReady(ctx, name); err != nil && (c.isNew || !errors.Is(err, errProcessExited)) {
			return err
		}
	}
	var gateways [2]clusterfile.Process
	for site, description := range c.GetDescription().Sites {
		index := slices.IndexFunc(description.Nodes, func(node clusterfile.Process) bool { return c.IsRunning(node.Name) })
		if index < 0 {
			return fmt.Errorf("every node of site %s has exited", description.Name)
		}
		gateways[site] = description.Nodes[index]
	}
	if c.isNew {
		if err := retryProbe(ctx, func(ctx context.Context) error { return c.checkInventories(ctx, gateways[0].URL) }); err != nil {
			return err
		}
	}
	var greetings [2]Greeting
	var exchanges errgroup.Group
	for _, site := range Sites {
		greetings[site] = Greeting{Text: fmt.Sprintf("hello from site %s\n", site), UploadNode: gateways[site], ReadNode: gateways[site.GetPeer()]}
		exchanges.Go(func() error { return c.exchangeGreeting(ctx, &greetings[site]) })
	}
	err := exchanges.Wait()
	c.Greeting = greetings[0]
	return err
}

// checkInventories fails while a directory lacks a node, or the inventory of a healthy disk. The first volumes would
// then all be placed on the disks that reported first. It also waits for the commit of the cluster version.
func (c *Cluster) checkInventories(ctx context.Context, nodeURL string) error {
	return CheckInventories(ctx, nodeURL, c.adminToken, c.GetDescription().Sites)
}

// CheckInventories is checkInventories for any cluster with the given sites.
func CheckInventories(ctx context.Context, nodeURL, adminToken string, sites []clusterfile.Site) error {
	var status admin.Status
	reply, err := sendRequest(ctx, http.MethodGet, nodeURL+"/v1/admin/status", adminToken, "")
	if err == nil {
		err = json.Unmarshal(reply, &status)
	}
	if err != nil {
		return err
	}
	for site, expected := range sites {
		if versions := status.Sites[site].ClusterVersion; versions.Committed < versions.Supported {
			return fmt.Errorf("site %s has committed cluster version %d of %d", expected.Name, versions.Committed, versions.Supported)
		}
		if err := checkTableServers(status.Sites[site].Directory.Names, len(expected.TableServers)); err != nil {
			return fmt.Errorf("site %s: %w", expected.Name, err)
		}
		nodes := status.Sites[site].Nodes
		if len(nodes) < len(expected.Nodes) {
			return fmt.Errorf("site %s has registered %d of %d nodes", expected.Name, len(nodes), len(expected.Nodes))
		}
		for _, node := range nodes {
			if slices.ContainsFunc(node.Disks, func(disk admin.Disk) bool { return disk.IsHealthy() && !disk.Inventoried }) {
				return fmt.Errorf("node %s has not reported every disk's inventory", node.Name)
			}
		}
	}
	return nil
}

// checkTableServers fails until the name table has moved to serverCount table servers.
func checkTableServers(table *admin.NameTable, serverCount int) error {
	if serverCount == 0 {
		return nil
	} else if table == nil || len(table.Servers) < serverCount {
		return errors.New("a table server has not registered")
	}
	replicaCount := 0
	for _, server := range table.Servers {
		replicaCount += server.ReplicaCount
	}
	if replicaCount < min(serverCount, MembersPerSite) || table.MovingCount > 0 || table.Problem != "" {
		return fmt.Errorf("the name table has not moved to its servers: they have %d replicas, and its problem is %q", replicaCount, table.Problem)
	}
	return nil
}

// exchangeGreeting uploads the greeting, sets its ID and reads it back.
func (c *Cluster) exchangeGreeting(ctx context.Context, greeting *Greeting) error {
	err := retryProbe(ctx, func(ctx context.Context) error {
		reply, err := sendRequest(ctx, http.MethodPost, greeting.UploadNode.URL+"/v1/objects", c.token, greeting.Text)
		if err != nil {
			return err
		}
		return json.Unmarshal(reply, &struct{ ID *string }{&greeting.ID})
	})
	if err != nil {
		return fmt.Errorf("upload through %s: %w", greeting.UploadNode.Name, err)
	}
	var received []byte
	err = retryProbe(ctx, func(ctx context.Context) (err error) {
		received, err = sendRequest(ctx, http.MethodGet, greeting.ReadNode.URL+"/v1/objects/"+greeting.ID, c.token, "")
		return err
	})
	if err == nil && string(received) != greeting.Text {
		err = fmt.Errorf("received %q, expected %q", received, greeting.Text)
	}
	if err != nil {
		return fmt.Errorf("read %s through %s: %w", greeting.ID, greeting.ReadNode.Name, err)
	}
	return nil
}
