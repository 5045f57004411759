package bench

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/format/registerkey"
	"github.com/mipic/haystore/internal/format/uploadtoken"
)

// UploadKind selects what makes the repeat of an upload safe. It is a pflag.Value, and its zero value means UploadsToken.
type UploadKind string

// The kinds of upload.
const (
	UploadsToken    UploadKind = "token"     // a key and an upload token, as the Go client sends by default
	UploadsKeyed    UploadKind = "keyed"     // a caller's random key, whose register is in either site
	UploadsLocalKey UploadKind = "local-key" // a caller's key whose register is in the gateway's site
	UploadsSigned   UploadKind = "signed"    // a signed path, whose request counts in the upload's latency
	UploadsPlain    UploadKind = "plain"     // nothing

	// UploadKindUsage describes a flag of this type.
	UploadKindUsage = "what makes an upload repeatable: token, keyed, local-key, signed or plain"

	signedPathLifetime = 5 * time.Minute
	uploadURLsPath     = "/v1/upload-urls"
)

func (k UploadKind) String() string { return string(cmp.Or(k, UploadsToken)) }

// Type names the value in a flag's usage.
func (UploadKind) Type() string { return "kind" }

// Set refuses an unknown kind.
func (k *UploadKind) Set(text string) error {
	*k = UploadKind(text)
	return validation.CheckChoice("uploads", *k, UploadsToken, UploadsKeyed, UploadsLocalKey, UploadsSigned, UploadsPlain)
}

// newUploadRequest returns the request that sends payload to gateway.
func (t *HaystoreTarget) newUploadRequest(gateway *Server, payload *Payload) (Request, error) {
	request := Request{Method: http.MethodPost, Path: "/v1/objects", Header: t.header, Payload: payload}
	switch t.UploadKind {
	case UploadsPlain:
		return request, nil
	case UploadsSigned:
		var reply struct {
			URL string `json:"url"`
		}
		err := gateway.Call(Request{Method: http.MethodPost, Path: fmt.Sprint(uploadURLsPath, "?max_size=", payload.Size), Header: t.header + "Content-Length: 0\r\n"}, &reply)
		return Request{Method: http.MethodPost, Path: reply.URL, Payload: payload}, err
	case UploadsKeyed:
		request.callerKey = rand.Text()
	case UploadsLocalKey:
		request.callerKey = t.generateLocalKey(gateway)
	default:
		if request.Header += "Idempotency-Key: " + t.generateLocalKey(gateway) + "\r\n"; uploadtoken.IsEligible(payload.Size, 0) {
			addTokenHeaders(&request, &gateway.uploadTokens)
		}
		return request, nil
	}
	request.Header += "Idempotency-Key: " + request.callerKey + "\r\n"
	return request, nil
}

// generateLocalKey returns a key whose register is in the site of gateway, as the Go client does.
func (t *HaystoreTarget) generateLocalKey(gateway *Server) string {
	site, _ := t.gatewaySites.LoadOrStore(gateway, cluster.SiteA)
	return registerkey.GenerateIdempotencyKey(site.(cluster.Site))
}

func addTokenHeaders(request *Request, pool *uploadtoken.Pool) {
	slot := pool.TakeSlot()
	if slot.Affinity != "" {
		request.Header += uploadtoken.AffinityHeader + ": " + slot.Affinity + "\r\n"
	}
	if attempt := slot.FormatFirstAttempt(); attempt != "" {
		request.Header += uploadtoken.AttemptHeader + ": " + attempt + "\r\n"
	}
	request.onResponse = func(header *fasthttp.ResponseHeader) {
		if header.StatusCode() == http.StatusCreated {
			pool.RecordResponse(slot, string(header.Peek(uploadtoken.TokenHeader)))
		} else {
			pool.ReturnSlot(slot)
		}
	}
}
