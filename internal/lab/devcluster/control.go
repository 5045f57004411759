package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/lab/devcluster/link"
)

// restartReadyTimeout bounds the wait for a restarted process, which may depend on others that are down.
const restartReadyTimeout = 10 * time.Second

// Control calls the link process and the supervisor of a running cluster, over loopback with the admin token.
type Control struct {
	linkURL, supervisorURL, adminToken string
}

// OpenControl finds the cluster in directory.
func OpenControl(directory string) (*Control, error) {
	loaded, err := loadLayout(directory)
	if err != nil {
		return nil, err
	}
	_, adminToken, err := readTokens(directory)
	return newControl(loaded, adminToken), err
}

func newControl(l layout, adminToken string) *Control {
	return &Control{l.getURL(l.LinkControlPort), l.getURL(l.SupervisorPort), adminToken}
}

// GetLinkStatus returns the link's conditions and counters.
func (c *Control) GetLinkStatus(ctx context.Context) (link.Status, error) {
	return callControl[link.Status](ctx, c, c.linkURL+"/status", nil)
}

// UpdateLink applies change to the link's conditions.
func (c *Control) UpdateLink(ctx context.Context, change func(*link.Conditions)) (link.Status, error) {
	status, err := c.GetLinkStatus(ctx)
	if err != nil {
		return status, err
	}
	change(&status.Conditions)
	return callControl[link.Status](ctx, c, c.linkURL+"/conditions", status.Conditions)
}

func (c *Control) reloadLinkTargets(ctx context.Context) error {
	_, err := callControl[struct{}](ctx, c, c.linkURL+"/reload", nil)
	return err
}

// RestartProcess stops the named process if it is running, starts it, and reports whether it became ready.
func (c *Control) RestartProcess(ctx context.Context, name string) (isReady bool, err error) {
	return callControl[bool](ctx, c, c.supervisorURL+"/restart", name)
}

// AddNodes starts count nodes in each site, waits until they are ready, and returns their names.
func (c *Control) AddNodes(ctx context.Context, count int) ([]string, error) {
	return callControl[[]string](ctx, c, c.supervisorURL+"/add", count)
}

func callControl[Response any](ctx context.Context, control *Control, url string, request any) (response Response, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	reply, err := sendRequest(ctx, http.MethodPost, url, control.adminToken, string(body))
	if errors.Is(err, syscall.ECONNREFUSED) {
		return response, fmt.Errorf("haystore dev or its link is not running: %w", err)
	} else if err != nil {
		return response, err
	}
	return response, json.Unmarshal(reply, &response)
}

func newControlHandler[Request, Response any](handle func(context.Context, Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var response Response
		err := json.NewDecoder(io.LimitReader(httpRequest.Body, maxResponseBytes)).Decode(&request)
		if err == nil {
			response, err = handle(httpRequest.Context(), request)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
			return
		}
		_ = json.NewEncoder(writer).Encode(response) // the caller notices a failed write
	}
}

// startControlServer serves mux to holders of adminToken until the server is closed.
func startControlServer(address, adminToken string, mux *http.ServeMux) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: auth.NewTokens(nil, []string{adminToken}).RequireAdmin(mux), ReadHeaderTimeout: probeTimeout}
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

func (c *Cluster) serveControl() (err error) {
	mux := http.NewServeMux()
	mux.Handle("POST /restart", newControlHandler(c.handleRestart))
	mux.Handle("POST /add", newControlHandler(c.handleAddNodes))
	c.controlServer, err = startControlServer(c.layout.getAddress(c.layout.SupervisorPort), c.adminToken, mux)
	return err
}

func (c *Cluster) handleRestart(ctx context.Context, name string) (isReady bool, err error) {
	c.StopProcess(name, syscall.SIGTERM)
	if err := c.StartProcess(name); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, restartReadyTimeout)
	defer cancel()
	if err = c.WaitUntilReady(ctx, name); errors.Is(err, errProcessExited) {
		return false, err
	}
	return err == nil, nil
}

func (c *Cluster) handleAddNodes(ctx context.Context, count int) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	names, err := c.AddNodes(ctx, count)
	for _, name := range names {
		err = errors.Join(err, c.WaitUntilReady(ctx, name))
	}
	return names, err
}
