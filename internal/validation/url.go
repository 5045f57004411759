package validation

import (
	"fmt"
	"net/url"
	"strings"
)

// ParseServerURL parses the URL of an HTTP server. The result has no trailing slash, so that a path can be appended.
func ParseServerURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(strings.TrimRight(strings.TrimSpace(text), "/"))
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("server URL %q is not of the form http[s]://HOST[:PORT]", text)
	}
	return parsed, nil
}
