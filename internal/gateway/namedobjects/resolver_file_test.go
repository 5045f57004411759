package namedobjects

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
)

func TestQueueFileKeepsItsFormatAndRejectsDamagedOrForeignContent(t *testing.T) {
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: 2}, IsManifest: true, Size: 3, Checksum: 4, MediaCode: 5, MediaTypeLength: 6, ExpiresUnix: 7, Tenant: 8, MAC: [10]byte{9}}
	write := names.PendingWrite{ID: protocol.WriteID{Base: protocol.WriteBase{Incarnation: 10, Sequence: 11}, Nonce: [16]byte{12}}, Hash: 13}
	file, bindings := &queueFile{salt: 1}, []pendingBinding{{id, write}}
	encoded := file.encodeBindings(bindings)
	require.Equal(t, "010000000000000002000000010300000000000000040000000506070000000800090000000000000000000a000000000000000b000000000000000c0000000000000000000000000000000d00000000000000bb865ab8", hex.EncodeToString(encoded))
	decoded, err := file.decodeBindings(encoded)
	require.NoError(t, err)
	require.Equal(t, bindings, decoded)
	write.Key = "obucket\x00name"
	withKeys := []pendingBinding{bindings[0], {id, write}}
	decoded, err = file.decodeBindings(file.encodeBindings(withKeys))
	require.NoError(t, err)
	require.Equal(t, withKeys, decoded)
	for _, invalid := range [][]byte{nil, encoded[:50], append([]byte{2}, encoded[1:]...), (&queueFile{salt: 2}).encodeBindings(bindings)} {
		_, err := file.decodeBindings(invalid)
		require.Error(t, err)
	}
}
