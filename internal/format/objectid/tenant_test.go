package objectid_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
)

func TestEveryTenantSurvivesNeedleAndID(t *testing.T) {
	const salt = 7
	signer, key := objectid.NewSigner(cluster.GenerateKey(cluster.SiteA)), cluster.NeedleKey{Volume: 1, Sequence: cluster.SequenceLimit - 1}
	for expiresUnix, length := range map[uint32]int{0: objectid.Length, 2_000_000_000: objectid.MaxLength} {
		for tenant := range cluster.MaxTenantID + 1 {
			builder := needle.NewRecordBuilder(0, "")
			builder.Header.Kind, builder.Header.MediaCode, builder.Header.ExpiresUnix, builder.Header.Tenant = needle.KindManifest, 1, expiresUnix, tenant
			record := builder.Bind(key, salt)
			header, err := needle.VerifyRecord(record.Bytes, key, salt)
			require.NoError(t, err)
			record.Release()
			builder.Release()
			unsigned := objectid.FromHeader(header)
			require.Equal(t, objectid.ID{Needle: key, IsManifest: true, MediaCode: 1, ExpiresUnix: expiresUnix, Tenant: tenant}, unsigned)

			id := signer.Sign(unsigned)
			parsed, err := objectid.Parse(objectid.Pattern.FindString(id.String() + "aaaaaaaa"))
			require.NoError(t, err)
			require.Equal(t, id, parsed)
			require.Len(t, id.String(), length)
			listed, err := objectid.ParseUnsignedList(objectid.AppendUnsigned(nil, id, id))
			require.NoError(t, err)
			require.Equal(t, []objectid.ID{unsigned, unsigned}, listed)
		}
	}
}

func TestMACCoversTenant(t *testing.T) {
	signer := objectid.NewSigner(cluster.GenerateKey(cluster.SiteA))
	issued := signer.Sign(objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: 2}, MediaCode: 1, Tenant: 0xabc})
	for tenant := range cluster.MaxTenantID + 1 {
		changed := issued
		changed.Tenant = tenant
		require.Equal(t, tenant == issued.Tenant, signer.Verify(changed))
	}
}

func TestTenantFormatsArePinned(t *testing.T) {
	id := objectid.ID{Needle: cluster.NeedleKey{Volume: 1, Sequence: 0x010203}, IsManifest: true, MediaCode: 1, Tenant: 0xabc}
	require.Equal(t, []byte{0b10_1010_10, 0xbc, 1, 2, 3}, objectid.AppendUnsigned(nil, id)[8:13])
	id.ExpiresUnix = 1
	require.Equal(t, []byte{0b11_1010_10, 0xbc, 1, 2, 3}, objectid.AppendUnsigned(nil, id)[8:13])

	builder := needle.NewRecordBuilder(0, "")
	defer builder.Release()
	builder.Header.Kind, builder.Header.Tenant = needle.KindPart, id.Tenant
	record := builder.Bind(id.Needle, 0)
	defer record.Release()
	require.Equal(t, "NDL\x04\xa2", string(record.Bytes[:5]))
	require.Equal(t, []byte{3, 2, 1, 0xbc}, record.Bytes[16:20])
}
