package native

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeleteEvaluatesOrRefusesEachCondition(t *testing.T) {
	f := newIdempotencyFixture(t)
	stored := f.uploadObject(1000)
	for _, date := range []string{earlyDate, "yesterday"} {
		f.sendWithToken(http.MethodDelete, stored.path, nil, "If-Unmodified-Since", date).requireError(t, http.StatusPreconditionFailed, "precondition_failed")
	}
	for name, value := range map[string]string{"If-Unmodified-Since": earlyDate, "If-Match": `"other"`, "If-None-Match": "*"} {
		batch := strings.NewReader(`{"ids": ["` + stored.id.String() + `"]}`)
		f.sendWithToken(http.MethodPost, "/v1/deletes", batch, name, value).requireError(t, http.StatusPreconditionFailed, "precondition_failed")
	}
	modified := f.getObject(stored).header.Get("Last-Modified")
	f.requireContent(stored)

	for range 2 {
		require.Equal(t, http.StatusNoContent, f.sendWithToken(http.MethodDelete, stored.path, nil, "If-Unmodified-Since", modified).status)
	}
	f.getObject(stored).requireError(t, http.StatusNotFound, "not_found")
}
