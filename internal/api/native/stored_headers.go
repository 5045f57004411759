package native

import (
	"net/http"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/storedheaders"
)

const formMediaType = "multipart/form-data"

var errFormBody = frontend.NewError(fasthttp.StatusUnsupportedMediaType, "unsupported_media_type", "a "+formMediaType+" body would be stored with its envelope; "+
	"send the file itself: curl -H 'Authorization: Bearer TOKEN' -H 'Content-Type: image/jpeg' --data-binary @FILE URL")

func isFormBody(contentType string) bool {
	essence, _, _ := strings.Cut(contentType, ";")
	return strings.EqualFold(strings.TrimSpace(essence), formMediaType)
}

// parseStoredHeaders returns the fields of an upload that its reads will return.
func parseStoredHeaders(header *fasthttp.RequestHeader) (storedheaders.Fields, error) {
	if isFormBody(string(header.ContentType())) {
		return "", errFormBody
	}
	var selected http.Header
	for name, value := range header.All() {
		if storedheaders.IsStored(name) {
			if selected == nil {
				selected = http.Header{}
			}
			selected.Add(string(name), string(value))
		}
	}
	if selected == nil {
		return "", nil
	}
	fields, err := storedheaders.Encode(selected)
	if err != nil {
		return "", frontend.NewBadRequest("invalid_metadata", "%v", err)
	}
	return fields, nil
}

// setContentHeaders sets Content-Type and the stored headers from the ID, or from section, the needle's media-type section.
func setContentHeaders(request *fasthttp.RequestCtx, id objectid.ID, section []byte) {
	switch header := &request.Response.Header; {
	case id.MediaCode == 0:
		header.SetContentTypeBytes(section)
	case len(section) == 0:
		header.SetContentType(objectid.GetMediaType(id.MediaCode))
	default:
		mediaType, fields := storedheaders.SplitSection(string(section))
		header.SetContentType(mediaType)
		for name, value := range fields.IterateFields {
			httpserver.GetConn(request).AddField(name, []byte(value))
		}
	}
}

// setLastModified never sends a time after the response's Date, which RFC 9110 forbids.
func setLastModified(conn *httpserver.Conn, uploadUnix, nowUnix int64) {
	if uploadUnix > 0 {
		var scratch [len(http.TimeFormat)]byte
		conn.AddField(fasthttp.HeaderLastModified, time.Unix(min(uploadUnix, nowUnix), 0).UTC().AppendFormat(scratch[:0], http.TimeFormat))
	}
}
