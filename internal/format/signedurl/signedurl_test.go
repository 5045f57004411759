package signedurl

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzOnlyTheSignedPermissionVerifies(f *testing.F) {
	secrets := [][]byte{[]byte("new"), []byte("old")}
	signed := Upload{MaxSize: 10, ExpiresUnix: 20, ObjectTTLSeconds: 30, Nonce: "12345678", ContentType: "a/b; c=d&e"}
	_, query, _ := strings.Cut(signed.SignPath(secrets[1]), "?")
	f.Add(query)
	for _, field := range []string{"max_size=", "expires=", "object_ttl=", "nonce=", "content_type=", "signature="} {
		f.Add(strings.Replace(query, field, field+"1", 1))
		f.Add(strings.Replace(query, field, "x=", 1))
	}
	f.Fuzz(func(t *testing.T, altered string) {
		if verified, isValid := VerifyUpload(altered, secrets); isValid || altered == query {
			require.True(t, isValid)
			require.Equal(t, signed, verified)
		}
		_, isValid := VerifyUpload(altered, secrets[:1])
		require.False(t, isValid)
	})
}
