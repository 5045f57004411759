package objectid

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestExpiringIDHasOneSpellingAndItsMACCoversTheExpiry(t *testing.T) {
	signer := NewSigner(cluster.Key{})
	id := signer.Sign(ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: 2}, Size: 3, Checksum: 4, MediaCode: 1, ExpiresUnix: 1_800_000_000})
	text := id.String()
	require.Equal(t, "0000000000000001-eaaaaaacaaaaaaadaaaaababnne5eah6po2eompadmsidky", text)
	require.Equal(t, text, Pattern.FindString("/"+text+".jpg"))
	parsed, err := Parse(text)
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	for index := range len(text) {
		_, err := Parse(text[:index])
		require.ErrorIs(t, err, ErrMalformed)
		for _, digit := range base32Alphabet {
			changed := text[:index] + string(digit) + text[index+1:]
			parsed, err := Parse(changed)
			require.Equal(t, changed == text, err == nil && signer.Verify(parsed), changed)
		}
	}
}
