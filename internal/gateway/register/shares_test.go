package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestTransferredKeysExcludeNoOtherClass(t *testing.T) {
	const capacity = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		table, keyCount := NewTable(capacity, time.Now(), nil), byte(0)
		keyState := protocol.RegisterState{Accepted: 2, Value: make([]byte, capacity), Lifetime: KeyLifetime}
		_, err := table.ServeTransfer(t.Context(), protocol.RegisterTransfer{Entries: []protocol.RegisterEntry{{State: keyState}}})
		require.NoError(t, err)
		createRegister := func(lifetime time.Duration) error {
			keyCount++
			_, err := table.ServeRequest(t.Context(), protocol.RegisterRequest{Key: protocol.RegisterKey{keyCount}, Ballot: 2, Value: make([]byte, capacity/8), Lifetime: lifetime})
			return err
		}
		require.ErrorIs(t, createRegister(KeyLifetime), errTableFull)
		for _, lifetime := range []time.Duration{longLifetime, 24 * time.Hour} {
			require.NoError(t, createRegister(lifetime))
			require.ErrorIs(t, createRegister(lifetime), errTableFull)
		}
	})
}
