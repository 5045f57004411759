package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/engine/volume"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func (r *writeReplica) startAwait(sequence cluster.Sequence, edit func(*protocol.AwaitedAppend)) <-chan error {
	key, result := cluster.NeedleKey{Volume: r.request.Volume, Sequence: sequence}, make(chan error, 1)
	request := protocol.AwaitedAppend{WriteReplica: r.request.WriteReplica, Needle: key, HeaderChecksum: needle.GetHeaderChecksum(buildRecord(key))}
	if edit != nil {
		edit(&request)
	}
	go func() {
		_, err := r.fixture.awaitAppend(r.fixture.t.Context(), request)
		result <- err
	}()
	return result
}

func TestAwaitAppendConfirmsOnlyTheRecordThatAFenceCounts(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 1)
	result := o.startAwait(1, nil)
	o.sendRecords(1)
	require.NoError(t, <-result)
	require.Error(t, <-o.startAwait(1, func(request *protocol.AwaitedAppend) { request.HeaderChecksum++ }))
	require.Error(t, <-o.startAwait(1, func(request *protocol.AwaitedAppend) { request.WriteReplica.Process++ }))
	require.Error(t, <-o.startAwait(1, func(request *protocol.AwaitedAppend) { request.Needle.Volume++ }))

	stalled := f.stallOperations(vfs.OpSync, volume.DataSuffix)
	o.sendRecords(1)
	f.waitUntilBlocked(stalled, 1)
	result = o.startAwait(2, nil)
	require.EqualValues(t, 2, o.fenceShard().NeedleCount)
	stalled.resume()
	require.Error(t, <-result)
}
