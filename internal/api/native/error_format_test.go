package native

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/frontend"
)

func TestInvalidRequestTargetIsAClientError(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	for _, line := range []string{"GET /100%", "OPTIONS *"} {
		f.dialGateway().sendText("%s HTTP/1.1\r\nHost: test\r\n\r\n", line).readResponse().requireError(t, http.StatusBadRequest, "malformed_request")
	}
}

func TestEveryDocumentedStatusHasItsOwnCounter(t *testing.T) {
	rows := regexp.MustCompile(`(?m)^\| (\d{3}) \|`).FindAllStringSubmatch(loadManual(), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		status, _ := strconv.Atoi(row[1])
		require.Contains(t, frontend.CountedStatuses, status)
	}
}

func TestBatchDeleteRefusesAnyOtherBody(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fixtureOptions{})
	stored := f.uploadObject(1)
	for _, body := range []string{`{"ids":[ID],"dry_run":true}`, `{"dry_run":true,"ids":[ID]}`, `{"ids":[],"ids":[ID]}`, `{"ids":[ID,null]}`, `{"ids":[ID]}{}`, `{"ids":[ID]`} {
		body = strings.Replace(body, "ID", strconv.Quote(stored.id.String()), 1)
		f.sendWithToken(http.MethodPost, "/v1/deletes", strings.NewReader(body)).requireError(t, http.StatusBadRequest, "invalid_batch")
	}
	f.requireContent(stored)
}
