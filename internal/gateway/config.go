package gateway

import (
	"errors"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/gateway/writer"
)

const (
	// MinUploadMemory lets one part arrive while another is appended.
	MinUploadMemory = 44 * units.MiB
	// MinReadMemory holds the largest needle.
	MinReadMemory = 22 * units.MiB
)

// MaxMaxAge, the lease and the gateway cache's validity add up to less than the 60 s in which a delete takes effect.
const MaxMaxAge = units.Duration(15 * time.Second)

var domainPattern = regexp.MustCompile(`^([a-z0-9_-]+\.)*[a-z][a-z0-9-]*$`)

// Config holds the gateway's settings.
type Config struct {
	MaxObjectSize units.Bytes `toml:"max_object_size"`
	// UploadMemory and ReadMemory bound the object bytes that requests in progress hold in memory.
	UploadMemory units.Bytes `toml:"upload_memory"`
	ReadMemory   units.Bytes `toml:"read_memory"`
	// SpoolSize bounds the bytes of slow transfers in temporary files.
	SpoolSize units.Bytes `toml:"spool_size"`
	// MaxQueueDelay is how long a request may wait for the CPU or for earlier appends before it gets 503. Zero refuses none.
	MaxQueueDelay units.Duration `toml:"max_queue_delay"`
	// MaxAge is the max-age of successful reads.
	MaxAge units.Duration `toml:"max_age"`
	// PurgedCacheMaxAge, unless zero, is their s-maxage. It raises a CDN's hit rate, and is off because deletes then
	// reach the CDN only if the operator purges it.
	PurgedCacheMaxAge units.Duration `toml:"purged_cache_max_age"`

	// MaxConnections bounds the open client connections, apart from a reserve for health checks and refusals.
	MaxConnections int            `toml:"max_connections"`
	HeaderTimeout  units.Duration `toml:"header_timeout"`
	IdleTimeout    units.Duration `toml:"idle_timeout"`
	// A body's transfer is ended once it has fallen StallTimeout behind MinTransferRate, in bytes per second.
	StallTimeout    units.Duration `toml:"stall_timeout"`
	MinTransferRate units.Bytes    `toml:"min_transfer_rate"`
	// ShutdownTimeout is how long requests in progress may take after a shutdown has begun.
	ShutdownTimeout units.Duration `toml:"shutdown_timeout"`
	// WithdrawDelay is how long a stopping gateway fails its readiness checks before that, if it gets any.
	WithdrawDelay units.Duration `toml:"withdraw_delay"`
	// AccessLog logs every request about an object. It is off because that takes about 200 bytes per request.
	AccessLog bool `toml:"access_log"`

	// RequireSignedURLs refuses reads that have neither a signature nor a token.
	RequireSignedURLs bool `toml:"require_signed_urls"`
	// TLSCertificateFile and TLSKeyFile are PEM files that turn on HTTPS. Changes take effect without a restart.
	TLSCertificateFile string `toml:"tls_certificate_file"`
	TLSKeyFile         string `toml:"tls_key_file"`
	// CORSOrigins lists the origins, such as "https://app.example", whose scripts may call the API. "*" allows all.
	CORSOrigins []string `toml:"cors_origins"`
	// S3Domains lists the domains, such as "s3.example.com", whose subdomains name buckets.
	S3Domains []string `toml:"s3_domains"`

	Reader reader.Config `toml:"reader"`
	Writer writer.Config `toml:"writer"`
}

// DefaultConfig returns the production defaults.
func DefaultConfig() Config {
	return Config{
		MaxObjectSize:   4 * units.GiB,
		UploadMemory:    512 * units.MiB,
		ReadMemory:      512 * units.MiB,
		MaxQueueDelay:   units.Duration(time.Second),
		SpoolSize:       32 * units.GiB,
		MaxAge:          units.Duration(10 * time.Second),
		MaxConnections:  32768,
		HeaderTimeout:   units.Duration(10 * time.Second),
		IdleTimeout:     units.Duration(2 * time.Minute),
		StallTimeout:    units.Duration(20 * time.Second),
		MinTransferRate: 4 * units.KiB,
		WithdrawDelay:   units.Duration(5 * time.Second),
		ShutdownTimeout: units.Duration(5 * time.Second),
		Reader:          reader.DefaultConfig(),
		Writer:          writer.DefaultConfig(),
	}
}

// UsesTLS reports whether the gateway serves HTTPS.
func (c Config) UsesTLS() bool { return c.TLSCertificateFile != "" }

// Validate reports every setting that is out of range.
func (c Config) Validate() error {
	errs := []error{
		validation.Check(c.MaxObjectSize > 0 && c.MaxObjectSize <= objectid.MaxSize, "max_object_size", c.MaxObjectSize, "more than 0 and less than 1TiB"),
		validation.CheckMinimum("upload_memory", c.UploadMemory, MinUploadMemory),
		validation.CheckMinimum("read_memory", c.ReadMemory, MinReadMemory),
		validation.Check(c.MaxAge <= MaxMaxAge, "max_age", c.MaxAge,
			"at most 15s, or caches would serve deleted objects for more than 60 s; for a CDN that you purge, set purged_cache_max_age"),
		validation.CheckMinimum("max_connections", c.MaxConnections, 1),
		validation.CheckPositive("header_timeout", c.HeaderTimeout),
		validation.CheckPositive("idle_timeout", c.IdleTimeout),
		validation.CheckPositive("stall_timeout", c.StallTimeout),
		validation.CheckPositive("min_transfer_rate", c.MinTransferRate),
		validation.AddSection("reader", c.Reader.Validate()),
		validation.AddSection("writer", c.Writer.Validate()),
	}
	if c.UsesTLS() != (c.TLSKeyFile != "") {
		errs = append(errs, errors.New("tls_certificate_file and tls_key_file must be set together"))
	}
	for _, origin := range c.CORSOrigins {
		parsed, err := url.Parse(origin)
		isOrigin := err == nil && parsed.Host != "" && origin == parsed.Scheme+"://"+parsed.Host
		errs = append(errs, validation.Check(isOrigin || origin == "*", "cors_origins entry", strconv.Quote(origin), `"*" or SCHEME://HOST[:PORT]`))
	}
	for _, domain := range c.S3Domains {
		errs = append(errs, validation.Check(domainPattern.MatchString(domain), "s3_domains entry", strconv.Quote(domain), "a lowercase domain name, without a scheme, wildcard or port"))
	}
	return errors.Join(errs...)
}
