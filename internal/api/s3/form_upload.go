package s3

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/gateway/names"
)

// A form upload (PostObject) has its signature in its body. Its fields become the request's key and headers, and the
// rest is a PutObject.

const (
	fieldPolicy      = "policy"
	fieldAlgorithm   = "x-amz-algorithm"
	fieldCredential  = "x-amz-credential"
	fieldSignature   = "x-amz-signature"
	fieldV2AccessKey = "awsaccesskeyid"
	fieldV2Signature = "signature"
	fileNameVariable = "${filename}"
)

// formRoute lists the headers that a form may have as fields.
var formRoute = route{
	method: fasthttp.MethodPost, scope: auth.ScopeUpload | auth.ScopeSign, storesBody: true,
	headers: append([]string{fieldAlgorithm, fieldCredential, fieldSignature}, objectHeaders...), serve: (*request).storeForm,
}

// isFormUpload follows authenticateClient.
func (r *request) isFormUpload() bool {
	return r.method == fasthttp.MethodPost && r.isAnonymous() && r.bucketName != "" && r.key == "" && len(r.query) == 0 && findFormBoundary(r.header[headerContentType]) != ""
}

// openForm reads and authenticates the fields, before the request is admitted under their key.
func (r *request) openForm() (err error) {
	maxSize := min(int64(r.server.Config.MaxObjectSize), maxPutBytes)
	r.body.Limit = maxSize + 2*maxFormBytes
	if r.form, err = readForm(r.body, findFormBoundary(r.header[headerContentType])); err != nil {
		return err
	}
	fields := r.form.fields
	if fields[fieldPolicy]+fields[fieldSignature]+fields[fieldV2Signature] == "" {
		r.route = &deniedRoute
		return nil
	}
	if r.form.file == nil || fields["key"] == "" {
		return newInvalidArgument("a form needs the field key, and after all others the field file")
	}
	credential, err := r.verifyFormSignature(fields)
	if err != nil {
		return err
	}
	r.setCredential(credential)
	if !credential.Permits(r.route.scope) {
		return newAccessDenied("a form needs a key with the scopes upload and sign")
	}
	policy, err := parseFormPolicy(fields[fieldPolicy])
	if err != nil {
		return err
	}
	if err := cmp.Or(r.checkSignatureValidity(time.Time{}, policy.expiresAt), r.completeFields(fields), policy.checkFields(fields)); err != nil {
		return err
	}
	r.form.openFile(sizeRange{policy.sizeRange.minimum, min(policy.sizeRange.maximum, maxSize)})
	return r.moveFieldsToHeader(fields)
}

// verifyFormSignature accepts versions 4 and 2. Both sign only the policy.
func (r *request) verifyFormSignature(fields map[string]string) (credential auth.Credential, err error) {
	signedAt, timeErr := time.Parse(timestampLayout, fields[headerDate])
	switch policy := fields[fieldPolicy]; {
	case policy == "":
	case fields[fieldV2Signature] != "" && fields[fieldSignature] == "":
		if credential, err = r.findCredential(fields[fieldV2AccessKey]); err != nil {
			return credential, err
		}
		return credential, verifyV2Signature(credential, fields[fieldV2Signature], policy)
	case fields[fieldSignature] != "" && fields[fieldAlgorithm] == signatureAlgorithm && timeErr == nil:
		credential, formSigner, err := r.findSigner(fields[fieldCredential], signedAt)
		if err == nil && !hmac.Equal([]byte(fields[fieldSignature]), hex.AppendEncode(nil, computeHMAC(sha256.New, formSigner.key, policy))) {
			err = errSignatureMismatch
		}
		return credential, err
	}
	return credential, newInvalidArgument("a form needs the field policy, and either x-amz-algorithm %s, x-amz-credential, x-amz-date and x-amz-signature, or AWSAccessKeyId and signature", signatureAlgorithm)
}

// completeFields adds the bucket and the file's name, so that the policy covers them.
func (r *request) completeFields(fields map[string]string) error {
	if named, isNamed := fields["bucket"]; isNamed && named != r.bucketName {
		return newAccessDenied("form field bucket is %.100q, but the URL names %s", named, r.bucketName)
	}
	fields["bucket"] = r.bucketName
	fileName := r.form.getFileName()
	for name, value := range fields {
		if strings.Count(value, fileNameVariable)*len(fileName) > names.MaxNameBytes {
			return newInvalidArgument("%s adds more than %d bytes to form field %.100q", fileNameVariable, names.MaxNameBytes, name)
		}
		fields[name] = strings.ReplaceAll(value, fileNameVariable, fileName)
	}
	return nil
}

// moveFieldsToHeader drops the headers that would describe the object, since nobody has signed them.
func (r *request) moveFieldsToHeader(fields map[string]string) error {
	maps.DeleteFunc(r.header, func(name, _ string) bool {
		return !slices.Contains([]string{"host", "origin", headerForwardedProtocol}, name)
	})
	for name, value := range fields {
		if value != "" && !r.route.acceptsHeader(name) {
			return newNotImplemented("form field %.100q", name)
		}
		if isMetadata(name) || strings.HasPrefix(name, amzPrefix) || name == headerContentMD5 {
			r.header[name] = value
		}
	}
	r.header[headerACL] = cmp.Or(fields["acl"], r.header[headerACL])
	if document := fields["tagging"]; document != "" {
		tags, err := parseTagDocument([]byte(document))
		if err != nil {
			return err
		}
		r.header[headerTagging] = formatTagHeader(tags)
	}
	if r.key = fields["key"]; r.key == "" || !utf8.ValidString(r.key) {
		return newInvalidArgument("the key is empty or not UTF-8 with the file's name")
	}
	r.path = strings.TrimSuffix(r.path, "/") + "/" + r.key
	return checkKeyLength(r.key)
}

func (r *request) storeForm() error {
	content, err := r.newVerifiedPayload(r.form, -1)
	if err != nil {
		return err
	}
	if err := r.requirePlainContent(content); err != nil {
		return err
	}
	if err := r.preparePut(content); err != nil {
		return err
	}
	if err := r.storeBody(); err != nil {
		return err
	}
	fields, etag := r.form.fields, quoteETag(content.getETag())
	if target, err := url.Parse(cmp.Or(fields["success_action_redirect"], fields["redirect"])); err == nil && (target.Scheme == "http" || target.Scheme == "https") {
		result := "bucket=" + r.bucketName + "&key=" + escapeComponent(r.key) + "&etag=" + escapeComponent(etag)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+result, "&")
		if location := (field{fasthttp.HeaderLocation, target.String()}); checkField(location) == nil {
			r.addField(location.name, location.value)
			r.http.SetStatusCode(fasthttp.StatusSeeOther)
			return nil
		}
	}
	r.addField(fasthttp.HeaderLocation, r.formatObjectURL())
	switch fields["success_action_status"] {
	case "200":
		return nil
	case "201":
		defer r.http.SetStatusCode(fasthttp.StatusCreated)
		return r.respondDocument(xmlMediaType, encodeXML(xml.Name{Local: "PostResponse"}, struct {
			Location, Bucket string
			Key              keyText
			ETag             string
		}{r.formatObjectURL(), r.bucketName, keyText(r.key), etag}))
	}
	return r.respondNoContent(nil)
}
