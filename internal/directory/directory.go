// Package directory is one member of a site's directory.
package directory

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

// Options are the settings and dependencies of a member.
type Options struct {
	Config        Config
	DataDirectory string
	// Name identifies the member in logs and status displays.
	Name string
	// Endpoint is this member's internal address, which is one of Members.
	Endpoint cluster.Endpoint
	// Members lists the internal addresses of all members in this site.
	Members       []string
	Client        *rpc.Client
	PeerDirectory *rpc.DirectoryClient
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Directory is a running member.
type Directory struct{}

// Bootstrap prepares options.DataDirectory as a founding member of a new directory.
func Bootstrap(options Options) error { return errors.ErrUnsupported }

// Open loads a member. With an empty data directory it joins the existing group.
func Open(options Options) (*Directory, error) { return nil, errors.ErrUnsupported }

// RegisterHandlers adds the member's methods to server.
func (d *Directory) RegisterHandlers(server *rpc.Server) {}

// Run serves until ctx ends or the member's storage fails.
func (d *Directory) Run(ctx context.Context) error { return errors.ErrUnsupported }

// IsReady reports whether the member knows a leader and has imported the other site's state.
func (d *Directory) IsReady() bool { return false }

// Close releases the data directory. Run must have returned.
func (d *Directory) Close() error { return nil }
