package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/discovery"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// BootstrapDirectory prepares an empty data directory as a founding member of a new directory.
func BootstrapDirectory(environment Environment, config DirectoryConfig) error {
	return withDirectoryProcess(environment, config, slog.New(slog.DiscardHandler), func(_ *process, options directory.Options) error {
		return directory.Bootstrap(options)
	})
}

// RunDirectory runs a directory member until ctx ends or its storage fails.
func RunDirectory(ctx context.Context, environment Environment, config DirectoryConfig, logger *slog.Logger) error {
	return withDirectoryProcess(environment, config, logger, func(p *process, options directory.Options) error {
		member, err := directory.Open(options)
		if err != nil {
			return fmt.Errorf("open directory: %w", err)
		}
		tableClient := rpc.NewClient(p.rpcOptions)
		defer tableClient.Close()
		tableMember := AttachTable(member, options, config.Table, tableClient)
		tableMember.RegisterHandlers(p.server)
		member.RegisterHandlers(p.server)
		p.server.GetClusterVersion = member.GetClusterVersion
		p.members.RegisterHandlers(p.server, member.HasPeer)
		serveHTTP := func(ctx context.Context) error {
			return p.serveOperatorHTTP(ctx, p.httpListener, p.newOperatorMux(member.IsReady))
		}
		p.logger.Info("directory member started", "site", p.endpoint.Site, "http", p.httpListener.Addr(), "rpc", p.endpoint.Address)
		// The member stops first, because a leader needs the RPC server to hand over its leadership.
		err = runStages(ctx, stage{member.Run, adaptLoop(tableMember.Run)}, append(p.listCommonTasks(), serveHTTP))
		return errors.Join(err, member.Close())
	})
}

func withDirectoryProcess(environment Environment, config DirectoryConfig, logger *slog.Logger, use func(*process, directory.Options) error) error {
	if err := config.Validate(); err != nil {
		return err
	}
	p, err := openProcess(environment, config.ProcessConfig, cluster.DirectoryRole, logger)
	if err != nil {
		return err
	}
	defer p.close()
	return use(p, directory.Options{
		Config: config.Directory, DataDirectory: config.DataDirectory, Name: config.Name, Endpoint: p.endpoint,
		Members: config.DirectoryMembers, Client: p.client, Directory: p.directory, PeerDirectory: p.peerDirectory,
		Clock: p.Clock, FS: p.DatabaseFS, FileSystem: p.FS, Logger: p.logger, Registerer: p.registry,
		PeerStandbysPath: filepath.Join(filepath.Dir(config.Security.CertificateFile), directory.PeerStandbysFileName),
	})
}

// CallAsDirectory passes use the clients of a directory member's own and peer directory. It binds no port and
// writes no file, so it works beside the running member.
func CallAsDirectory(config DirectoryConfig, use func(own, peer *rpc.DirectoryClient) error) error {
	secrets, err := loadSecrets(vfs.OS{}, config.Security, cluster.DirectoryRole)
	if err != nil {
		return err
	}
	client := rpc.NewClient(rpc.Options{Credentials: secrets.credentials, LinkProxy: config.LinkProxy, AcceptsAnyGeneration: true})
	defer client.Close()
	site := secrets.credentials.Identity.Site
	own, peer := rpc.NewDirectoryClient(client, site, config.DirectoryMembers), rpc.NewDirectoryClient(client, site.GetPeer(), config.PeerDirectoryMembers)
	discovery.Open(discovery.Options{FS: vfs.OS{}, DataDirectory: config.DataDirectory, Directory: own, PeerDirectory: peer, Logger: slog.New(slog.DiscardHandler)})
	return use(own, peer)
}
