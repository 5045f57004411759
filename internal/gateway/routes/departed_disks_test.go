package routes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

func TestDepartedDisksOutlastARewriteOfTheFile(t *testing.T) {
	options := newOptions(t, registerNothing)
	m := Open(options)
	for _, record := range []metadata.NodeRecord{
		{Node: cluster.Node{Name: "kept", Disks: []cluster.DiskID{1, 2}}},
		{Node: cluster.Node{Name: "removed", Disks: []cluster.DiskID{3}}},
		{Node: cluster.Node{Name: "kept", Disks: []cluster.DiskID{1}}},
		{Node: cluster.Node{Name: "removed"}, Removed: true},
	} {
		m.file.closeFile()
		m.receivePage(protocol.FollowRoutesResponse{Nodes: []metadata.NodeRecord{record}})
		m = Open(options)
	}
	require.ElementsMatch(t, []metadata.KnownDisk{{ID: 1, Node: "kept"}, {ID: 2, Node: "kept"}, {ID: 3, Node: "removed"}}, m.ListKnownDisks())
	require.Len(t, m.ListNodes(), 1)
}
