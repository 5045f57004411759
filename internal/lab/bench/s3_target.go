package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/locations"
)

const (
	s3BucketPath = "/bench"
	// unsignedPayload is what SDKs send over HTTPS.
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// S3Target sends each request once, with a version 4 signature, for a random key of one bucket. Use it with RouteAny.
type S3Target struct {
	*HaystoreTarget
	credentials aws.Credentials
	signer      *v4.Signer
}

// NewS3Target returns the target for the gateways of native. Call CreateBucket before the first upload.
func NewS3Target(native *HaystoreTarget, token string) *S3Target {
	return &S3Target{native, aws.Credentials{AccessKeyID: auth.DeriveAccessKey(token), SecretAccessKey: token}, v4.NewSigner()}
}

// formatSignature returns the header lines that authenticate a request.
func (t *S3Target) formatSignature(method, url string) (string, error) {
	request, err := http.NewRequestWithContext(context.Background(), method, url, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	if err := t.signer.SignHTTP(request.Context(), t.credentials, request, unsignedPayload, "s3", "us-east-1", time.Now()); err != nil {
		return "", err
	}
	var lines strings.Builder
	err = request.Header.Write(&lines)
	return lines.String(), err
}

// CreateBucket succeeds if the bucket exists.
func (t *S3Target) CreateBucket(gatewayURL string, timeout time.Duration) error {
	gateway, err := newServer(gatewayURL, timeout)
	if err != nil {
		return err
	}
	defer gateway.closeConnections()
	gateway.s3Target = t
	if err = gateway.Call(Request{Method: http.MethodPut, Path: s3BucketPath, Header: "Content-Length: 0\r\n"}, nil); errors.Is(err, StatusError(http.StatusConflict)) {
		return nil
	}
	return err
}

func (t *S3Target) Upload(servers Servers, payload Payload) (Reference, error) {
	object := Reference{Path: fmt.Sprintf("%s/%016x", s3BucketPath, payload.key)}
	return object, callAnyGateway(servers, Request{Method: http.MethodPut, Path: object.Path, Payload: &payload})
}

func (t *S3Target) Delete(servers Servers, object Reference) error {
	return callAnyGateway(servers, Request{Method: http.MethodDelete, Path: object.Path})
}

func (t *S3Target) Locate(Servers, *Server, string) (locations.Response, error) {
	return locations.Response{}, errors.New("the S3 API does not name the holders of an object")
}
