package node

import (
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// AttachTable returns the member of the name table that runs beside member, which was opened with options.
func AttachTable(member *directory.Directory, options directory.Options, config table.Config, ranges protocol.HashRanges, client *rpc.Client) *table.Table {
	attached := table.New(table.Options{
		Config: config, Consensus: options.Config.Consensus, Directory: member, Ranges: ranges, IsUnattended: options.Config.UnattendedRestart,
		FS: options.FS, ParentDirectory: options.DataDirectory, Endpoint: options.Endpoint, Client: client,
		Members: options.Directory, PeerMembers: options.PeerDirectory, Clock: options.Clock, Logger: options.Logger, Registerer: options.Registerer,
	})
	member.SetTable(attached)
	return attached
}
