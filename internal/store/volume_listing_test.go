package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/protocol"
)

func TestVolumeListingHasTheSaltOfADamagedShard(t *testing.T) {
	f := startFixture(t)
	o := f.createWriteReplica(1, 2)
	f.ListShards(1)[0].MarkDamaged(errors.New("injected damage"))
	require.Equal(t, protocol.ListedVolume{ID: 1, Salt: o.request.Salt}, f.describeVolume(1))
}
