// Package s3source reads the S3 bucket that a bucket is migrated from.
//
// Only the source's own NoSuchKey gives names.ErrObjectNotFound. Every other failure is errcode.Unavailable, and its
// message has no credential and no text of a response body.
package s3source

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/latency/requesttrace"
)

const (
	maxAttempts = 4
	retryDelay  = 50 * time.Millisecond
	// maxIdleConnections covers a backfill's concurrency.
	maxIdleConnections = 256
	codeNoSuchKey      = "NoSuchKey"
)

// Credentials sign the requests to a source.
type Credentials struct {
	AccessKey    string `json:"access_key"`
	SecretKey    string `json:"secret_key"`
	SessionToken string `json:"session_token,omitempty"`
}

// Client is safe for concurrent use.
type Client struct {
	api         *s3.Client
	source      names.Source
	credentials Credentials
}

// priority has the timeouts of a class of traffic, and its connections to all sources.
type priority struct {
	// callTimeout bounds a call with its retries, up to the start of an object's content. silenceTimeout bounds the wait
	// of one attempt for its connection, its header or further content.
	callTimeout, silenceTimeout time.Duration
	http                        *http.Client
}

// A backfill must also finish with a source that is too slow for clients.
var ordinaryPriority, batchPriority = newPriority(10*time.Second, 4*time.Second), newPriority(time.Minute, 25*time.Second)

// newPriority uses no proxy of the environment, follows no redirect, and leaves Content-Encoding alone.
func newPriority(callTimeout, silenceTimeout time.Duration) priority {
	transport := &http.Transport{
		DialContext: (&net.Dialer{Timeout: silenceTimeout}).DialContext, TLSHandshakeTimeout: silenceTimeout, ResponseHeaderTimeout: silenceTimeout,
		DisableCompression: true, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: 15 * time.Second,
	}
	return priority{callTimeout, silenceTimeout, &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}}
}

func getPriority(ctx context.Context) priority {
	if requesttrace.IsBatch(ctx) {
		return batchPriority
	}
	return ordinaryPriority
}

// prioritizedClient sends each request with the priority of its context.
type prioritizedClient struct{}

func (prioritizedClient) Do(request *http.Request) (*http.Response, error) {
	return getPriority(request.Context()).http.Do(request)
}

// CheckEndpoint accepts an HTTP or HTTPS URL without a user or a query. Its error does not quote the URL.
func CheckEndpoint(endpoint string) error {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || parsed.User != nil || strings.ContainsAny(endpoint, "?#") {
		return errcode.Errorf(errcode.Invalid, "the endpoint must be an http or https URL without a user or a query, such as https://s3.eu-west-1.amazonaws.com")
	}
	return nil
}

// NewClient returns a client that calls only source.Endpoint. It reads neither the environment nor any file.
func NewClient(source names.Source, credentials Credentials) *Client {
	key := aws.Credentials{AccessKeyID: credentials.AccessKey, SecretAccessKey: credentials.SecretKey, SessionToken: credentials.SessionToken}
	return &Client{source: source, credentials: credentials, api: s3.New(s3.Options{
		BaseEndpoint: &source.Endpoint, Region: source.Region, UsePathStyle: true, DisableS3ExpressSessionAuth: new(true), Logger: logging.Nop{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return key, nil }),
		HTTPClient:  prioritizedClient{},
		Retryer: retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.RateLimiter = maxAttempts, ratelimit.None
			options.Backoff = retry.BackoffDelayerFunc(func(attempt int, _ error) (time.Duration, error) { return retryDelay << attempt, nil })
			options.Retryables = append(options.Retryables, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusTooManyRequests: {}}})
		}),
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})}
}

// Error is a failure of the source.
type Error struct {
	message string
	// IsPermanent is set if a repeat of the call would probably fail too.
	IsPermanent bool
}

func (e *Error) Error() string { return e.message }

// Unwrap hides the cause, whose io.EOF could pass for the end of the content.
func (e *Error) Unwrap() error { return errcode.Errorf(errcode.Unavailable, "%s", e.message) }

func newError(isPermanent bool, format string, arguments ...any) error {
	return &Error{message: "the bucket's source " + fmt.Sprintf(format, arguments...), IsPermanent: isPermanent}
}

// getResponse returns zero values unless err is that of a response.
func getResponse(err error) (status int, code string) {
	var response interface{ HTTPStatusCode() int }
	if errors.As(err, &response) {
		status = response.HTTPStatusCode()
	}
	if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal {
		code = refusal.ErrorCode()
	}
	return status, code
}

var errorCodePattern = regexp.MustCompile(`^[A-Za-z]{1,40}$`)

// describeError keeps only a response's status and code, since its body may repeat the access key.
func (c *Client) describeError(err error) error {
	status, code := getResponse(err)
	if status >= http.StatusMultipleChoices {
		if !errorCodePattern.MatchString(code) {
			code = http.StatusText(status)
		}
		isPermanent := status < http.StatusInternalServerError && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout
		return newError(isPermanent, "answered %d %s", status, c.removeCredentials(code))
	}
	if request, isRequest := errors.AsType[*url.Error](err); isRequest {
		err = request.Err
	}
	return newError(false, "gave no valid answer: %.200s", c.removeCredentials(err.Error()))
}

func (c *Client) removeCredentials(text string) string {
	for _, secret := range []string{c.credentials.SessionToken, c.credentials.SecretKey, c.credentials.AccessKey} {
		if secret != "" {
			text = strings.ReplaceAll(text, secret, "[credential]")
		}
	}
	return text
}
