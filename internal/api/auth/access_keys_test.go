package auth

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestAccessKeyDoesNotConfirmAGuessOfItsToken(t *testing.T) {
	const token = "a-guessable-passphrase"
	_, isConfirmed := NewTokens([]string{token}, nil).FindCredential(fmt.Sprintf("%.10x", sha256.Sum256([]byte(token))))
	knownbug.ExpectFailure(t, "access-key-reveals-hash-prefix", func(t require.TestingT) { require.False(t, isConfirmed) })
}
