package s3

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	headerRequestMethod = "access-control-request-method"
	maxCORSRules        = 100
	// These bound the lookups for refusals, which must stay cheap in an overload and arrive within 2 s of a link cut.
	maxCORSLookups, corsLookupTimeout = 64, 400 * time.Millisecond
)

var corsMethods = []string{"GET", "HEAD", "PUT", "POST", "DELETE"}

type corsRule struct {
	ID             string   `xml:"ID,omitempty" json:"id,omitempty"`
	Origins        []string `xml:"AllowedOrigin" json:"origins"`
	Methods        []string `xml:"AllowedMethod" json:"methods"`
	Headers        []string `xml:"AllowedHeader" json:"headers,omitempty"`
	ExposedHeaders []string `xml:"ExposeHeader" json:"exposed_headers,omitempty"`
	MaxAgeSeconds  *uint32  `xml:"MaxAgeSeconds" json:"max_age_seconds,omitempty"`
}

type corsConfiguration struct {
	Rules []corsRule `xml:"CORSRule"`
}

func (c corsRule) validateFields() error {
	if len(c.Origins) == 0 || len(c.Methods) == 0 {
		return newMalformedXML("a CORSRule needs an AllowedOrigin and an AllowedMethod")
	}
	for _, method := range c.Methods {
		if !slices.Contains(corsMethods, method) {
			return newInvalidRequest("AllowedMethod is %q, expected one of %s", method, strings.Join(corsMethods, ", "))
		}
	}
	for _, pattern := range slices.Concat(c.Origins, c.Headers) {
		if strings.Count(pattern, "*") > 1 {
			return newInvalidRequest("%q has more than one wildcard", pattern)
		}
	}
	for _, name := range c.ExposedHeaders {
		if err := checkField(field{name: name}); err != nil {
			return err
		}
	}
	return nil
}

// matchAnyPattern ignores case. A pattern has at most one "*".
func matchAnyPattern(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix) && (hasWildcard || rest == "")
	})
}

func (c corsRule) allowsRequest(origin, method string, headerNames []string) bool {
	return matchAnyPattern(c.Origins, origin) && slices.Contains(c.Methods, method) &&
		!slices.ContainsFunc(headerNames, func(name string) bool { return !matchAnyPattern(c.Headers, name) })
}

// loadCORSRulesOfRefusal lets a script read an error that preceded the lookup of its bucket.
func (r *request) loadCORSRulesOfRefusal() {
	if r.bucket.Name != "" || r.header["origin"] == "" || !isValidBucketName(r.bucketName) || !r.corsLookups.TryAcquire(1) {
		return
	}
	defer r.corsLookups.Release(1)
	ctx, cancel := context.WithTimeout(context.Background(), corsLookupTimeout)
	defer cancel()
	if bucket, err := r.getBucket(ctx); err == nil {
		r.settings, _ = decodeSettings(bucket.Settings) // without rules, the error stays unreadable
	}
}

// addCORSHeaders applies the first rule of the loaded bucket that allows the request, and reports whether there is one.
func (r *request) addCORSHeaders(method string, headerNames []string) (isAllowed bool) {
	if len(r.settings.CORSRules) == 0 {
		return false
	}
	// Responses to requests without an origin need it too, or a cache would serve them to scripts.
	r.addField(fasthttp.HeaderVary, "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	origin, header := r.header["origin"], &r.http.Response.Header
	index := slices.IndexFunc(r.settings.CORSRules, func(rule corsRule) bool { return rule.allowsRequest(origin, method, headerNames) })
	if origin == "" || index < 0 {
		return false
	}
	rule := r.settings.CORSRules[index]
	if slices.Contains(rule.Origins, "*") {
		origin = "*"
	} else {
		header.Set(fasthttp.HeaderAccessControlAllowCredentials, "true")
	}
	header.Set(fasthttp.HeaderAccessControlAllowOrigin, origin)
	for name, values := range map[string][]string{
		fasthttp.HeaderAccessControlAllowMethods: rule.Methods, fasthttp.HeaderAccessControlAllowHeaders: headerNames, fasthttp.HeaderAccessControlExposeHeaders: rule.ExposedHeaders,
	} {
		if len(values) > 0 {
			header.Set(name, strings.Join(values, ", "))
		}
	}
	if rule.MaxAgeSeconds != nil {
		header.Set(fasthttp.HeaderAccessControlMaxAge, fmt.Sprint(*rule.MaxAgeSeconds))
	}
	return true
}

// servePreflight needs no authorization, since browsers send none.
func (r *request) servePreflight() error {
	if r.bucketName == "" {
		return errInvalidBucketName
	}
	bucket, err := r.getBucket(r.ctx)
	if err != nil {
		return err
	}
	if r.settings, err = decodeSettings(bucket.Settings); err != nil {
		return err
	}
	method := r.header[headerRequestMethod]
	if method == "" || r.header["origin"] == "" {
		return newBadRequest("BadRequest", "OPTIONS needs Origin and Access-Control-Request-Method")
	}
	if !r.addCORSHeaders(method, strings.Fields(strings.ReplaceAll(r.header["access-control-request-headers"], ",", " "))) {
		return newError(fasthttp.StatusForbidden, "AccessForbidden", "no CORS rule of the bucket allows this origin, method and headers")
	}
	return nil
}

func (r *request) putBucketCORS() error {
	var configuration corsConfiguration
	if err := r.readXML("CORSConfiguration", maxConfigurationBytes, &configuration); err != nil {
		return err
	}
	if count := len(configuration.Rules); count == 0 || count > maxCORSRules {
		return newMalformedXML("CORSConfiguration has %d rules, expected 1 to %d", count, maxCORSRules)
	}
	for _, rule := range configuration.Rules {
		if err := rule.validateFields(); err != nil {
			return err
		}
	}
	return r.setCORSRules(configuration.Rules)
}

func (r *request) setCORSRules(rules []corsRule) error {
	return r.updateSettings(func(settings *bucketSettings) error {
		settings.CORSRules = rules
		return nil
	})
}

func (r *request) getBucketCORS() error {
	if err := r.loadBucket(); err != nil {
		return err
	}
	if len(r.settings.CORSRules) == 0 {
		return newError(fasthttp.StatusNotFound, "NoSuchCORSConfiguration", "the bucket has no CORS rules")
	}
	return r.respondXML("CORSConfiguration", corsConfiguration{r.settings.CORSRules})
}

func (r *request) deleteBucketCORS() error {
	return r.respondNoContent(r.setCORSRules(nil))
}
