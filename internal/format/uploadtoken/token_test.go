package uploadtoken

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

const tokenText = "AQEHAAAAAAAAAOgDAAAAAAAA.b-node.1%2C+x"

func TestAttemptStatesItsTimeFromTheToken(t *testing.T) {
	token := Token{Site: cluster.SiteB, Node: "b-node.1, x", Process: 7, IssuedUnixMilli: 1000}
	require.Equal(t, tokenText, token.String())
	first, retry := Attempt{Token: token, FirstUnixMilli: 1020}, Attempt{Token: token, IsRetry: true, FirstUnixMilli: 1020}
	firstText := FormatFirstAttempt(tokenText, 20*time.Millisecond)
	for value, expected := range map[string]Attempt{firstText: first, FormatRetry(firstText): retry, "retry,first=20,token=" + tokenText: retry} {
		attempt, err := ParseAttempt(value)
		require.NoError(t, err)
		require.Equal(t, expected, attempt)
	}
	require.True(t, first.IsTimely(time.UnixMilli(1020).Add(MaxLag)))
	require.False(t, first.IsTimely(time.UnixMilli(1021).Add(MaxLag)))
	require.False(t, first.IsTimely(time.UnixMilli(1019).Add(-MaxLag)))
}

func TestMalformedAttemptIsRefused(t *testing.T) {
	const prefix = "token=" + tokenText
	for _, value := range []string{
		"", prefix, "first=1", prefix + "%, first=1", "token=A" + tokenText + ", first=1", prefix + ", first=-1", prefix + ", first=1.5", prefix + ", first=1, first=2", prefix + ", first=2, retry=1",
		prefix + ", first=1, retry=", prefix + ", first=1, retry, retry", prefix + ", first=1, other=1", prefix + ", first=9223372036854775807",
		FormatFirstAttempt(Token{Site: 2, Process: 1}.String(), 0), FormatFirstAttempt(Token{}.String(), 0), FormatFirstAttempt(Token{Process: 1, IssuedUnixMilli: -1}.String(), 0),
	} {
		_, err := ParseAttempt(value)
		require.ErrorIs(t, err, ErrMalformed, value)
	}
}
