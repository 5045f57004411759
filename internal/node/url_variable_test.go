package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config"
)

func TestClientsURLVariableIsNoSetting(t *testing.T) {
	environment := []string{"HAYSTORE_URL=http://other", "HAYSTORE_NODE_URL=http://own"}
	require.Equal(t, []string{"HAYSTORE_URL"}, config.FindUnknownVariables(new(DefaultConfig()), environment))
}
