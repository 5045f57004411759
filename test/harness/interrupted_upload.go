package harness

import (
	"fmt"
	"net/http"
)

// UploadWithFault calls injectFault between the two chunks of a tus upload, both of which must succeed. getID asks for the
// upload's object, as a client that resumes does.
func (c *Cluster) UploadWithFault(url, content string, injectFault func()) (getID func() string) {
	requests, offset := RegisterSet{cluster: c}, len(content)/2
	url += requests.sendRequest(http.MethodPost, url+"/v1/uploads", "", "Tus-Resumable", "1.0.0", "Upload-Length", fmt.Sprint(len(content))).Get("Location")
	headers := []string{"Tus-Resumable", "1.0.0", "Content-Type", "application/offset+octet-stream", "Upload-Offset"}
	requests.sendRequest(http.MethodPatch, url, content[:offset], append(headers, "0")...)
	injectFault()
	requests.sendRequest(http.MethodPatch, url, content[offset:], append(headers, fmt.Sprint(offset))...)
	return func() string {
		return requests.sendRequest(http.MethodHead, url, "", "Tus-Resumable", "1.0.0").Get("Haystore-Object-Id")
	}
}
