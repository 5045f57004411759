package auth

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	minTokenLength = 16
	maxRate        = 1_000_000_000
)

// mistypedToken matches a token in quotes or brackets, after a name, before a separator, or in a list on one line.
var mistypedToken = regexp.MustCompile(`^["'` + "`" + `<\[].*["'` + "`" + `>\]]$|^(?i:\w*(token|secret)s?[=:])|[,;]$|^[^,;]{16,}[,;][^,;]{16}`)

// attributePattern matches a word that belongs after a token, even if its key is misspelled, as in "scope=read".
var attributePattern = regexp.MustCompile(`^(?i:name|tenant|scope|priorit|rate)\pL{0,3}([=:]|$)`)

// ParseTokenFile returns the tokens in a file of lines "TOKEN [name=NAME] [tenant=NAME] [scopes=A,B] [priority=batch] [rate=N]".
// Blank lines and comments that start with "#" are ignored. With an error, which never quotes a line,
// it still returns the valid lines, apart from one that precedes a line of attributes, which may be its own.
func ParseTokenFile(content []byte) (tokens []Token, firstError error) {
	var previousSecret string
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		words := strings.Fields(line)
		if comment := slices.IndexFunc(words, func(word string) bool { return word[0] == '#' }); comment >= 0 {
			words = words[:comment]
		}
		if len(words) == 0 {
			continue
		}
		if attributePattern.MatchString(words[0]) {
			firstError = cmp.Or(firstError, fmt.Errorf("line %d: it starts with an attribute; write the token first, and its attributes on the same line", index+1))
			tokens = slices.DeleteFunc(tokens, func(other Token) bool { return other.Secret == previousSecret })
			continue
		}
		previousSecret = words[0]
		token, err := parseToken(words[0], words[1:])
		if slices.ContainsFunc(tokens, func(other Token) bool { return other.Secret == token.Secret && other != token }) {
			err = cmp.Or(err, errors.New("an earlier line has the same token with other attributes"))
		}
		if err != nil {
			firstError = cmp.Or(firstError, fmt.Errorf("line %d: %w", index+1, err))
			continue
		}
		tokens = append(tokens, token)
	}
	return tokens, firstError
}

func isOutsideToken(r rune) bool { return r <= ' ' || r > '~' }

func parseToken(secret string, attributes []string) (Token, error) {
	token := newToken(secret)
	switch {
	case mistypedToken.MatchString(secret):
		return token, errors.New("write one token on each line, at its start, without quotes, commas or semicolons")
	case len(secret) < minTokenLength || strings.ContainsFunc(secret, isOutsideToken):
		return token, fmt.Errorf("a token needs at least %d printable ASCII characters and no spaces", minTokenLength)
	}
	hasTenant := false
	for _, attribute := range attributes {
		switch key, value, _ := strings.Cut(attribute, "="); {
		case strings.EqualFold(key, "name") && value != "":
			token.Name = value
		case strings.EqualFold(key, "tenant") && !hasTenant:
			if err := cluster.ValidateTenantName(value); err != nil {
				return token, err
			}
			token.SetTenantName(value)
			hasTenant = true
		case strings.EqualFold(key, "scopes"):
			var listed Scope
			for name := range strings.SplitSeq(strings.ToLower(value), ",") {
				bit := slices.Index(scopeNames, name)
				if bit < 0 {
					return token, fmt.Errorf("scopes must be some of %s, without spaces", strings.Join(scopeNames, ","))
				}
				listed |= 1 << bit
			}
			token.Scopes &= listed
		case strings.EqualFold(key, "priority"):
			if token.IsBatch = strings.EqualFold(value, "batch"); !token.IsBatch {
				return token, errors.New("priority must be batch")
			}
		case strings.EqualFold(key, "rate"):
			token.Rate, _ = strconv.ParseFloat(value, 64) // an error gives a value outside the range
			if isInRange := token.Rate > 0 && token.Rate <= maxRate; !isInRange {
				return token, fmt.Errorf("rate must be a number of requests per second, above 0 and at most %d", maxRate)
			}
		default:
			return token, errors.New("only name=NAME, one tenant=NAME, scopes=LIST, priority=batch and rate=REQUESTS_PER_SECOND may follow a token")
		}
	}
	return token, nil
}
