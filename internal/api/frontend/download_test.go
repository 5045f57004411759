package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASingleMediaTypeKeepsItsOrigin(t *testing.T) {
	for mediaType, expected := range map[string][]byte{
		"video/webm;codecs=vp8,opus": playerPolicy, "video/webm;a=b,text/html": documentPolicy, "video/x+xml": documentPolicy, "text/html": documentPolicy,
	} {
		require.Equal(t, expected, selectSecurityPolicy([]byte(mediaType)), mediaType)
	}
}
