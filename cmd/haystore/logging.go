package main

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/mipic/haystore/internal/sys/logqueue"
)

// openServerLog returns a logger that never blocks, and a function to call before the exit. It also keeps a closed log
// pipe or terminal, and the SIGHUP of log rotation, from ending the process.
func openServerLog(output io.Writer, level slog.Level, isJSON bool) (logger *slog.Logger, flush func()) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	queue, options := &logqueue.Writer{Output: output}, &slog.HandlerOptions{Level: level}
	if logger = slog.New(slog.NewTextHandler(queue, options)); isJSON {
		logger = slog.New(slog.NewJSONHandler(queue, options))
	}
	queue.ReportDropped = func(lineCount int) {
		logger.Error("dropped lines while the log's output was blocked", "count", lineCount)
	}
	logqueue.ProcessLog.Store(queue)
	return logger, queue.Flush
}
