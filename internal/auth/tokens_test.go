package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetLevel(t *testing.T) {
	tokens := NewTokens([]string{"write-token"}, []string{"admin-token"})
	for header, expected := range map[string]Level{
		"Bearer write-token": LevelWrite, "bearer  admin-token": LevelAdmin,
		"": LevelNone, "Bearer": LevelNone, "Bearer ": LevelNone, "Basic write-token": LevelNone,
		"write-token": LevelNone, "Bearer WRITE-TOKEN": LevelNone,
	} {
		require.Equal(t, expected, tokens.GetLevel([]byte(header)), "header %q", header)
	}
	tokens.Replace([]string{"new-token"}, nil)
	require.Equal(t, LevelNone, tokens.GetLevel([]byte("Bearer write-token")))
}

func TestParseTokenFile(t *testing.T) {
	first, second := GenerateToken(), GenerateToken()
	tokens, err := ParseTokenFile([]byte("\ufeff# rotated\r\n" + first + " \r\n\r\n" + second))
	require.NoError(t, err)
	require.Equal(t, []string{first, second}, tokens)

	_, err = ParseTokenFile([]byte(first + "\nhunter2\n"))
	require.ErrorContains(t, err, "line 2")
	require.NotContains(t, err.Error(), "hunter2")
	for _, line := range []string{`"` + first + `"`, "'" + first + "'", first + "," + second, first + ";", "HAYSTORE_TOKEN=" + first} {
		tokens, err = ParseTokenFile([]byte(second + "\n" + line))
		require.ErrorContains(t, err, "line 2: write one token on each line")
		require.Equal(t, []string{second}, tokens)
	}
}
