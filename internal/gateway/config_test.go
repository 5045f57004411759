package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMaxAgeThatOutlastsADeleteIsRefused(t *testing.T) {
	config := DefaultConfig()
	config.MaxAge = MaxMaxAge + 1
	require.ErrorContains(t, config.Validate(), "purged_cache_max_age")
}
