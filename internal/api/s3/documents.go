package s3

import (
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
)

// Documents are the bodies that are not objects. document_memory.go bounds their memory.

// readDocument returns the verified body. It may be called once, and its memory is charged until the handler returns.
func (r *request) readDocument(limit int64) ([]byte, error) {
	body, err := r.openPayload(limit)
	if err != nil {
		return nil, err
	}
	body.checkFinalSize = func(int64) error { return r.checkCredential() }
	capacity := limit
	if body.size >= 0 {
		capacity = body.size
	}
	// Only the bucket's tenant may take the space of a list.
	if capacity > maxConfigurationBytes {
		if err := r.loadBucket(); err != nil {
			return nil, err
		}
	}
	return r.receiveDocument(body, int(capacity))
}

func sendDocument(http *fasthttp.RequestCtx, status int, mediaType string, body *documentBody) {
	frontend.SetDocumentHeader(http, status, mediaType)
	httpserver.SetBody(http, body, int64(len(body.encoded)))
}

func (r *request) respondDocument(mediaType string, encoded []byte) error {
	sendDocument(r.http, fasthttp.StatusOK, mediaType, r.newDocumentBody(encoded))
	return nil
}
