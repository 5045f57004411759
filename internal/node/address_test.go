package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAutomaticAddressNeedsNoHostName(t *testing.T) {
	for listen, expected := range map[string]string{":9101": "127.0.0.1:9101", ":9001": "127.0.0.1:9001", "127.0.0.7:9001": "127.0.0.7:9001"} {
		config := ProcessConfig{RPCListen: listen, RPCAddress: AutomaticAddress, DirectoryMembers: []string{"127.0.0.2:9101", "127.0.0.1:9101"}}
		address, err := config.findRPCAddress()
		require.NoError(t, err)
		require.Equal(t, expected, address)
	}
}
