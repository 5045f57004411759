package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestV2ResourceHasOneReading(t *testing.T) {
	formatResource := func(query string) (string, error) {
		var r request
		require.NoError(t, r.parseTarget("", "/bucket/key?"+query))
		return r.formatV2Resource()
	}
	for query, expected := range map[string]string{
		"uploads": "uploads",
		"uploadId=7&max-parts=5&part-number-marker=2":                    "uploadId=7",
		"uploadId=7&partNumber=1":                                        "partNumber=1&uploadId=7",
		"response-content-disposition=attachment%3Bfilename%3DQ%26A.pdf": "response-content-disposition=attachment;filename=Q&A.pdf",
	} {
		resource, err := formatResource(query)
		require.NoError(t, err)
		require.Equal(t, "/bucket/key?"+expected, resource)
	}
	for _, query := range []string{
		"uploadId%3D7",
		"response-content-disposition%3Dattachment",
		"response-content-type=text%2Fxml%26uploadId%3D7",
		"response-cache-control=no-store%26tagging",
		"response-content-disposition=attachment%3Bfilename%3DQ&A.pdf",
	} {
		_, err := formatResource(query)
		require.ErrorContains(t, err, "cannot sign", query)
	}
}
