package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/mipic/haystore/test/harness"
)

func TestEveryAlertLinksToASectionOfTheManual(t *testing.T) {
	const repositoryURL = "https://github.com/mipic/haystore/blob/main/"
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations map[string]string
			}
		}
	}
	require.NoError(t, yaml.Unmarshal(harness.ReadFileContent(t, "../deploy/alerts.yaml"), &file))
	require.NotEmpty(t, file.Groups)
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			link, hasPrefix := strings.CutPrefix(rule.Annotations["runbook_url"], repositoryURL)
			if path, anchor, _ := strings.Cut(link, "#"); assert.True(t, hasPrefix, "%s needs the annotation runbook_url: %sdocs/PAGE#SECTION", rule.Alert, repositoryURL) {
				assert.Contains(t, listAnchors(string(harness.ReadFileContent(t, "../"+path))), anchor, rule.Alert)
			}
		}
	}
}
