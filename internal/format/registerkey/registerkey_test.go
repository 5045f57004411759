package registerkey

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/signedurl"
)

// The expected value is from: printf 'idempotency key\nexample' | sha256sum
func TestHashOfAnIdempotencyKeyIsStable(t *testing.T) {
	require.Equal(t, "60b74a9a0c10ad145ccf60ec86b93aa3", fmt.Sprintf("%x", HashIdempotencyKey([]byte("example"))))
}

func TestGeneratedKeysAndNoncesHaveTheRequestedHome(t *testing.T) {
	for index := range 64 {
		site, upload := cluster.Site(index%2), signedurl.Upload{MaxSize: 1, ContentType: "image/jpeg"}
		require.Equal(t, site, GetHomeSite(HashIdempotencyKey([]byte(GenerateIdempotencyKey(site)))))
		upload.Nonce = GenerateNonce(upload, time.Now(), site)
		require.NoError(t, upload.Validate())
		require.Equal(t, site, GetHomeSite(HashUploadURL(upload)))
	}
}
