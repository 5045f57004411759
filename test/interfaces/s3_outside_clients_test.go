package interfaces

import (
	"errors"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func (f *s3Fixture) presignWithQuery(method, query string, signedAt time.Time) string {
	request := f.newRequest(method, "/key?X-Amz-Expires=300"+query, "")
	url, _, err := v4.NewSigner().PresignHTTP(f.t.Context(), f.key, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", signedAt)
	require.NoError(f.t, err)
	return url
}

// checkS3OutsideClients sends what the JavaScript SDK, CloudFront and browsers do.
func checkS3OutsideClients(t *testing.T, f *s3Fixture) {
	const checksumQuery = "&x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32="
	f.sendAnonymous("PUT", f.presignWithQuery("PUT", checksumQuery+"AAAAAQ%3D%3D", time.Now()), "text").requireResult(400, "BadDigest")
	f.sendAnonymous("PUT", f.presignWithQuery("PUT", checksumQuery+"AAAAAA%3D%3D", time.Now()), "text").requireResult(200, "")

	f.sendAnonymous("GET", f.presignWithQuery("GET", "", time.Now()), "", "X-Amz-Cf-Id", "request").requireResult(200, "text")
	f.publishPrefix("")
	f.sendAnonymous("GET", "/key", "", "X-Amz-Cf-Id", "request", "Authorization", "Bearer session").requireResult(200, "text")

	upload, err := f.sites[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("parts")})
	require.NoError(t, err)
	uploadPath := "/parts?uploadId=" + *upload.UploadId
	for _, number := range []string{"1", "2"} {
		f.sendSigned("PUT", uploadPath+"&partNumber="+number, "part").requireResult(200, "")
	}
	require.Contains(t, f.sendSigned("GET", uploadPath+"&max-parts=1", "").body, "<NextPartNumberMarker>1<")
	lastPage := f.sendSigned("GET", uploadPath+"&part-number-marker=1", "").body
	require.Contains(t, lastPage, "<PartNumber>2<")
	require.NotContains(t, lastPage, "NextPartNumberMarker")

	f.sendSigned("PUT", "?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>PUT</AllowedMethod></CORSRule></CORSConfiguration>").requireResult(200, "")
	expired := f.presignWithQuery("PUT", "", time.Now().Add(-10*time.Minute))
	harness.WaitUntil(t, "the refusal has a CORS header", func() error { // its lookup has a short timeout
		if f.sendAnonymous("PUT", expired, "text", "Origin", "https://app.example").requireResult(403, "AccessDenied").header.Get("Access-Control-Allow-Origin") != "*" {
			return errors.New("the response lacks Access-Control-Allow-Origin")
		}
		return nil
	})
}
