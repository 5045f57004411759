package harness

import (
	"fmt"
	"net/http"
	"path"
)

// UploadInTwoChunks returns the ID of a resumable upload whose halves go to different gateways.
func (c *Cluster) UploadInTwoChunks(urls [2]string, content string) (id string) {
	requests := RegisterSet{cluster: c}
	upload := requests.sendRequest(http.MethodPost, urls[0]+"/v1/uploads", "", "Tus-Resumable", "1.0.0", "Upload-Length", fmt.Sprint(len(content))).Get("Location")
	bounds := []int{0, len(content) / 2, len(content)}
	for index, url := range urls {
		id = requests.sendRequest(http.MethodPatch, url+upload, content[bounds[index]:bounds[index+1]],
			"Tus-Resumable", "1.0.0", "Upload-Offset", fmt.Sprint(bounds[index]), "Content-Type", "application/offset+octet-stream").Get("Haystore-Object-Id")
	}
	return id
}

// UploadWithOneKey sends content to both gateways with the same Idempotency-Key, and returns its ID.
func (c *Cluster) UploadWithOneKey(urls [2]string, content string) (id string) {
	key := fmt.Sprint(c.LastSeed.Add(1))
	for _, url := range urls {
		id = c.UploadWithKey(url, key, content)
	}
	return id
}

// UploadWithKey sends content with an Idempotency-Key, and returns its ID.
func (c *Cluster) UploadWithKey(url, key, content string) (id string) {
	requests := RegisterSet{cluster: c}
	return path.Base(requests.sendRequest(http.MethodPost, url+"/v1/objects", content, "Idempotency-Key", key).Get("Location"))
}
