package native

import (
	"net/http"
	"strings"
	"testing"

	"github.com/mipic/haystore/internal/format/signedurl"
)

func TestUploadEvaluatesOrRefusesEachCondition(t *testing.T) {
	f := newIdempotencyFixture(t)
	location := f.createTusUpload(signedurl.UploadsPath)
	for name, value := range map[string]string{"If-Unmodified-Since": earlyDate, "If-Match": `"other"`, "If-None-Match": "*"} {
		headers := []string{name, value, headerTusResumable, tusVersion, headerUploadOffset, "0", "Content-Type", tusContentType}
		responses := []response{
			f.sendRequest(http.MethodPatch, location, strings.NewReader("12"), headers...),
			f.sendRequest(http.MethodDelete, location, nil, headers...),
		}
		if name != "If-None-Match" {
			responses = append(responses, f.sendWithToken(http.MethodPost, objectsPath, strings.NewReader("12"), name, value), f.sendTusCreation(signedurl.UploadsPath, 2, name, value))
		}
		for _, refusal := range responses {
			refusal.requireError(t, http.StatusPreconditionFailed, "precondition_failed")
		}
	}
	f.sendTusRequest(http.MethodHead, location).requireOffset(t, 0)
	f.requireContent(f.uploadObject(2, "If-None-Match", "*"))
}
