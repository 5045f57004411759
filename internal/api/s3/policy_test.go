package s3

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPolicyGrantsNoMoreThanItStates(t *testing.T) {
	const valid = `{"Statement":[{"Effect":"Allow","Principal":{"AWS": ["*"]},"Action":["s3:GetObject"],"Resource":["arn:aws:s3:::photos","arn:aws:s3:::photos/a/*"]}]}`
	policy, err := parsePolicy([]byte(valid), "photos")
	require.NoError(t, err)
	require.Equal(t, bucketPolicy{Document: valid, PublicPrefixes: []string{"a/"}}, policy)
	for _, test := range []struct{ original, replacement, code string }{
		{`"Allow"`, `"Deny"`, "NotImplemented"},
		{`["*"]`, `["arn:aws:iam::1:root"]`, "NotImplemented"},
		{`"Effect"`, `"Condition":{"IpAddress":{}},"Effect"`, "NotImplemented"},
		{`"Principal"`, `"NotPrincipal"`, "NotImplemented"},
		{"s3:GetObject", "s3:*", "NotImplemented"},
		{"/a/*", "/*/public/*", "NotImplemented"},
		{"/a/*", "/a", "NotImplemented"},
		{"photos/", "photos2/", "MalformedPolicy"},
		{`]}]}`, "", "MalformedPolicy"},
	} {
		_, err := parsePolicy([]byte(strings.Replace(valid, test.original, test.replacement, 1)), "photos")
		var refusal *apiError
		require.ErrorAs(t, err, &refusal, test.replacement)
		require.Equal(t, test.code, refusal.Code, test.replacement)
	}
}
