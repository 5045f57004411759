package node

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/auth"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/wakeup"
)

// reloadInterval is how soon a running process uses changed certificate and token files.
const reloadInterval = 5 * time.Second

// secrets are a process's credentials and tokens, kept equal to their files.
type secrets struct {
	config      SecurityConfig
	credentials *identity.Credentials
	tokens      *auth.Tokens
	// loaded holds the file contents that were last installed.
	loaded [][]byte
}

func loadSecrets(config SecurityConfig, role identity.Role) (*secrets, error) {
	s := &secrets{config: config, tokens: auth.NewTokens(nil, nil)}
	if _, err := s.reloadFiles(); err != nil {
		return nil, err
	}
	if actual := s.credentials.Identity.Role; actual != role {
		return nil, fmt.Errorf("security.certificate_file %s is for the %s role, expected %s", config.CertificateFile, actual, role)
	}
	return s, nil
}

// reloadFiles installs the files' contents if they changed and are all valid.
func (s *secrets) reloadFiles() (changed bool, err error) {
	files := s.config.listFiles()
	contents := make([][]byte, len(files))
	for index, file := range files {
		if contents[index], err = os.ReadFile(file.path); err != nil {
			return false, fmt.Errorf("%s: %w", file.key, err)
		}
	}
	if slices.EqualFunc(contents, s.loaded, bytes.Equal) {
		return false, nil
	}
	const firstTokenFile = 3
	var tokens [2][]string
	for index := range tokens {
		file := files[firstTokenFile+index]
		if tokens[index], err = auth.ParseTokenFile(contents[firstTokenFile+index]); err != nil {
			return false, fmt.Errorf("%s %s: %w", file.key, file.path, err)
		}
	}
	authorities, pair := contents[0], identity.KeyPair{Certificate: contents[1], PrivateKey: contents[2]}
	if s.credentials == nil {
		s.credentials, err = identity.NewCredentials(authorities, pair)
	} else {
		err = s.credentials.Replace(authorities, pair)
	}
	if err != nil {
		return false, fmt.Errorf("security.certificate_file %s: %w", s.config.CertificateFile, err)
	}
	s.tokens.Replace(tokens[0], tokens[1])
	s.loaded = contents
	return true, nil
}

func (s *secrets) runReloader(ctx context.Context, logger *slog.Logger) {
	for wakeup.Sleep(ctx, reloadInterval); ctx.Err() == nil; wakeup.Sleep(ctx, reloadInterval) {
		switch changed, err := s.reloadFiles(); {
		case err != nil:
			logger.Error("cannot reload secrets; keeping the previous ones", "error", err)
		case changed:
			logger.Info("reloaded certificates and tokens")
		}
	}
}
