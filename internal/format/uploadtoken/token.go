// Package uploadtoken has the headers with which the first attempt of an upload skips the register of its idempotency
// key. See docs/design/upload-tokens.md.
package uploadtoken

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	// TokenHeader of a response has a Token.
	TokenHeader = "Haystore-Upload-Token"
	// AttemptHeader of a request has the result of FormatFirstAttempt or FormatRetry.
	AttemptHeader = "Haystore-Attempt"
	// AffinityHeader of a request has any text. A balancer sends equal ones to one gateway, which ignores it.
	AffinityHeader = "Haystore-Affinity"

	// MaxObjectSize and MinTTL select the uploads that can skip the register. So does a declared size above zero.
	MaxObjectSize = 16 << 20
	MinTTL        = 75 * time.Minute

	// MaxLag bounds the difference between a first attempt's arrival and the time that its AttemptHeader states.
	MaxLag = 5 * time.Second
	// MaxDuration bounds the time from the arrival of a first attempt to its acknowledgement.
	MaxDuration = 2 * time.Minute
	// MaxSilence is the gap in its heartbeats after which a gateway fails each first attempt that is older than that too.
	MaxSilence = 10 * time.Second

	formatVersion = 1
	// timeBits bounds the times in milliseconds, so that their sums cannot overflow.
	timeBits = 48
)

// ErrMalformed is the error of ParseAttempt.
var ErrMalformed = errors.New(AttemptHeader + ` must be "token=TOKEN, first=MILLISECONDS", for a retry followed by ", retry", with the TOKEN of a response`)

// Token names the gateway process that has issued it. It grants nothing, and so has no signature.
type Token struct {
	Site    cluster.Site
	Node    string
	Process cluster.ProcessID
	// IssuedUnixMilli is from the clock with which that process dates its needles.
	IssuedUnixMilli int64
}

// String returns, in base64url, the version (1), the site (1), the process (8) and the time (8), little-endian. A dot and the
// percent-encoded Node follow.
func (t Token) String() string {
	encoded := append(make([]byte, 0, 18), formatVersion, byte(t.Site))
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(t.Process))
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint64(encoded, uint64(t.IssuedUnixMilli))) + "." + url.QueryEscape(t.Node)
}

func parseToken(text string) (token Token, isValid bool) {
	fields, escapedNode, hasNode := strings.Cut(text, ".")
	encoded, err := base64.RawURLEncoding.DecodeString(fields)
	node, nodeErr := url.QueryUnescape(escapedNode)
	if err != nil || nodeErr != nil || !hasNode || len(encoded) != 18 || encoded[0] != formatVersion || encoded[1] > byte(cluster.SiteB) {
		return token, false
	}
	process, issued := binary.LittleEndian.Uint64(encoded[2:]), binary.LittleEndian.Uint64(encoded[10:])
	return Token{Site: cluster.Site(encoded[1]), Node: node, Process: cluster.ProcessID(process), IssuedUnixMilli: int64(issued)}, process != 0 && issued < 1<<timeBits
}

// Attempt is a parsed AttemptHeader.
type Attempt struct {
	Token   Token
	IsRetry bool
	// FirstUnixMilli is when the first attempt was sent. The client's monotonic clock has advanced it from Token.IssuedUnixMilli.
	FirstUnixMilli int64
}

// HasToken is false for the zero value.
func (a Attempt) HasToken() bool { return a.Token.Process != 0 }

// IsTimely is false for a delayed first attempt.
func (a Attempt) IsTimely(now time.Time) bool {
	return now.Sub(time.UnixMilli(a.FirstUnixMilli)).Abs() <= MaxLag
}

// FormatFirstAttempt takes the time since the client received token.
func FormatFirstAttempt(token string, firstAge time.Duration) string {
	return "token=" + token + ", first=" + strconv.FormatInt(firstAge.Milliseconds(), 10)
}

// FormatRetry takes the result of FormatFirstAttempt.
func FormatRetry(firstAttempt string) string { return firstAttempt + ", retry" }

// ParseAttempt takes the members in any order.
func ParseAttempt(value string) (attempt Attempt, _ error) {
	var tokenText, firstText string
	for member := range strings.SplitSeq(value, ",") {
		switch name, text, hasValue := strings.Cut(strings.TrimSpace(member), "="); {
		case name == "token" && tokenText == "":
			tokenText = text
		case name == "first" && firstText == "":
			firstText = text
		case name == "retry" && !hasValue && !attempt.IsRetry:
			attempt.IsRetry = true
		default:
			return Attempt{}, ErrMalformed
		}
	}
	token, isValid := parseToken(tokenText)
	firstAge, err := strconv.ParseUint(firstText, 10, timeBits)
	if !isValid || err != nil {
		return Attempt{}, ErrMalformed
	}
	attempt.Token, attempt.FirstUnixMilli = token, token.IssuedUnixMilli+int64(firstAge)
	return attempt, nil
}

// IsEligible reports whether an upload can skip the register. size is negative if it is undeclared, and ttl zero for a permanent object.
func IsEligible(size int64, ttl time.Duration) bool {
	return size > 0 && size <= MaxObjectSize && (ttl == 0 || ttl >= MinTTL)
}
