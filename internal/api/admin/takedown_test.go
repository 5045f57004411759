package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/protocol"
)

func TestTakedownOmitsNamesWithDeletedContentFromTheSecondSite(t *testing.T) {
	firstOutcomes := []protocol.ObjectOutcome{
		{ID: "s3://bucket/deleted", State: protocol.ObjectDeleted, Detail: "original"},
		{ID: "s3://bucket/unconfirmed", State: protocol.ObjectPending, Detail: "deleted in site a; site b has not confirmed it"},
		{ID: "s3://bucket/remaining", State: protocol.ObjectPending, Detail: "the content original is deleted, but the key may remain: timeout"},
		{ID: "s3://bucket/absent", State: protocol.ObjectNeverIssued},
		{ID: "id", State: protocol.ObjectDeleted},
	}
	var description clusterfile.Cluster
	addSite := func(getOutcomes func(ids []string) []protocol.ObjectOutcome) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				list, err := decodeBody[idList](r)
				assert.NoError(t, err)
				assert.NoError(t, json.NewEncoder(w).Encode(getOutcomes(list.IDs)))
			}
		}))
		t.Cleanup(server.Close)
		description.Sites = append(description.Sites, clusterfile.Site{Nodes: []clusterfile.Process{{URL: server.URL}}})
	}
	addSite(func([]string) []protocol.ObjectOutcome { return firstOutcomes })
	addSite(func(ids []string) (outcomes []protocol.ObjectOutcome) {
		assert.Equal(t, []string{"s3://bucket/unconfirmed", "s3://bucket/absent", "id"}, ids)
		for _, id := range ids {
			outcomes = append(outcomes, protocol.ObjectOutcome{ID: id, State: protocol.ObjectDeleted, Detail: "second"})
		}
		return outcomes
	})
	var ids []string
	var expected []protocol.ObjectOutcome
	for _, outcome := range firstOutcomes {
		ids, expected = append(ids, outcome.ID), append(expected, protocol.ObjectOutcome{ID: outcome.ID, State: protocol.ObjectDeleted, Detail: "second"})
	}
	expected[0], expected[2] = firstOutcomes[0], firstOutcomes[2]
	outcomes, err := NewClient(&description).TakeDownObjects(t.Context(), ids)
	require.NoError(t, err)
	require.Equal(t, expected, outcomes)
}
