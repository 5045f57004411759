package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetGrant(t *testing.T) {
	tokens := NewTokens([]string{"write-token"}, []string{"admin-token"})
	for header, expected := range map[string]Scope{
		"Bearer write-token": DefaultScopes, "bearer  admin-token": DefaultScopes | ScopeAdmin,
		"": 0, "Bearer": 0, "Bearer ": 0, "Basic write-token": 0,
		"write-token": 0, "Bearer WRITE-TOKEN": 0,
	} {
		require.Equal(t, expected, tokens.GetGrant([]byte(header)).Scopes, "header %q", header)
	}
	tokens.Replace([]Token{newToken("new-token")}, nil)
	require.Zero(t, tokens.GetGrant([]byte("Bearer write-token")))
}

func TestParseTokenFile(t *testing.T) {
	first, second := GenerateToken(), GenerateToken()
	tokens, err := ParseTokenFile([]byte("\ufeff# rotated\r\n" + first + " \r\n\r\n" + second))
	require.NoError(t, err)
	require.Equal(t, []Token{newToken(first), newToken(second)}, tokens)

	_, err = ParseTokenFile([]byte(first + "\nhunter2\n"))
	require.ErrorContains(t, err, "line 2")
	require.NotContains(t, err.Error(), "hunter2")
	for _, line := range []string{`"` + first + `"`, "'" + first + "'", first + "," + second, first + ";", "HAYSTORE_TOKEN=" + first} {
		tokens, err = ParseTokenFile([]byte(second + "\n" + line))
		require.ErrorContains(t, err, "line 2: write one token on each line")
		require.Equal(t, []Token{newToken(second)}, tokens)
	}
}

func TestTokenAttributes(t *testing.T) {
	secret := GenerateToken()
	tokens, err := ParseTokenFile([]byte(secret + "\tScopes=Upload,sign name=resizer priority=batch rate=0.5 # since May\r\n"))
	require.NoError(t, err)
	require.Equal(t, []Token{{secret, Grant{Name: "resizer", Scopes: ScopeUpload | ScopeSign, IsBatch: true, Rate: 0.5}}}, tokens)
	for _, mistake := range []string{"priority=high", "rate=0", "rate=-1", "rate=NaN", "rate=1e99", "rate=5/s", "scope=upload", "scopes=", "scopes=upload, sign", "scopes=admin", "scopes = upload", secret} {
		tokens, err := ParseTokenFile([]byte(secret + " " + mistake))
		require.ErrorContains(t, err, "line 1")
		require.NotContains(t, err.Error(), secret)
		require.Empty(t, tokens, "a mistyped restriction must not leave every scope")
	}
}

func TestAttributeAtTheStartOfALineIsNoToken(t *testing.T) {
	intact, wrapped := GenerateToken(), GenerateToken()
	for _, line := range []string{"scopes=upload,read", " name=thumbnail-resizer rate=5", "\tTenant=photo-library", "scope=upload,delete", "rate=1000000.000000", "priority=batch", "scopes read"} {
		tokens, err := ParseTokenFile([]byte(intact + "\n" + wrapped + "\n" + line))
		require.ErrorContains(t, err, "line 3: it starts with an attribute")
		require.Equal(t, []Token{newToken(intact)}, tokens, "the wrapped line must not leave its token every scope")
	}
	_, err := ParseTokenFile([]byte("cGFkZGVkIGJhc2U2NCB0b2tlbg=="))
	require.NoError(t, err)
}

func FuzzParseTokenFile(f *testing.F) {
	f.Add("0123456789abcdef name=a scopes=read\n")
	f.Fuzz(func(t *testing.T, content string) {
		tokens, _ := ParseTokenFile([]byte(content))
		for _, token := range tokens {
			require.GreaterOrEqual(t, len(token.Secret), minTokenLength)
			require.False(t, token.Permits(ScopeAdmin))
		}
	})
}
