package client

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"path"

	"github.com/mipic/haystore/internal/format/uploadtoken"
	"github.com/mipic/haystore/internal/sys/contextio"
)

const checksumBufferSize = 64 << 10

var errBodyChanged = errors.New("the body changed during its upload")

// computeChecksum returns the CRC32C of a source that has no stream.
func (s uploadSource) computeChecksum(ctx context.Context) (uint32, error) {
	attempt, buffer := s.openAttempt(), make([]byte, min(s.getSize(), checksumBufferSize))
	for reader := contextio.NewReader(ctx, attempt); ; {
		if size, checksum, _ := attempt.getProgress(); size == s.getSize() {
			return checksum, nil
		}
		if _, err := reader.Read(buffer); err != nil {
			return 0, err
		}
	}
}

func formatContentDigest(checksum uint32) string {
	return "crc32c=:" + base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum)) + ":"
}

type uploadReply struct {
	ID    ID
	ETag  string
	token string
}

// fetchUploadReply compares the response's two copies of the ID, whose checksum covers only the content.
func (c *Client) fetchUploadReply(ctx context.Context, gateway gateway, upload request) (reply uploadReply, _ error) {
	response, err := c.sendRequest(ctx, gateway, upload)
	if err == nil {
		err = decodeReply(gateway, response, &reply)
	}
	if err != nil {
		return reply, err
	}
	reply.token = response.Header.Get(uploadtoken.TokenHeader)
	location := response.Header.Get("Location")
	if location != "" && path.Base(location) != string(reply.ID) {
		return reply, fmt.Errorf("%w: the ID in the reply of %s differs from its Location", ErrChecksum, gateway.url)
	}
	if _, err := reply.ID.decode(); err != nil && location != "" { // a retry would store another object with such an ID
		return reply, finalError{fmt.Errorf("%s stored the object, but this client may be too old for its ID: %w", gateway.url, err)}
	}
	return reply, nil
}

// discardCorruptObject deletes an object that failed its check with mismatch, unless an earlier call may have created it.
func (c *Client) discardCorruptObject(ctx context.Context, id ID, mayPredateCall bool, mismatch error) error {
	if mayPredateCall {
		return finalError{fmt.Errorf("%w; object %s is kept, because an earlier call may have stored it", mismatch, id)}
	}
	return errors.Join(mismatch, c.Delete(ctx, id))
}
