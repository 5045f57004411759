package rpc

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

func TestFrameLayoutIsPinned(t *testing.T) {
	parsed, err := readFrame(bytes.NewReader([]byte("\x08\x04\x02\x00\x00\x00\x03\x00\x00\x00Pingmsxyz")))
	require.NoError(t, err)
	require.Equal(t, errcode.Deleted, parsed.code)
	require.Equal(t, []string{"Ping", "ms", "xyz"}, []string{parsed.name, string(parsed.message), string(parsed.payload.Bytes)})
}

func TestOversizeFrameIsRefusedBeforeItsBody(t *testing.T) {
	_, err := readFrame(bytes.NewReader([]byte("\x00\x00\xff\xff\xff\xff\x00\x00\x00\x00")))
	require.Equal(t, errcode.Invalid, errcode.GetCode(err))
}

func FuzzReadFrame(f *testing.F) {
	message, err := encodeMessage(protocol.HeartbeatRequest{Peers: []protocol.PeerReport{{Node: "a"}}})
	require.NoError(f, err)
	f.Add(append([]byte{0, 1, byte(len(message)), 0, 0, 0, 0, 0, 0, 0, 'H'}, message...))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		parsed, err := readFrame(reader)
		if err != nil {
			return
		}
		defer parsed.payload.Release()
		require.Equal(t, len(input)-reader.Len(), frameHeaderSize+len(parsed.name)+len(parsed.message)+len(parsed.payload.Bytes))
		if _, err := decodeMessage[protocol.HeartbeatRequest](parsed.message); err != nil {
			require.Equal(t, errcode.Invalid, errcode.GetCode(err))
		}
	})
}

// The other messages are paged, or limited by their senders.
func TestUnpagedMessagesOfTheLargestSiteFitAFrame(t *testing.T) {
	const nodeCount, disksPerNode, shardsPerNode, forwardedReportsPerNode, large = 1500, 12, 14_400, 256, 1 << 62
	name := strings.Repeat("n", 63)
	healthStatus := protocol.HealthStatus{Evidence: strings.Repeat("e", 200), HealthAge: large}
	usage := protocol.Usage{ShardCount: large, StoredBytes: large, CapacityBytes: large, FreeBytes: large}
	node := protocol.NodeStatus{
		Node: cluster.Node{
			Name: name, Machine: name, Rack: name, Endpoint: cluster.Endpoint{Address: name},
			Disks: slices.Repeat([]cluster.DiskID{large}, disksPerNode),
		},
		HealthStatus: healthStatus, Usage: usage,
		Disks: slices.Repeat([]protocol.DiskStatus{{Disk: large, Path: name, HealthStatus: healthStatus, Usage: usage}}, disksPerNode),
	}
	report := metadata.ShardReport{Info: cluster.ShardInfo{Volume: large, Shard: large}, Disk: large, End: 1 << 31, SizeBytes: large}
	forwarded := protocol.ForwardPeerReportsRequest{Reports: map[string][]protocol.PeerReport{}}
	for index := range nodeCount {
		forwarded.Reports[fmt.Sprint(name, index)] = slices.Repeat([]protocol.PeerReport{{Node: name}}, forwardedReportsPerNode)
	}
	for _, message := range []any{
		protocol.SiteStatus{Nodes: slices.Repeat([]protocol.NodeStatus{node}, nodeCount)},
		protocol.ReportShardsRequest{Shards: slices.Repeat([]metadata.ShardReport{report}, shardsPerNode)},
		protocol.DeleteNeedlesRequest{Needles: slices.Repeat([]cluster.NeedleKey{{Volume: large, Sequence: 1 << 31}}, protocol.MaxDeleteBatch)},
		forwarded,
	} {
		encoded, err := encodeMessage(message)
		require.NoError(t, err)
		t.Logf("%T has %.1f MiB", message, float64(len(encoded))/(1<<20))
		require.Less(t, len(encoded), MaxMessageBytes)
	}
}
