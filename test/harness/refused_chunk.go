package harness

import (
	"fmt"
	"net/http"

	"github.com/stretchr/testify/require"
)

// UploadWithRefusedLastChunk requires 503 for the second of two chunks. getID asks for the upload's object, as a
// client that resumes does.
func (c *Cluster) UploadWithRefusedLastChunk(url, content string) (getID func() string) {
	requests, offset := RegisterSet{cluster: c}, len(content)/2
	url += requests.sendRequest(http.MethodPost, url+"/v1/uploads", "", "Tus-Resumable", "1.0.0", "Upload-Length", fmt.Sprint(len(content))).Get("Location")
	headers := []string{"Tus-Resumable", "1.0.0", "Content-Type", "application/offset+octet-stream", "Upload-Offset"}
	requests.sendRequest(http.MethodPatch, url, content[:offset], append(headers, "0")...)
	status, _ := requests.sendAttempt(http.MethodPatch, url, content[offset:], append(headers, fmt.Sprint(offset))...)
	require.Equal(c.T, http.StatusServiceUnavailable, status)
	return func() string {
		return requests.sendRequest(http.MethodHead, url, "", "Tus-Resumable", "1.0.0").Get("Haystore-Object-Id")
	}
}
