package register

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

func TestRecordOfVersion2ReplacesNoVoteAfterEpoch0(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 0)
		s.settleLayout()
		s.requireValues(t, 1, "first", "first")
		time.Sleep(CallTimeout) // ends the late calls
		appended := entry{key: s.openRegister(0).Key, state: protocol.RegisterState{Accepted: firstBallot, Value: []byte("second")}, expiresUnix: time.Now().Add(time.Hour).Unix()}
		for name, node := range s.nodes {
			disk := node.disk.CloneAfterPowerLoss(0, 0)
			encoded, err := vfs.ReadFile(disk, testLogPath)
			require.NoError(t, err)
			require.NoError(t, vfs.WriteFileAtomically(disk, testLogPath, appendRecord(encoded, appended)))
			s.startNode(name, disk)
		}
		s.requireValues(t, 1, "second", "first")
	})
}
