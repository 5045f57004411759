package consensus

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/mipic/haystore/internal/sys/panics"
)

// libraryLogger adapts slog to the loggers of Raft and Pebble. Their routine messages are debug output here.
type libraryLogger struct{ logger *slog.Logger }

func (l libraryLogger) logFormatted(level slog.Level, format string, arguments ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, fmt.Sprintf(format, arguments...))
	}
}

func (l libraryLogger) Debug(...any)                {}
func (l libraryLogger) Debugf(string, ...any)       {}
func (l libraryLogger) Info(v ...any)               { l.Infof("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Infof(f string, v ...any)    { l.logFormatted(slog.LevelDebug, f, v...) }
func (l libraryLogger) Warning(v ...any)            { l.Warningf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Warningf(f string, v ...any) { l.logFormatted(slog.LevelWarn, f, v...) }
func (l libraryLogger) Error(v ...any)              { l.Errorf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Errorf(f string, v ...any)   { l.logFormatted(slog.LevelError, f, v...) }

// Both libraries require that these do not return. They report a broken invariant or a failed sync.

func (l libraryLogger) Fatal(v ...any)            { panic(panics.Fatal(fmt.Sprint(v...))) }
func (l libraryLogger) Fatalf(f string, v ...any) { l.Fatal(fmt.Sprintf(f, v...)) }
func (l libraryLogger) Panic(v ...any)            { l.Fatal(v...) }
func (l libraryLogger) Panicf(f string, v ...any) { l.Fatal(fmt.Sprintf(f, v...)) }

// divertedLogger passes Pebble's fatal errors to Options.HandleFatalError.
type divertedLogger struct {
	libraryLogger
	handleFatalError func(error)
}

func (l divertedLogger) Fatalf(f string, v ...any) { l.handleFatalError(fmt.Errorf(f, v...)) }
