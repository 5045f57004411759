package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/identity"
)

const (
	// reloadInterval and rewriteDelay add up to less than the 5 s within which a process uses changed files.
	reloadInterval = 4 * time.Second
	// rewriteDelay lets a program that has truncated a file finish writing it.
	rewriteDelay = 200 * time.Millisecond
	// secretReadTimeout makes a hung file an I/O error, so that it prevents no revocation.
	secretReadTimeout = 5 * time.Second
	// maxPendingSecretReads bounds the threads that hung reads occupy.
	maxPendingSecretReads = 1000
)

var errSecretIO = errors.New("a secret file has an I/O error, so unknown tokens and signatures get 503")

var errUploadSecretIO = errors.New("the gateway withdraws from uploads")

// secrets are a process's credentials and tokens, kept equal to their files.
type secrets struct {
	fileSystem  vfs.FS
	config      SecurityConfig
	credentials *identity.Credentials
	tokens      *auth.Tokens
	// loaded holds the file contents that were last installed.
	loaded secretFiles
	// reads shares a hung read once pendingReadCount has reached maxPendingSecretReads.
	reads            singleflight.Group
	pendingReadCount atomic.Int64
}

// secretFiles maps paths to contents. An unreadable file is empty.
type secretFiles map[string][]byte

func loadSecrets(fileSystem vfs.FS, config SecurityConfig, role cluster.Role) (*secrets, error) {
	s := &secrets{fileSystem: fileSystem, config: config, tokens: auth.NewTokens(nil, nil)}
	if err := s.reloadFiles(); err != nil {
		return nil, err
	}
	if actual := s.credentials.Identity.Role; actual != role {
		return nil, fmt.Errorf("security.certificate_file %s is for the %s role, expected %s", config.CertificateFile, actual, role)
	}
	return s, nil
}

func (s *secrets) readWithTimeout(path string) ([]byte, error) {
	select {
	case result := <-s.reads.DoChan(path, func() (any, error) {
		s.pendingReadCount.Add(1)
		defer s.pendingReadCount.Add(-1)
		return vfs.ReadFile(s.fileSystem, path)
	}):
		return result.Val.([]byte), result.Err
	case <-time.After(secretReadTimeout):
		if s.pendingReadCount.Load() < maxPendingSecretReads {
			s.reads.Forget(path) // the file may be replaced
		}
		return nil, fmt.Errorf("read of %s exceeds %s", path, secretReadTimeout)
	}
}

// readFiles keeps a file's previous content only if the process lacks descriptors or memory, which says nothing about the file.
func (s *secrets) readFiles() (secretFiles, error) {
	files, errs := secretFiles{}, []error(nil)
	listed := s.config.listFiles()
	contents, readErrs := make([][]byte, len(listed)), make([]error, len(listed))
	var calls sync.WaitGroup
	for index, file := range listed {
		calls.Go(func() { contents[index], readErrs[index] = s.readWithTimeout(file.path) })
	}
	calls.Wait()
	for index, file := range listed {
		content, err := contents[index], readErrs[index]
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", file.key, err))
			if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) {
				content = s.loaded[file.path]
			} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EISDIR) && !errors.Is(err, syscall.ENOTDIR) {
				errs = append(errs, errSecretIO)
				if file.path == s.config.TokenFile { // without url_secret_file, uploads with a token still succeed
					errs = append(errs, errUploadSecretIO)
				}
			}
		}
		files[file.path] = content
	}
	return files, errors.Join(errs...)
}

// reloadFiles installs what is valid. Invalid credentials leave the previous ones in use, but no error keeps a token
// that has left its file.
func (s *secrets) reloadFiles() error {
	files, err := s.readFiles()
	s.loaded = files
	s.tokens.LacksUploadSecrets.Store(errors.Is(err, errUploadSecretIO))
	if errors.Is(err, errSecretIO) {
		s.tokens.HasReadFailure.Store(true)
	} else {
		defer s.tokens.HasReadFailure.Store(false) // after the tokens are installed
	}
	return cmp.Or(err, errors.Join(s.installTokens(), s.installCredentials()))
}

func (s *secrets) installTokens() (failures error) {
	parseFile := func(key, path string) []auth.Token {
		tokens, err := auth.ParseTokenFile(s.loaded[path])
		hasTenant := func(token auth.Token) bool { return token.TenantName != "" }
		if key != "token_file" && slices.ContainsFunc(tokens, hasTenant) { // the line would not be confined
			tokens, err = slices.DeleteFunc(tokens, hasTenant), errors.New("only a line of token_file may have tenant=NAME")
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("security.%s %s: %w", key, path, err))
		}
		return tokens
	}
	s.tokens.Replace(parseFile("token_file", s.config.TokenFile), parseFile("admin_token_file", s.config.AdminTokenFile))
	if s.config.URLSecretFile != "" {
		s.tokens.URLSecrets.Replace(parseFile("url_secret_file", s.config.URLSecretFile))
	}
	return failures
}

func (s *secrets) installCredentials() (err error) {
	authorities := s.loaded[s.config.AuthorityFile]
	pair := identity.KeyPair{Certificate: s.loaded[s.config.CertificateFile], PrivateKey: s.loaded[s.config.KeyFile]}
	if s.credentials == nil {
		s.credentials, err = identity.NewCredentials(authorities, pair)
	} else {
		err = s.credentials.Replace(authorities, pair)
	}
	if err != nil {
		return fmt.Errorf("security.certificate_file %s: %w", s.config.CertificateFile, err)
	}
	return nil
}

func (s *secrets) runReloader(ctx context.Context, logger *slog.Logger) {
	var reloadError error
	for wakeup.Sleep(ctx, reloadInterval); ctx.Err() == nil; wakeup.Sleep(ctx, reloadInterval) {
		if files, err := s.readFiles(); err == nil && reloadError == nil && maps.EqualFunc(files, s.loaded, bytes.Equal) {
			continue
		}
		wakeup.Sleep(ctx, rewriteDelay)
		if reloadError = s.reloadFiles(); reloadError != nil {
			logger.Error("cannot reload all secrets; using the last valid certificate, and only the tokens that are valid now", "error", reloadError)
		} else {
			logger.Info("reloaded certificates and tokens")
		}
	}
}
