package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestTokenWithATenantNeverFallsBackToTheDefault(t *testing.T) {
	const secret = "0123456789abcdef "
	for _, attributes := range []string{"tenant=", "tenant", "tenant=Chat", "tenant=a,b", "tenants=chat", "tenant=chat tenant=default"} {
		tokens, err := ParseTokenFile([]byte(secret + attributes))
		require.Error(t, err, attributes)
		require.Empty(t, tokens)
	}
	for name, isDefault := range map[string]bool{"chat": false, "default": true} {
		tokens, err := ParseTokenFile([]byte(secret + "tenant=" + name))
		require.NoError(t, err)
		require.Equal(t, isDefault, tokens[0].MayAccessTenant(cluster.DefaultTenant))
	}
}

func TestKeyNeedsAGeneratedSecret(t *testing.T) {
	token, err := ParseKey(GenerateKeySecret(), nil)
	require.NoError(t, err)
	require.Regexp(t, `^HS[0-9A-F]{18}$`, token.Name)
	_, err = ParseKey(KeySecretPrefix+"password", nil)
	require.ErrorContains(t, err, "secret must match")
}
