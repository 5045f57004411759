package native

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/ledger"
	"github.com/mipic/haystore/internal/protocol"
)

func TestOneTenantCannotFillTheLedgerAndAFullOneIsReported(t *testing.T) {
	f := newIdempotencyFixture(t)
	unreported := ledger.New(1, nil) // never runs
	addFailuresWhile := func(tenant cluster.TenantID, check func() error) {
		for check() == nil {
			entry := unreported.NewEntry(metadata.UploadOrigin{})
			entry.AddAttempt(objectid.ID{Tenant: tenant})
			entry.RecordOutcome(false)
		}
	}
	f.stopGateway()
	f.Objects.Ledger = unreported
	storeObject := func(tenant cluster.TenantID) error {
		upload, err := f.Objects.AdmitUpload(t.Context(), 0, 0)
		require.NoError(t, err)
		defer upload.Close()
		upload.Tenant = tenant
		_, err = upload.StoreObject(newTextContent(""))
		return err
	}
	addFailuresWhile(1, func() error { return unreported.CheckTenantShare(1) })
	require.ErrorContains(t, storeObject(1), "failed uploads of tenant 1")
	require.NoError(t, storeObject(2))

	addFailuresWhile(2, unreported.CheckCapacity)
	var heartbeat protocol.HeartbeatRequest
	f.FillHeartbeat(&heartbeat)
	require.Contains(t, heartbeat.Warnings, protocol.Warning{Text: "uploads are refused: " + unreported.CheckCapacity().Error()})
}

func TestFullLedgerFailsTheUploadReadiness(t *testing.T) {
	f := newIdempotencyFixture(t)
	var entries []*ledger.Entry
	for range 50_000 {
		entries = append(entries, f.Objects.Ledger.NewEntry(metadata.UploadOrigin{}))
		entries[len(entries)-1].AddAttempt(objectid.ID{MediaCode: 1})
	}
	f.directories[0].stop()
	for _, entry := range entries {
		entry.RecordOutcome(false)
	}
	refused := f.sendRequest(http.MethodGet, "/readyz/uploads", strings.NewReader(""))
	require.Contains(t, refused.getField(t, "message"), "failed uploads")
}
