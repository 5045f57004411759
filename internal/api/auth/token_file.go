package auth

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const minTokenLength = 16

// mistypedToken matches a token in quotes or brackets, after a name, before a separator, or in a list on one line.
var mistypedToken = regexp.MustCompile(`^["'` + "`" + `<\[].*["'` + "`" + `>\]]$|^(?i:\w*(token|secret)s?[=:])|[,;]$|^[^,;]{16,}[,;][^,;]{16}`)

// ParseTokenFile returns the tokens in a file of lines "TOKEN [name=NAME] [scopes=A,B]". Blank lines and comments that
// start with "#" are ignored. With an error, which never quotes a line, it still returns the valid lines.
func ParseTokenFile(content []byte) (tokens []Token, firstError error) {
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		words := strings.Fields(line)
		if comment := slices.IndexFunc(words, func(word string) bool { return word[0] == '#' }); comment >= 0 {
			words = words[:comment]
		}
		if len(words) == 0 {
			continue
		}
		token, err := parseToken(words[0], words[1:])
		if slices.ContainsFunc(tokens, func(other Token) bool { return other.Secret == token.Secret && other != token }) {
			err = cmp.Or(err, errors.New("an earlier line has the same token with another name or other scopes"))
		}
		if err != nil {
			firstError = cmp.Or(firstError, fmt.Errorf("line %d: %w", index+1, err))
			continue
		}
		tokens = append(tokens, token)
	}
	return tokens, firstError
}

func parseToken(secret string, attributes []string) (Token, error) {
	token := newToken(secret)
	switch {
	case mistypedToken.MatchString(secret):
		return token, errors.New("write one token on each line, at its start, without quotes, commas or semicolons")
	case len(secret) < minTokenLength || strings.ContainsFunc(secret, func(r rune) bool { return r <= ' ' || r > '~' }):
		return token, fmt.Errorf("a token needs at least %d printable ASCII characters and no spaces", minTokenLength)
	}
	for _, attribute := range attributes {
		switch key, value, _ := strings.Cut(attribute, "="); {
		case strings.EqualFold(key, "name") && value != "":
			token.Name = value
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
		default:
			return token, errors.New("only name=NAME and scopes=LIST may follow a token")
		}
	}
	return token, nil
}
