package frontend

import (
	"bytes"
	"math"
	"net/http"
	"strconv"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/gateway/objects"
)

// EvaluateConditions returns the status of a read (200, 206, 304, 412 or 416) and the bytes to send, in the order
// of RFC 9110, section 13.2.2. If modifiedUnix is zero, no condition on a date applies.
func EvaluateConditions(header *fasthttp.RequestHeader, etag []byte, modifiedUnix, size int64) (status int, selected objects.Range) {
	var dates dateConditions
	if modifiedUnix != 0 {
		dates = parseDateConditions(header)
	}
	if lists := header.PeekAll(fasthttp.HeaderIfMatch); len(lists) > 0 && !matchETag(lists, etag, false) || dates.unmodifiedSinceUnix != 0 && modifiedUnix > dates.unmodifiedSinceUnix {
		return fasthttp.StatusPreconditionFailed, objects.Range{}
	}
	if matchETag(header.PeekAll(fasthttp.HeaderIfNoneMatch), etag, true) || dates.modifiedSinceUnix != 0 && modifiedUnix <= dates.modifiedSinceUnix {
		return fasthttp.StatusNotModified, objects.Range{}
	}
	if ranges := header.Peek(fasthttp.HeaderRange); len(ranges) > 0 && header.IsGet() {
		if validator := header.Peek(fasthttp.HeaderIfRange); len(validator) == 0 || bytes.Equal(validator, etag) || dates.rangeUnix != 0 && dates.rangeUnix == modifiedUnix {
			return SelectRange(ranges, size)
		}
	}
	return fasthttp.StatusOK, objects.Range{End: size}
}

// dateConditions has zero for a date that is absent, invalid, or overridden by a condition on the ETag.
type dateConditions struct{ modifiedSinceUnix, unmodifiedSinceUnix, rangeUnix int64 }

func parseDateConditions(header *fasthttp.RequestHeader) dateConditions {
	return dateConditions{
		parseDateField(header, fasthttp.HeaderIfModifiedSince, fasthttp.HeaderIfNoneMatch),
		parseDateField(header, fasthttp.HeaderIfUnmodifiedSince, fasthttp.HeaderIfMatch),
		parseDateField(header, fasthttp.HeaderIfRange, ""),
	}
}

func parseDateField(header *fasthttp.RequestHeader, name, overridingName string) (unix int64) {
	if text := header.Peek(name); len(text) > 0 && (overridingName == "" || len(header.Peek(overridingName)) == 0) {
		if date, err := http.ParseTime(string(text)); err == nil {
			return max(date.Unix(), 1)
		}
	}
	return 0
}

// HasDateCondition reports whether the result of EvaluateConditions depends on modifiedUnix.
func HasDateCondition(header *fasthttp.RequestHeader) bool {
	return parseDateConditions(header) != dateConditions{}
}

// HasUnmodifiedSinceCondition reports whether a request has an If-Unmodified-Since that no If-Match overrides.
func HasUnmodifiedSinceCondition(header *fasthttp.RequestHeader) bool {
	return len(header.Peek(fasthttp.HeaderIfUnmodifiedSince)) > 0 && len(header.Peek(fasthttp.HeaderIfMatch)) == 0
}

// matchETag reports whether one of the lists names etag, which contains no comma.
func matchETag(lists [][]byte, etag []byte, allowWeak bool) bool {
	for _, list := range lists {
		if string(list) == "*" {
			return true
		}
		for member := range bytes.SplitSeq(list, []byte(",")) {
			if member = TrimWhitespace(member); allowWeak {
				member = bytes.TrimPrefix(member, []byte("W/"))
			}
			if bytes.Equal(member, etag) {
				return true
			}
		}
	}
	return false
}

// TrimWhitespace removes the optional whitespace around a member of a list.
func TrimWhitespace(text []byte) []byte { return bytes.Trim(text, " \t") }

// SelectRange applies a Range header. It answers several satisfiable ranges with the whole object, as RFC 9110
// allows, because each would cost a disk read.
func SelectRange(ranges []byte, size int64) (status int, selected objects.Range) {
	unit, members, _ := bytes.Cut(ranges, []byte("="))
	if !bytes.EqualFold(unit, []byte("bytes")) {
		return fasthttp.StatusOK, objects.Range{End: size}
	}
	satisfiableCount := 0
	for member := range bytes.SplitSeq(members, []byte(",")) {
		if member = TrimWhitespace(member); len(member) == 0 {
			continue
		}
		firstText, lastText, hasHyphen := bytes.Cut(member, []byte("-"))
		first, hasFirst := ParsePosition(firstText)
		last, hasLast := ParsePosition(lastText)
		switch {
		case len(firstText) == 0 && hasLast:
			if last > 0 {
				selected = objects.Range{Start: max(size-last, 0), End: size}
				satisfiableCount++
			}
		case hasFirst && hasHyphen && (len(lastText) == 0 || hasLast && last >= first):
			if first < size {
				if selected = (objects.Range{Start: first, End: size}); hasLast {
					selected.End = min(last, size-1) + 1
				}
				satisfiableCount++
			}
		default:
			return fasthttp.StatusRequestedRangeNotSatisfiable, objects.Range{}
		}
	}
	switch {
	case satisfiableCount == 0:
		return fasthttp.StatusRequestedRangeNotSatisfiable, objects.Range{}
	case satisfiableCount > 1 || size == 0: // Content-Range cannot express the suffix of an empty object
		return fasthttp.StatusOK, objects.Range{End: size}
	}
	return fasthttp.StatusPartialContent, selected
}

// ParsePosition parses one or more digits, and saturates instead of overflowing.
func ParsePosition(digits []byte) (position int64, isValid bool) {
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		position = min(position, math.MaxInt64/10-1)*10 + int64(digit-'0')
	}
	return position, len(digits) > 0
}

// AppendContentRange appends the value of Content-Range. An empty range gives the form for 416.
func AppendContentRange(destination []byte, selected objects.Range, size int64) []byte {
	destination = append(destination, "bytes "...)
	if selected.End == 0 {
		destination = append(destination, '*')
	} else {
		destination = append(strconv.AppendInt(destination, selected.Start, 10), '-')
		destination = strconv.AppendInt(destination, selected.End-1, 10)
	}
	return strconv.AppendInt(append(destination, '/'), size, 10)
}
