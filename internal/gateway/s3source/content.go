package s3source

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/mipic/haystore/internal/gateway/names"
)

// maxResumptions bounds the requests that follow a broken response without any progress between them.
const maxResumptions = 2

var errSilent = errors.New("timeout")

// Content reads a range of one version of an object. It continues a broken response with a further request, and returns
// the last bytes of a whole object only once they match its MD5 or checksum.
type Content struct {
	client      *Client
	ctx         context.Context
	name, etag  string
	offset, end int64
	// digest is nil unless etag is the MD5 of the bytes to read.
	digest hash.Hash
	// body is nil between responses. abort ends its request.
	body            io.ReadCloser
	abort           context.CancelCauseFunc
	resumptionCount int
	failure         error
}

// OpenRange returns the bytes from start up to, and excluding, end of a result of GetObject. It sends no request yet.
func (c *Client) OpenRange(ctx context.Context, object names.Object, start, end int64) *Content {
	return &Content{client: c, ctx: ctx, name: object.Name, etag: object.ETag, offset: start, end: end}
}

// sendRequest replaces body, and returns the library's error.
func (c *Content) sendRequest(input s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	c.Close()
	ctx, abort := context.WithCancelCause(c.ctx)
	defer time.AfterFunc(getPriority(ctx).callTimeout, func() { abort(errSilent) }).Stop()
	if input.Bucket, input.Key = &c.client.source.Bucket, &c.name; input.Range == nil {
		input.ChecksumMode = types.ChecksumModeEnabled
	}
	output, err := c.client.api.GetObject(ctx, &input, func(options *s3.Options) {
		if input.Range != nil { // some servers send the whole object's checksum with a range
			options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		}
	})
	if err != nil {
		abort(nil)
		return nil, err
	}
	c.body, c.abort = output.Body, abort
	return output, nil
}

// selectDigest follows the response with a whole object. S3's ETag is no MD5 after a multipart upload, or with SSE-KMS or SSE-C.
func (c *Content) selectDigest(output *s3.GetObjectOutput) {
	isEncrypted := output.SSECustomerAlgorithm != nil || output.ServerSideEncryption != "" && output.ServerSideEncryption != types.ServerSideEncryptionAes256
	if decoded, err := hex.DecodeString(c.etag); err == nil && len(decoded) == md5.Size && !isEncrypted {
		c.digest = md5.New()
	}
}

func (c *Content) requestRest() error {
	output, err := c.sendRequest(s3.GetObjectInput{Range: new(fmt.Sprintf("bytes=%d-%d", c.offset, c.end-1))})
	if err != nil {
		return c.client.describeError(err)
	}
	start, _, err := getPosition(output)
	if err == nil && (start != c.offset || unquoteETag(output.ETag) != c.etag) {
		return newError(false, "answered a read with another range or ETag")
	}
	return err
}

// readBody returns at least one byte or an error.
func (c *Content) readBody(destination []byte) (int, error) {
	abort := c.abort
	defer time.AfterFunc(getPriority(c.ctx).silenceTimeout, func() { abort(errSilent) }).Stop()
	for {
		if count, err := c.body.Read(destination); count > 0 || err != nil {
			return count, err
		}
	}
}

func (c *Content) Read(destination []byte) (count int, _ error) {
	for c.failure == nil && count == 0 && len(destination) > 0 {
		if c.offset == c.end {
			return 0, io.EOF
		}
		if count, c.failure = c.readOnce(destination[:min(int64(len(destination)), c.end-c.offset)]); c.failure != nil {
			return 0, c.failure
		}
	}
	return count, c.failure
}

// readOnce returns neither bytes nor an error if the response has broken and may be continued.
func (c *Content) readOnce(destination []byte) (int, error) {
	if c.body == nil {
		if err := c.requestRest(); err != nil {
			return 0, err
		}
	}
	count, err := c.readBody(destination)
	if c.offset += int64(count); c.digest != nil {
		c.digest.Write(destination[:count])
	}
	if count > 0 {
		c.resumptionCount = 0
	}
	if c.offset == c.end {
		return count, c.verifyContent(err)
	} else if err == nil {
		return count, nil
	}
	c.Close()
	if c.resumptionCount++; c.resumptionCount > maxResumptions || c.ctx.Err() != nil {
		return 0, c.client.describeError(fmt.Errorf("%d bytes are missing: %w", c.end-c.offset, err))
	}
	return count, nil
}

// verifyContent takes the error of the last read. The library compares a checksum when it meets the end of the body.
func (c *Content) verifyContent(err error) error {
	if err == nil {
		_, err = c.readBody(make([]byte, 1))
	}
	if c.Close(); err != nil && !errors.Is(err, io.EOF) {
		return c.client.describeError(err)
	}
	if c.digest != nil && !strings.EqualFold(hex.EncodeToString(c.digest.Sum(nil)), c.etag) {
		return newError(false, "sent content whose MD5 differs from its ETag")
	}
	return nil
}

// drainAndClose keeps the connection of a response with at most one byte.
func (c *Content) drainAndClose() {
	if _, err := c.readBody(make([]byte, 2)); err == nil {
		_, _ = c.readBody(make([]byte, 1))
	}
	c.Close()
}

// Close ends the current request. It may be repeated.
func (c *Content) Close() {
	if c.body != nil {
		_ = c.body.Close() // nothing further is read
		c.abort(nil)
		c.body = nil
	}
}
