package s3

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDecodingAllocatesLittleWhateverTheStructure(t *testing.T) {
	const root = "CompleteMultipartUpload"
	repeatToLimit := func(text string) string { return strings.Repeat(text, (maxListBytes-100)/len(text)) }
	for name, content := range map[string]string{
		"depth":      repeatToLimit("<a>"),
		"attributes": "<a" + repeatToLimit(` a=">"`) + "/>",
		"children":   "<Part>" + repeatToLimit("<a/>") + "</Part>",
		"parts":      repeatToLimit("<Part/>"),
	} {
		encoded := []byte("<" + root + ">" + content + "</" + root + ">")
		var document struct{ Part []requestedPart }
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Error(t, decodeXML(encoded, root, &document), name)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100<<20), name) // most of it is garbage at once
	}
	part := "<Part><PartNumber>1</PartNumber><ETag>e</ETag>"
	for _, algorithm := range checksumAlgorithms {
		part += "<Checksum" + algorithm.name + ">AA==</Checksum" + algorithm.name + ">"
	}
	var document struct{ Part []requestedPart }
	require.NoError(t, decodeXML([]byte("<"+root+` xmlns="`+xmlNamespace+`">`+strings.Repeat(part+"</Part>", 10_000)+"</"+root+">"), root, &document))
	require.Len(t, document.Part, 10_000)
	require.Error(t, decodeXML([]byte("<"+root+"><Part></Other></"+root+">"), root, &document))
}

func TestListedTimeEqualsLastModified(t *testing.T) {
	require.Equal(t, "1970-01-01T00:00:07.000Z", formatTimestamp(time.UnixMilli(7999)))
}
