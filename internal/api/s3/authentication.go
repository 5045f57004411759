package s3

import (
	"cmp"
	"net/mail"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
)

const (
	amzPrefix           = "x-amz-"
	headerDate          = "x-amz-date"
	headerContentSHA256 = "x-amz-content-sha256"
	parameterAlgorithm  = "X-Amz-Algorithm"
	parameterSignature  = "X-Amz-Signature"

	maxClockSkew   = 15 * time.Minute
	maxURLLifetime = 7 * 24 * time.Hour
)

var errSignatureMismatch = newError(fasthttp.StatusForbidden, "SignatureDoesNotMatch",
	"the signature does not match; check the secret key, and that no proxy changes Host, the path or a signed header")

func (r *request) isAnonymous() bool { return r.credential.Tenant == "" }

// authenticateClient sets credential if the request has a valid signature, and fails if it has an invalid one.
func (r *request) authenticateClient() (err error) {
	var credential auth.Credential
	hasHeader := strings.HasPrefix(r.header["authorization"], "AWS")
	isPresigned := r.hasParameter(parameterAlgorithm) || r.hasParameter(parameterV2AccessKey)
	switch {
	case r.method == fasthttp.MethodOptions, !hasHeader && !isPresigned: // a preflight has the query of the request that follows it
		return nil
	case hasHeader && isPresigned:
		return newInvalidArgument("a request must not have a signature in both Authorization and its query")
	case hasHeader:
		credential, err = r.verifyAuthorizationHeader()
	case r.hasParameter(parameterAlgorithm):
		credential, err = r.verifyPresignedURL()
	default:
		credential, err = r.verifyV2URL()
	}
	if err != nil {
		return err
	}
	if isPresigned && !credential.Permits(auth.ScopeSign) {
		return newAccessDenied("a presigned URL needs a key with the scope sign")
	}
	r.setCredential(credential)
	return r.moveParametersToHeader()
}

func (r *request) setCredential(credential auth.Credential) {
	r.credential = credential
	frontend.AttributeRequest(r.http, credential.Grant)
}

// moveParametersToHeader handles the S3 headers that a signer has put into the query.
func (r *request) moveParametersToHeader() error {
	for parameter, value := range r.query {
		if name := strings.ToLower(parameter); r.method == fasthttp.MethodPut && isEmptyContentChecksum(name, value) {
			delete(r.query, parameter) // the JavaScript SDK presigns it before there is any content
		} else if strings.HasPrefix(name, amzPrefix) {
			if r.hasHeader(name) && r.header[name] != value {
				return newInvalidArgument("%q has different values in the query and the header", name)
			}
			r.header[name] = value
			delete(r.query, parameter)
		}
	}
	return nil
}

func (r *request) removeParameters(parameters ...string) {
	for _, name := range parameters {
		delete(r.query, name)
	}
}

func (r *request) findCredential(accessKey string) (auth.Credential, error) {
	credential, err := r.server.Tenants.AuthenticateAccessKey(accessKey)
	switch {
	case err != nil, credential != auth.Credential{}:
		return credential, err
	case r.server.Tokens.HasReadFailure.Load():
		return credential, frontend.NewError(fasthttp.StatusServiceUnavailable, "unavailable", auth.ReadFailureMessage)
	}
	return credential, newError(fasthttp.StatusForbidden, "InvalidAccessKeyId", "the access key is unknown")
}

// checkCredential repeats the lookup of a signed request's key before a commit, since a body or a copy may take days.
func (r *request) checkCredential() error {
	credential, err := r.findCredential(auth.DeriveAccessKey(r.credential.Secret))
	if err == nil && (credential.TenantID != r.credential.TenantID || !credential.Permits(r.route.scope|r.addedScope)) {
		return errScopeMissing
	}
	return err
}

func (r *request) verifyAuthorizationHeader() (credential auth.Credential, err error) {
	members, isV4 := strings.CutPrefix(r.header["authorization"], signatureAlgorithm+" ")
	if !isV4 {
		return credential, newInvalidRequest("Authorization must use %s", signatureAlgorithm)
	}
	claim := signatureClaim{payloadHash: r.header[headerContentSHA256]}
	for member := range strings.SplitSeq(members, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(member), "="); name {
		case "Credential":
			claim.credential = value
		case "SignedHeaders":
			claim.signedHeaders = value
		case "Signature":
			claim.signature = value
		}
	}
	if claim.payloadHash == "" {
		if claim.payloadHash = emptySHA256; r.body.DeclaredSize != 0 {
			return credential, newInvalidRequest("a request with a body needs %s", headerContentSHA256)
		}
	}
	if claim.signedAt, err = parseRequestTime(cmp.Or(r.header[headerDate], r.header["date"])); err != nil {
		return credential, newAccessDenied("a signed request needs a valid %s or Date", headerDate)
	}
	if credential, err = r.verifySignature(claim); err != nil {
		return credential, err
	}
	if now, clockErr := r.server.GetURLTime(); now.Sub(claim.signedAt).Abs() > maxClockSkew {
		return credential, cmp.Or[error](clockErr, newError(fasthttp.StatusForbidden, "RequestTimeTooSkewed", "the request's time differs from the gateway's by more than %s", maxClockSkew))
	}
	return credential, nil
}

func parseRequestTime(text string) (time.Time, error) {
	if len(text) == len(timestampLayout) {
		return time.Parse(timestampLayout, text)
	}
	return mail.ParseDate(text)
}

func (r *request) verifyPresignedURL() (credential auth.Credential, err error) {
	signedAt, timeErr := time.Parse(timestampLayout, r.query["X-Amz-Date"])
	seconds, lifetimeErr := strconv.ParseUint(r.query["X-Amz-Expires"], 10, 31)
	lifetime := time.Duration(seconds) * time.Second
	if r.query[parameterAlgorithm] != signatureAlgorithm || timeErr != nil {
		return credential, newBadRequest("AuthorizationQueryParametersError", "a presigned URL needs X-Amz-Algorithm=%s and a valid X-Amz-Date", signatureAlgorithm)
	}
	if lifetimeErr != nil || lifetime > maxURLLifetime {
		return credential, newAccessDenied("X-Amz-Expires is %q, expected 1 to %d", r.query["X-Amz-Expires"], maxURLLifetime/time.Second)
	}
	claim := signatureClaim{
		credential: r.query["X-Amz-Credential"], signedHeaders: r.query["X-Amz-SignedHeaders"], signature: r.query[parameterSignature],
		signedAt: signedAt, payloadHash: cmp.Or(r.query["X-Amz-Content-Sha256"], r.header[headerContentSHA256], unsignedPayload),
	}
	r.removeParameters(parameterSignature)
	if credential, err = r.verifySignature(claim); err != nil {
		return credential, err
	}
	r.removeParameters(parameterAlgorithm, "X-Amz-Credential", "X-Amz-SignedHeaders", "X-Amz-Date", "X-Amz-Expires")
	return credential, r.checkSignatureValidity(signedAt, signedAt.Add(lifetime))
}

// checkSignatureValidity accepts or refuses a presigned URL or form only by a time that other machines confirm.
func (r *request) checkSignatureValidity(start, end time.Time) error {
	switch now, err := r.server.GetURLTime(); {
	case err != nil:
		return err
	case !now.Before(end):
		return cmp.Or(r.server.Objects.ExpiryClock.ConfirmExpiry(end.Unix()), newAccessDenied("the presigned URL or form has expired"))
	case now.Add(maxClockSkew).Before(start):
		return newAccessDenied("the presigned URL is dated in the future, or expires in more than %s", maxURLLifetime)
	}
	return nil
}
