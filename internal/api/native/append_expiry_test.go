package native

import (
	"net/http"
	"strings"
	"testing"
)

func TestAppendEndsOnceItsObjectHasExpired(t *testing.T) {
	f := newIdempotencyFixture(t)
	f.fakeWriter.pause.setClosed(true)
	defer f.fakeWriter.pause.setClosed(false)
	f.sendWithToken(http.MethodPost, "/v1/objects?ttl=1", strings.NewReader("x")).requireError(t, http.StatusBadRequest, "invalid_ttl")
}
