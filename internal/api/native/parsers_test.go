package native

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

func FuzzParseDigests(f *testing.F) {
	f.Add([]byte("sha-256=:LPJNul+wow4m6DsqxbninhsWHlwfp0JecwQzYpOLmCQ=:, crc32c=:AAAAAA==:;a=1, x"))
	f.Fuzz(func(t *testing.T, field []byte) {
		for _, format := range digestHeaders {
			var header fasthttp.RequestHeader
			header.SetBytesV(format.name, field)
			digests, err := parseDigests(&header)
			require.NotEqual(t, err == nil, len(digests) == 0, "a field is either checked or refused")
		}
	})
}

func FuzzMatchPath(f *testing.F) {
	f.Add([]byte("/v1/objects/abc.jpg/locations"))
	f.Add([]byte("/v1/objects/locations"))
	f.Fuzz(func(t *testing.T, path []byte) {
		matches := map[string]bool{}
		for index := range endpoints {
			if idText, isMatch := endpoints[index].matchPath(path); isMatch {
				require.False(t, bytes.ContainsAny(idText, "./"))
				matches[endpoints[index].path] = true
			}
		}
		require.LessOrEqual(t, len(matches), 1)
	})
}
