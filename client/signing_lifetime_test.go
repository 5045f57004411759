package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/signedurl"
)

func TestSignReadURLBoundsTheLifetime(t *testing.T) {
	const id = "00e87d5000000007-caaaaaaaaaaaaaaaaaaaaaabfzeigjzdfdu4pykt"
	_, err := SignReadURL("secret", id, time.Now().Add(signedurl.MaxLifetime))
	require.NoError(t, err)
	_, err = SignReadURL("secret", id, time.Now().Add(signedurl.MaxLifetime+time.Hour))
	require.ErrorContains(t, err, "within 168h")
}
