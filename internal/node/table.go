package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// AttachTable returns the member of the name table that runs beside member, which was opened with options.
func AttachTable(member *directory.Directory, options directory.Options, config table.Config, client *rpc.Client) *table.Table {
	attached := table.New(table.Options{
		Config: config, Consensus: options.Config.Consensus, Directory: member, IsUnattended: options.Config.UnattendedRestart,
		FS: options.FS, ParentDirectory: options.DataDirectory, Endpoint: options.Endpoint, Client: client,
		Members: options.Directory, PeerMembers: options.PeerDirectory, Clock: options.Clock, Logger: options.Logger, Registerer: options.Registerer,
	})
	member.SetTable(attached)
	return attached
}

// TableConfig holds the settings of a table server.
type TableConfig struct {
	ProcessConfig
	// Machine and Rack are as in Config. The replicas of a range avoid sharing either.
	Machine   string           `toml:"machine"`
	Rack      string           `toml:"rack"`
	Table     table.Config     `toml:"table"`
	Consensus consensus.Config `toml:"consensus"`
}

// DefaultTableConfig returns a table server's defaults.
func DefaultTableConfig() TableConfig {
	return TableConfig{
		ProcessConfig: ProcessConfig{Name: getHostName(), HTTPListen: "127.0.0.1:9200", RPCListen: ":9201", Security: SecurityConfig{EncryptSiteData: true}},
		Machine:       getHostName(), Table: table.DefaultConfig(), Consensus: consensus.DefaultConfig(),
	}
}

// Validate reports every setting that is out of range.
func (c TableConfig) Validate() error {
	return errors.Join(c.validateCommon(), validateLabel("machine", c.Machine), validateLabel("rack", cmp.Or(c.Rack, "none")),
		validation.AddSection("table", c.Table.Validate()), validation.AddSection("consensus", c.Consensus.Validate()))
}

// RunTableServer holds replicas of the name table's ranges until ctx ends. It has the certificate of a directory member.
func RunTableServer(ctx context.Context, environment Environment, config TableConfig, logger *slog.Logger) error {
	if err := config.Validate(); err != nil {
		return err
	}
	p, err := openProcess(environment, config.ProcessConfig, cluster.DirectoryRole, logger)
	if err != nil {
		return err
	}
	defer p.close()
	p.members.IsMember = false
	server := table.New(table.Options{
		Config: config.Table, Consensus: config.Consensus, Server: protocol.TableServer{Name: config.Name, Machine: config.Machine, Rack: config.Rack},
		FS: p.DatabaseFS, ParentDirectory: config.DataDirectory, Endpoint: p.endpoint, Client: p.client,
		Members: p.directory, PeerMembers: p.peerDirectory, Clock: p.Clock, Logger: p.logger, Registerer: p.registry,
	})
	server.RegisterHandlers(p.server)
	p.server.GetClusterVersion = server.GetClusterVersion
	serveHTTP := func(ctx context.Context) error {
		return p.serveOperatorHTTP(ctx, p.httpListener, p.newOperatorMux(server.IsReady))
	}
	p.logger.Info("table server started", "site", p.endpoint.Site, "http", p.httpListener.Addr(), "rpc", p.endpoint.Address)
	return runStages(ctx, stage{adaptLoop(server.Run)}, append(p.listCommonTasks(), serveHTTP))
}
