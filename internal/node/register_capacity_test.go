package node

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

// A key's hash selects its site, so a node's rate is the same if one site's gateways take all uploads.
func TestDefaultRegisterTableHoldsTheKeysOfThePeakLoad(t *testing.T) {
	const uploadsPerSecond, holderCount, nodeCount, slotValueBytes = 50_000, 3, 3_000, 100
	synctest.Test(t, func(t *testing.T) {
		config := DefaultConfig()
		config.MemoryLimit = 1536 * units.MiB
		table := register.NewTable(int(config.fitToMemory().registerLimit), time.Now(), nil)
		request := protocol.RegisterRequest{Ballot: 2, Value: make([]byte, slotValueBytes), Lifetime: register.KeyLifetime}
		for start := time.Now(); time.Since(start) < 2*register.KeyLifetime; time.Sleep(time.Second * nodeCount / (uploadsPerSecond * holderCount)) {
			binary.LittleEndian.PutUint64(request.Key[:], uint64(time.Since(start)))
			_, err := table.ServeRequest(t.Context(), request)
			require.NoError(t, err)
		}
	})
}
