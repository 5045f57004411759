package auth

import "sync/atomic"

// DerivedURLSecret is the line of a secret file that stands for the secret derived from the cluster's ID keys.
const DerivedURLSecret = "derived-from-cluster-key"

// URLSecrets are the secrets of signed URLs. The first signs, and all verify. The zero value has only the derived one.
type URLSecrets struct {
	lines atomic.Pointer[[]Token]
}

// Replace installs the lines of a secret file in place of all current secrets.
func (s *URLSecrets) Replace(lines []Token) { s.lines.Store(&lines) }

// ListSecrets returns the current secrets, given the derived one.
func (s *URLSecrets) ListSecrets(derived []byte) [][]byte {
	lines := s.lines.Load()
	if lines == nil {
		return [][]byte{derived}
	}
	secrets := make([][]byte, len(*lines))
	for index, line := range *lines {
		if secrets[index] = derived; line.Secret != DerivedURLSecret {
			secrets[index] = []byte(line.Secret)
		}
	}
	return secrets
}
