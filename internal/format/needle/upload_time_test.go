package needle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

func TestOnlyAnIntactHeaderGivesAnUploadTime(t *testing.T) {
	const salt, uploadUnix = 7, 1_800_000_000
	key, builder := cluster.NeedleKey{Volume: 1, Sequence: 2}, NewRecordBuilder(0, "a/b")
	defer builder.Release()
	builder.Header.UploadUnixMilli = uploadUnix*1000 + 999
	require.NoError(t, builder.SetAttribute(AttributeUploadOrigin, []byte("value")))
	record := builder.Bind(key, salt)
	defer record.Release()
	require.False(t, ClearInvalidHeader(record.Bytes, key, salt))
	require.EqualValues(t, uploadUnix, GetUploadUnix(record.Bytes))

	require.True(t, ClearInvalidHeader(bytes.Clone(record.Bytes), cluster.NeedleKey{Volume: 1}, salt))
	for offset := range HeaderSize {
		corrupt := bytes.Clone(record.Bytes)
		corrupt[offset] ^= 1
		require.True(t, ClearInvalidHeader(corrupt, key, salt))
		require.Zero(t, GetUploadUnix(corrupt))
		require.Equal(t, record.Bytes[HeaderSize:], corrupt[HeaderSize:])
	}
}
