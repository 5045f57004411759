package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/api/auth"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	timestampLayout    = "20060102T150405Z"
	unsignedPayload    = "UNSIGNED-PAYLOAD"
	// A client chooses the region in a scope.
	maxSigningKeys      = 4096
	maxCachedScopeBytes = 128
)

var emptySHA256 = hashToHex(nil)

// signatureClaim is a SigV4 signature as a request states it.
type signatureClaim struct {
	// credential is ACCESS_KEY/DATE/REGION/s3/aws4_request.
	credential, signedHeaders, signature, payloadHash string
	signedAt                                          time.Time
}

// signer verifies the signature of a request, and then the chain of signatures of its chunks.
type signer struct {
	key                                 []byte
	timestamp, scope, previousSignature string
}

// signingKeyID has all that a signing key derives from.
type signingKeyID struct{ secretKey, scope string }

// signingKeys saves four of a request's five HMACs. The zero value is empty.
type signingKeys struct {
	mutex sync.RWMutex
	keys  map[signingKeyID][]byte
}

func (s *signingKeys) getKey(secretKey, scope string) []byte {
	s.mutex.RLock()
	key := s.keys[signingKeyID{secretKey, scope}]
	s.mutex.RUnlock()
	if key != nil {
		return key
	}
	key = []byte("AWS4" + secretKey)
	for component := range strings.SplitSeq(scope, "/") {
		key = computeHMAC(sha256.New, key, component)
	}
	if len(scope) > maxCachedScopeBytes {
		return key
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keys == nil || len(s.keys) == maxSigningKeys {
		s.keys = map[signingKeyID][]byte{}
	}
	s.keys[signingKeyID{secretKey, strings.Clone(scope)}] = key // scope is part of the request's header
	return key
}

func computeHMAC(newHash func() hash.Hash, key []byte, text string) []byte {
	state := hmac.New(newHash, key)
	state.Write([]byte(text))
	return state.Sum(nil)
}

func hashToHex(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

// verifyLines checks the signature of a string to sign that ends with lines.
func (s *signer) verifyLines(signature, algorithm string, lines ...string) error {
	text := algorithm + "\n" + s.timestamp + "\n" + s.scope + "\n" + strings.Join(lines, "\n")
	if !hmac.Equal([]byte(signature), hex.AppendEncode(nil, computeHMAC(sha256.New, s.key, text))) {
		return errSignatureMismatch
	}
	s.previousSignature = signature
	return nil
}

func (s *signer) verifyChunk(signature string, digest []byte) error {
	return s.verifyLines(signature, signatureAlgorithm+"-PAYLOAD", s.previousSignature, emptySHA256, hex.EncodeToString(digest))
}

func (s *signer) verifyTrailer(signature string, trailer field) error {
	return s.verifyLines(signature, signatureAlgorithm+"-TRAILER", s.previousSignature, hashToHex([]byte(trailer.name+":"+trailer.value+"\n")))
}

// headerCDNRequestID is added by CloudFront to requests that others have signed, and has no effect.
const headerCDNRequestID = "x-amz-cf-id"

// findSigner takes a signatureClaim.credential, with any region.
func (r *request) findSigner(claimed string, signedAt time.Time) (auth.Credential, *signer, error) {
	timestamp := signedAt.UTC().Format(timestampLayout)
	date, _, _ := strings.Cut(timestamp, "T")
	accessKey, scope, _ := strings.Cut(claimed, "/")
	if !strings.HasPrefix(scope, date+"/") || !strings.HasSuffix(scope, "/s3/aws4_request") || strings.Count(scope, "/") != 3 {
		return auth.Credential{}, nil, newBadRequest("AuthorizationHeaderMalformed", "the credential's scope is %q, expected %s/REGION/s3/aws4_request", scope, date)
	}
	credential, err := r.findCredential(accessKey)
	return credential, &signer{key: r.signingKeys.getKey(credential.Secret, scope), timestamp: timestamp, scope: scope}, err
}

func (r *request) verifySignature(claim signatureClaim) (credential auth.Credential, err error) {
	if credential, r.signer, err = r.findSigner(claim.credential, claim.signedAt); err != nil {
		return credential, err
	}
	signedNames := strings.Split(claim.signedHeaders, ";")
	if !slices.IsSorted(signedNames) || len(slices.Compact(slices.Clone(signedNames))) != len(signedNames) {
		return credential, newBadRequest("AuthorizationHeaderMalformed", "SignedHeaders must be sorted, and name each header once")
	}
	for name := range r.header {
		if (name == "host" || strings.HasPrefix(name, amzPrefix) && name != headerContentSHA256 && name != headerCDNRequestID) && !slices.Contains(signedNames, name) {
			return credential, newAccessDenied("header %s is not signed", name)
		}
	}
	return credential, r.signer.verifyLines(claim.signature, signatureAlgorithm, hashToHex(r.formatCanonicalRequest(signedNames, claim)))
}

func (r *request) formatCanonicalRequest(signedNames []string, claim signatureClaim) []byte {
	parameters := make([]field, 0, len(r.query))
	for name, value := range r.query {
		parameters = append(parameters, field{escapeComponent(name), escapeComponent(value)})
	}
	sortFields(parameters)
	pairs := make([]string, len(parameters))
	for index, parameter := range parameters {
		pairs[index] = parameter.name + "=" + parameter.value
	}
	lines := []string{r.method, escapePath(r.path), strings.Join(pairs, "&")}
	for _, name := range signedNames {
		words := strings.FieldsFunc(r.header[name], func(character rune) bool { return character == ' ' || character == '\t' })
		lines = append(lines, name+":"+strings.Join(words, " "))
	}
	return []byte(strings.Join(append(lines, "", claim.signedHeaders, claim.payloadHash), "\n"))
}

// escapeComponent percent-encodes all but the unreserved characters of RFC 3986.
func escapeComponent(text string) string {
	return strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
}

func escapePath(path string) string { return strings.ReplaceAll(escapeComponent(path), "%2F", "/") }
