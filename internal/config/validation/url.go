package validation

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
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

const maxRedirectCount = 10

// CheckRedirect is an http.Client's redirect policy. It refuses the redirects that turn a request into a GET, whose
// success would pass for that of a delete or another change.
func CheckRedirect(next *http.Request, previous []*http.Request) error {
	if next.Method != previous[0].Method || len(previous) >= maxRedirectCount {
		return http.ErrUseLastResponse
	}
	return nil
}

var hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// CheckAddress requires HOST:PORT, with an IP address or a host name, and a port from 1 to 65535.
func CheckAddress(key, address string) error {
	host, port, _ := net.SplitHostPort(address)
	_, ipError := netip.ParseAddr(host)
	number, portError := strconv.ParseUint(port, 10, 16)
	isValid := (ipError == nil || hostNamePattern.MatchString(host)) && portError == nil && number > 0
	return Check(isValid, key, strconv.Quote(address), "HOST:PORT with a port from 1 to 65535, and no scheme, path or space")
}

// CheckAddresses applies CheckAddress to a list, which must not be empty or have an address twice.
func CheckAddresses(key string, addresses []string) error {
	if len(addresses) == 0 {
		return fmt.Errorf("%s is not set", key)
	}
	for index, address := range addresses {
		if err := CheckAddress(key+" entry", address); err != nil {
			return err
		}
		if slices.Contains(addresses[:index], address) {
			return fmt.Errorf("%s has %q twice", key, address)
		}
	}
	return nil
}

// CheckListenAddress is CheckAddress for a listener, whose host may be empty and whose port may be 0.
func CheckListenAddress(key, address string) error {
	host, port, err := net.SplitHostPort(address)
	if port == "0" {
		port = "1"
	}
	if err == nil && CheckAddress(key, net.JoinHostPort(cmp.Or(host, "localhost"), port)) == nil {
		return nil
	}
	return CheckAddress(key, address)
}
