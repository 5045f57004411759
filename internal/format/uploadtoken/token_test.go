package uploadtoken

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
)

const tokenText = "AQEHAAAAAAAAAOgDAAAAAAAA"

func TestAttemptStatesItsTimesFromTheToken(t *testing.T) {
	token := Token{Site: cluster.SiteB, Process: 7, IssuedUnixMilli: 1000}
	require.Equal(t, tokenText, token.String())
	retry := Attempt{Token: token, IsRetry: true, FirstUnixMilli: 1020, SentUnixMilli: 1300, MaxPauseMilli: 280}
	for value, expected := range map[string]Attempt{
		FormatFirstAttempt(tokenText, 20*time.Millisecond):                                      {Token: token, FirstUnixMilli: 1020, SentUnixMilli: 1020},
		FormatRetry(tokenText, 20*time.Millisecond, 300*time.Millisecond, 280*time.Millisecond): retry,
		"retry=300,first=20,token=" + tokenText:                                                 retry,
	} {
		attempt, err := ParseAttempt(value)
		require.NoError(t, err)
		require.Equal(t, expected, attempt)
	}
	require.True(t, retry.IsTimely(time.UnixMilli(1300).Add(MaxLag)))
	require.False(t, retry.IsTimely(time.UnixMilli(1301).Add(MaxLag)))
	require.False(t, retry.IsTimely(time.UnixMilli(1299).Add(-MaxLag)))
}

func TestRetrySupersedesOnlyIfItRulesOutAPause(t *testing.T) {
	for members, isExpected := range map[string]bool{
		"first=9000": false, "first=4000, retry=9000": true, "first=3999, retry=9000": false,
		"first=0, retry=9000, pause=5000": true, "first=0, retry=9000, pause=5001": false, "first=0, retry=3999, pause=0": false,
	} {
		attempt, err := ParseAttempt("token=" + tokenText + ", " + members)
		require.NoError(t, err)
		require.Equal(t, isExpected, attempt.SupersedesFirstAttempt(time.UnixMilli(10_000)), members)
	}
}

func TestMalformedAttemptIsRefused(t *testing.T) {
	const prefix = "token=" + tokenText
	for _, value := range []string{
		"", prefix, "first=1", prefix + "A, first=1", prefix + ", first=-1", prefix + ", first=1.5", prefix + ", first=1, first=2", prefix + ", first=2, retry=1",
		prefix + ", first=1, retry=", prefix + ", first=1, pause=0", prefix + ", first=1, retry=1, pause=", prefix + ", first=1, other=1", prefix + ", first=9223372036854775807",
		FormatFirstAttempt(Token{Site: 2, Process: 1}.String(), 0), FormatFirstAttempt(Token{}.String(), 0), FormatFirstAttempt(Token{Process: 1, IssuedUnixMilli: -1}.String(), 0),
	} {
		_, err := ParseAttempt(value)
		require.ErrorIs(t, err, ErrMalformed, value)
	}
}
