package client

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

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

// discardCorruptObject deletes an object that failed its check with mismatch, unless an earlier call may have created it.
func (c *Client) discardCorruptObject(ctx context.Context, id ID, mayPredateCall bool, mismatch error) error {
	if mayPredateCall {
		return finalError{fmt.Errorf("%w; object %s is kept, because an earlier call may have stored it", mismatch, id)}
	}
	return errors.Join(mismatch, c.Delete(ctx, id))
}
