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

// isV2Parameter reports whether name is one that Signature Version 2 signs. The signed text joins decoded names and
// values, so only a closed set of names makes it unambiguous.
func isV2Parameter(name string) bool {
	return slices.Contains([]string{
		"acl", "partNumber", "tagging", "uploadId", "uploads", "versionId",
		overridePrefix + "cache-control", overridePrefix + "content-disposition", overridePrefix + "content-encoding",
		overridePrefix + "content-language", overridePrefix + "content-type", overridePrefix + "expires",
	}, name)
}

// hidesV2Parameter reports whether value has the same signed text as a shorter value followed by another parameter.
func hidesV2Parameter(value string) bool {
	return slices.ContainsFunc(strings.Split(value, "&")[1:], func(pair string) bool {
		name, _, _ := strings.Cut(pair, "=")
		return isV2Parameter(name)
	})
}

// formatV2Resource returns the last line of the signed text.
func (r *request) formatV2Resource() (string, error) {
	resource, separator := escapePath(r.path), "?"
	if r.isVirtualHosted {
		resource = "/" + r.bucketName + resource
	}
	for _, name := range slices.Sorted(maps.Keys(r.query)) {
		if r.hasParameter("uploadId") && (name == "max-parts" || name == "part-number-marker") {
			continue // version 2 does not sign them, and they only narrow ListParts
		}
		value := r.query[name]
		if !isV2Parameter(name) || hidesV2Parameter(value) {
			return "", newAccessDenied("Signature Version 2 cannot sign query parameter %q with this value; use version 4", name)
		}
		if resource, separator = resource+separator+name, "&"; value != "" {
			resource += "=" + value
		}
	}
	return resource, nil
}

func verifyV2Signature(credential auth.Credential, signature, text string) error {
	if !hmac.Equal([]byte(signature), base64.StdEncoding.AppendEncode(nil, computeHMAC(sha1.New, []byte(credential.Secret), text))) {
		return errSignatureMismatch
	}
	return nil
}

// verifyV2URL checks a URL with Signature Version 2, which boto3 presigns unless it is configured otherwise.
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
		if strings.HasPrefix(name, amzPrefix) && name != headerCDNRequestID {
			if err := checkField(field{name, r.header[name]}); err != nil { // a line break would hide the next field
				return credential, err
			}
			lines = append(lines, name+":"+r.header[name])
		}
	}
	signedResource, err := r.formatV2Resource()
	if err != nil {
		return credential, err
	}
	if err := verifyV2Signature(credential, signature, strings.Join(append(lines, signedResource), "\n")); err != nil {
		return credential, err
	}
	end := time.Unix(int64(expiresUnix), 0)
	return credential, r.checkSignatureValidity(end.Add(-maxURLLifetime), end)
}
