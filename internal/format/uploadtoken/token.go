// Package uploadtoken has the headers with which the first attempt of an upload skips the register of its idempotency
// key. See docs/design/upload-tokens.md.
package uploadtoken

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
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

	// MaxObjectSize and MinTTL select the uploads that can skip the register. So does a declared size above zero.
	MaxObjectSize = 16 << 20
	MinTTL        = 75 * time.Minute

	// MaxLag bounds the difference between an attempt's arrival and the time that its AttemptHeader states.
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
var ErrMalformed = errors.New(AttemptHeader + ` must be "token=TOKEN, first=MILLISECONDS", for a retry followed by ", retry=MILLISECONDS" and optionally ", pause=MILLISECONDS", with the TOKEN of a response`)

// Token names the gateway process that has issued it. It grants nothing, and so has no signature.
type Token struct {
	Site    cluster.Site
	Process cluster.ProcessID
	// IssuedUnixMilli is from the clock with which that process dates its needles.
	IssuedUnixMilli int64
}

// String returns, in base64url, the version (1), the site (1), the process (8) and the time (8), little-endian.
func (t Token) String() string {
	encoded := append(make([]byte, 0, 18), formatVersion, byte(t.Site))
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(t.Process))
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint64(encoded, uint64(t.IssuedUnixMilli)))
}

func parseToken(text string) (token Token, isValid bool) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded) != 18 || encoded[0] != formatVersion || encoded[1] > byte(cluster.SiteB) {
		return token, false
	}
	process, issued := binary.LittleEndian.Uint64(encoded[2:]), binary.LittleEndian.Uint64(encoded[10:])
	return Token{Site: cluster.Site(encoded[1]), Process: cluster.ProcessID(process), IssuedUnixMilli: int64(issued)}, process != 0 && issued < 1<<timeBits
}

// Attempt is a parsed AttemptHeader. The client's monotonic clock has advanced its times from Token.IssuedUnixMilli.
type Attempt struct {
	Token   Token
	IsRetry bool
	// FirstUnixMilli is when the first attempt was sent, and SentUnixMilli when this one was.
	FirstUnixMilli, SentUnixMilli int64
	// MaxPauseMilli bounds each time for which the client's process has not run since the first attempt.
	MaxPauseMilli int64
}

// SupersedesFirstAttempt is false if the client may have resumed from a snapshot, after it had accepted the first attempt's ID.
// The gap is in the lag if its monotonic clock omits that, and otherwise in the pause.
func (a Attempt) SupersedesFirstAttempt(now time.Time) bool {
	return a.IsRetry && a.IsTimely(now) && a.MaxPauseMilli <= MaxLag.Milliseconds()
}

// IsTimely is false for a delayed request, and for one of a client that has resumed from a snapshot of its memory.
func (a Attempt) IsTimely(now time.Time) bool {
	return now.Sub(time.UnixMilli(a.SentUnixMilli)).Abs() <= MaxLag
}

// FormatFirstAttempt takes the time since the client received token.
func FormatFirstAttempt(token string, firstAge time.Duration) string {
	return "token=" + token + ", first=" + strconv.FormatInt(firstAge.Milliseconds(), 10)
}

// FormatRetry takes the arguments of the first attempt, the present age of token, and the process's longest pause between the two.
func FormatRetry(token string, firstAge, retryAge, maxPause time.Duration) string {
	return fmt.Sprintf("%s, retry=%d, pause=%d", FormatFirstAttempt(token, firstAge), retryAge.Milliseconds(), maxPause.Milliseconds())
}

// ParseAttempt takes the members of the dictionary in any order. Without "pause", all the time since the first attempt may be one.
func ParseAttempt(value string) (attempt Attempt, _ error) {
	var tokenText, firstText, retryText, pauseText string
	hasPause := false
	for member := range strings.SplitSeq(value, ",") {
		switch name, text, _ := strings.Cut(strings.TrimSpace(member), "="); {
		case name == "token" && tokenText == "":
			tokenText = text
		case name == "first" && firstText == "":
			firstText = text
		case name == "retry" && !attempt.IsRetry:
			retryText, attempt.IsRetry = text, true
		case name == "pause" && !hasPause:
			pauseText, hasPause = text, true
		default:
			return Attempt{}, ErrMalformed
		}
	}
	if !attempt.IsRetry {
		retryText = firstText
	}
	token, isValid := parseToken(tokenText)
	firstAge, firstErr := strconv.ParseUint(firstText, 10, timeBits)
	age, ageErr := strconv.ParseUint(retryText, 10, timeBits)
	maxPause, pauseErr := age-firstAge, error(nil)
	if hasPause {
		maxPause, pauseErr = strconv.ParseUint(pauseText, 10, timeBits)
	}
	if !isValid || errors.Join(firstErr, ageErr, pauseErr) != nil || age < firstAge || hasPause && !attempt.IsRetry {
		return Attempt{}, ErrMalformed
	}
	attempt.MaxPauseMilli = int64(maxPause)
	attempt.Token, attempt.FirstUnixMilli, attempt.SentUnixMilli = token, token.IssuedUnixMilli+int64(firstAge), token.IssuedUnixMilli+int64(age)
	return attempt, nil
}

// IsEligible reports whether an upload can skip the register. size is negative if it is undeclared, and ttl zero for a permanent object.
func IsEligible(size int64, ttl time.Duration) bool {
	return size > 0 && size <= MaxObjectSize && (ttl == 0 || ttl >= MinTTL)
}
