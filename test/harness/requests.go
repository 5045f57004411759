package harness

import (
	"errors"
	"fmt"

	"github.com/mipic/haystore/internal/lab/history"
)

// UploadWithTTL is UploadObject for an expiring object.
func (c *Cluster) UploadWithTTL(url string, size, ttlSeconds int64) (upload history.Event) {
	WaitUntil(c.T, "an upload with a TTL succeeds", func() error {
		if upload = c.Client.UploadObject(url, history.Content{Seed: c.LastSeed.Add(1), Size: size, TTLSeconds: ttlSeconds}); !upload.IsAcknowledged() {
			return errors.New(upload.String())
		}
		return nil
	})
	return upload
}

// WaitUntilReadStatus repeats a read until it has expectedStatus.
func (c *Cluster) WaitUntilReadStatus(url string, upload history.Event, expectedStatus int) {
	WaitUntil(c.T, fmt.Sprint("the read answers ", expectedStatus), func() error {
		if read := c.Client.GetObject(url, upload); read.Reply.Status != expectedStatus {
			return errors.New(read.String())
		}
		return nil
	})
}
