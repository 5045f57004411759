package client

import (
	"net/http"

	"github.com/mipic/haystore/internal/format/storedheaders"
)

// WithHeader stores a header that reads return: Content-Disposition, Content-Encoding or Haystore-Meta-NAME. The client
// neither encodes nor decodes the content. A cluster stores headers once it has committed version 4.
func WithHeader(name, value string) PutOption {
	return func(settings *putSettings) { settings.header.Add(name, value) }
}

// WithMetadata is WithHeader for Haystore-Meta-NAME. Names are case-insensitive. All names and values may have 2 KiB.
func WithMetadata(name, value string) PutOption {
	return WithHeader(storedheaders.MetadataPrefix+name, value)
}

// GetStoredHeaders returns the headers that were uploaded with the object.
func (i Info) GetStoredHeaders() http.Header {
	header := http.Header{}
	for name, value := range i.storedHeaders.IterateFields {
		header.Set(name, value)
	}
	return header
}

// GetMetadata returns the value of WithMetadata, or "".
func (i Info) GetMetadata(name string) string {
	return i.GetStoredHeaders().Get(storedheaders.MetadataPrefix + name)
}

func selectStoredHeaders(response http.Header) storedheaders.Fields {
	selected := http.Header{}
	for name, values := range response {
		if storedheaders.IsStored(name) {
			selected[name] = values
		}
	}
	if len(selected) == 0 {
		return ""
	}
	fields, _ := storedheaders.Encode(selected) // the gateway has applied the same checks
	return fields
}
