package objectid

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
)

// goldenID stands for the IDs that applications have stored. It must parse and verify in every later version.
const goldenID = "0123456789abcdef-ciaqeayeaudaocajbifqydic33zexn4wdrah44h5"

var testSigner = NewSigner(cluster.Key{Secret: [32]byte{1, 2, 3}})

func TestFormatIsPinned(t *testing.T) {
	id := testSigner.Sign(ID{
		Needle:     cluster.NeedleKey{Volume: 0x0123456789abcdef, Sequence: 0x01020304},
		IsManifest: true, Size: 0x0506070809, Checksum: 0x0a0b0c0d, MediaCode: FindMediaCode("image/jpeg"),
	})
	require.Equal(t, goldenID, id.String())
}

func TestMediaCodesArePinned(t *testing.T) {
	require.Equal(t, "a409ad577b2cd7d451829caff0da3ff058372100031db03dd59e800e862706b9", fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(mediaTypes, "\n")))))
	for code, mediaType := range mediaTypes {
		require.EqualValues(t, code, FindMediaCode(mediaType))
		require.Equal(t, mediaType, GetMediaType(uint8(code)))
	}
	require.Zero(t, FindMediaCode("IMAGE/JPEG"))
	require.Empty(t, GetMediaType(uint8(len(mediaTypes))))
}

func TestIDsRoundTripAndVerifyOnlyUnderTheirKey(t *testing.T) {
	otherSigner := NewSigner(cluster.Key{Secret: [32]byte{1, 2, 4}})
	rapid.Check(t, func(r *rapid.T) {
		id := ID{
			Needle:     cluster.NeedleKey{Volume: cluster.VolumeID(rapid.Uint64().Draw(r, "volume")), Sequence: cluster.Sequence(rapid.Uint32().Draw(r, "sequence"))},
			IsManifest: rapid.Bool().Draw(r, "isManifest"),
			Size:       rapid.Int64Range(0, MaxSize).Draw(r, "size"),
			Checksum:   rapid.Uint32().Draw(r, "checksum"),
			MediaCode:  rapid.Uint8().Draw(r, "mediaCode"),
		}
		if id.MediaCode == 0 {
			id.MediaTypeLength = rapid.Uint8Min(1).Draw(r, "mediaTypeLength")
		}
		id = testSigner.Sign(id)
		text := id.String()
		require.LessOrEqual(r, len(text), 64)
		require.Equal(r, text, url.QueryEscape(text))
		require.True(r, strings.HasPrefix(text, id.Needle.Volume.String()+"-"))
		parsed, err := Parse(text)
		require.NoError(r, err)
		require.Equal(r, id, parsed)
		require.True(r, testSigner.Verify(parsed))
		require.False(r, otherSigner.Verify(parsed))
	})
}

func TestEverySingleCharacterChangeIsRefused(t *testing.T) {
	for position := range Length {
		for character := range 256 {
			changed := []byte(goldenID)
			changed[position] = byte(character)
			id, err := Parse(changed)
			require.Equal(t, string(changed) == goldenID, err == nil && testSigner.Verify(id), "%q", changed)
		}
	}
	for _, text := range []string{"", goldenID[1:], goldenID + "a", strings.ToUpper(goldenID)} {
		_, err := Parse(text)
		require.ErrorIs(t, err, ErrMalformed)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(goldenID)
	f.Add("0123456789abcdef-" + strings.Repeat("\n", 40))
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := Parse(text); err == nil {
			require.Equal(t, text, id.String())
		}
	})
}
