package harness

import (
	"bytes"
	"errors"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// NewNameClient returns a client of the name table with the settings of a node of site.
func (c *Cluster) NewNameClient(site cluster.Site) *names.Client {
	directory, peerDirectory := c.newNodeDirectoryClients(site)
	return names.NewClient(names.Options{Directory: directory, PeerDirectory: peerDirectory})
}

// RecordNameLoss leaves the tombstone of "admin accept-name-loss" in a table that has lost nothing.
func (c *Cluster) RecordNameLoss() {
	directory, _ := c.newNodeDirectoryClients(cluster.SiteA)
	var base protocol.WriteBase
	for _, isDeleted := range []bool{false, false, true} { // the first write only returns a base
		write := protocol.TableWrite{ID: protocol.WriteID{Base: base}, Rows: []protocol.TableRow{{Key: []byte(protocol.LossAcceptanceKey), IsDeleted: isDeleted}}}
		response, err := rpc.CallDirectory(c.T.Context(), directory, protocol.WriteTable, write)
		require.NoError(c.T, err)
		base = response.Base
	}
}

func (c *Cluster) newNodeDirectoryClients(site cluster.Site) (directory, peerDirectory *rpc.DirectoryClient) {
	settings := node.DefaultConfig()
	require.NoError(c.T, config.Load(&settings, config.Sources{File: c.GetConfigPath(c.Sites[site].Nodes[0].Name)}))
	options, err := settings.LoadRPCOptions()
	require.NoError(c.T, err)
	client := rpc.NewClient(options)
	c.T.Cleanup(client.Close)
	return rpc.NewDirectoryClient(client, site, settings.DirectoryMembers), rpc.NewDirectoryClient(client, site.GetPeer(), settings.PeerDirectoryMembers)
}

// WaitForNameTables waits until every directory member has started its name table, and merged the other site's.
func (c *Cluster) WaitForNameTables() {
	for _, member := range slices.Concat(c.Sites[0].Directory, c.Sites[1].Directory) {
		var hasStarted bool // from an earlier scrape, since all gauges are 0 before the start, and a scrape is not atomic
		WaitUntil(c.T, member.Name+" serves names", func() error {
			metrics := c.FetchAsAdmin(member.URL + "/metrics")
			if hasStarted && bytes.Contains(metrics, []byte("\nhaystore_table_unavailable 0\n")) {
				return nil
			}
			hasStarted = !bytes.Contains(metrics, []byte("\nhaystore_table_max_bytes 0\n"))
			return errors.New("haystore_table_max_bytes is 0, or haystore_table_unavailable is 1")
		})
	}
}

// CreateBucket repeats the write until the name table has started.
func (c *Cluster) CreateBucket(client names.Table, name string) (bucket names.Bucket) {
	WaitUntil(c.T, "the bucket exists", func() (err error) {
		if bucket, err = client.CreateBucket(c.T.Context(), names.Bucket{Name: name}); errors.Is(err, names.ErrBucketExists) {
			return nil
		}
		return err
	})
	return bucket
}

// AcceptNameLoss waits until both sites report a loss of names, and accepts it.
func (c *Cluster) AcceptNameLoss() {
	for site := range c.Sites {
		c.GetShell().WaitForStatus("the status reports a loss of names", func(status admin.Status) bool {
			table := status.Sites[site].Directory.Names
			return table != nil && table.Lost
		})
	}
	WaitUntil(c.T, "the loss of names is accepted", func() error {
		_, err := c.GetShell().TryCommand("admin", "accept-name-loss")
		return err
	})
}

// NewMemberClient returns a client that calls only member, with the settings of a node of site.
func (c *Cluster) NewMemberClient(site cluster.Site, member clusterfile.Process) *rpc.DirectoryClient {
	address, err := c.GetRPCAddress(member.Name)
	require.NoError(c.T, err)
	directory, _ := c.newNodeDirectoryClients(site)
	return rpc.NewDirectoryClient(directory.Client, site, []string{address})
}
