package objects

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

func TestAdoptedLosersDisplaceNoWithdrawnObject(t *testing.T) {
	service := &Service{}
	service.Logger = slog.New(slog.DiscardHandler)
	reconciler, own := newUploadReconciler(service), &proposedObject{}
	for range maxWithdrawnCount + 1 {
		_, err := reconciler.AdoptLoser(t.Context(), protocol.LosingObject{ID: objectid.ID{MediaCode: 1}.FormatUnsigned()})
		require.NoError(t, err)
	}
	reconciler.withdrawObject(own)
	withdrawn := reconciler.listWithdrawn()
	require.Equal(t, maxWithdrawnCount+1, len(withdrawn))
	require.Same(t, own, withdrawn[maxWithdrawnCount])
}
