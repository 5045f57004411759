package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
)

const parameterV2AccessKey = "AWSAccessKeyId"

// verifyV2URL checks a URL with Signature Version 2, which boto3 presigns unless it is configured otherwise. That
// version signs only known parameters. Here all count as signed, so none can be added to a URL.
func (r *request) verifyV2URL() (auth.Credential, error) {
	credential, err := r.findCredential(r.query[parameterV2AccessKey])
	if err != nil {
		return credential, err
	}
	signature, expires := r.query["Signature"], r.query["Expires"]
	expiresUnix, err := strconv.ParseUint(expires, 10, 40)
	if err != nil || r.key == "" {
		return credential, newAccessDenied("a URL with Signature Version 2 must name an object, and have Expires in Unix seconds")
	}
	r.removeParameters(parameterV2AccessKey, "Signature", "Expires", headerContentType, headerContentMD5)
	if err := r.moveParametersToHeader(); err != nil {
		return credential, err
	}
	lines := []string{r.method, r.header[headerContentMD5], r.header[headerContentType], expires}
	for _, name := range slices.Sorted(maps.Keys(r.header)) {
		if strings.HasPrefix(name, amzPrefix) {
			if err := checkField(field{name, r.header[name]}); err != nil { // a line break would hide the next field
				return credential, err
			}
			lines = append(lines, name+":"+r.header[name])
		}
	}
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(r.query)) {
		if value := r.query[name]; value != "" {
			name += "=" + value
		}
		pairs = append(pairs, name)
	}
	signedResource := escapePath(r.path)
	if len(pairs) > 0 {
		signedResource += "?" + strings.Join(pairs, "&")
	}
	expected := computeHMAC(sha1.New, []byte(credential.Secret), strings.Join(append(lines, signedResource), "\n"))
	if !hmac.Equal([]byte(signature), base64.StdEncoding.AppendEncode(nil, expected)) {
		return credential, errSignatureMismatch
	}
	end := time.Unix(int64(expiresUnix), 0)
	return credential, r.checkURLValidity(end.Add(-maxURLLifetime), end)
}
