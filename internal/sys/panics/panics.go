// Package panics confines a panic to the request or job that caused it. Every holder reads the same needle, so a
// request that crashed one process would crash each process that it is retried on.
//
// Code under Recover has to release its locks with defer. Loops that own a process's state do not recover.
package panics

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// Counter counts the recovered panics of the process.
var Counter = prometheus.NewCounterVec(prometheus.CounterOpts{
	Name: "haystore_panics_total", Help: "Panics that ended one request, call or job.",
}, []string{"scope"})

var stackLogging = rate.Sometimes{First: 10, Interval: 10 * time.Second}

// Fatal is a panic value that Recover does not stop, because the state of the whole process is in doubt.
type Fatal string

// Recover stops a panic, counts and logs it, and stores it in *err unless err is nil. It must be deferred directly.
// scope is a metric label, so it has few values.
func Recover(scope string, err *error) {
	value := recover()
	if value == nil {
		return
	}
	if _, isFatal := value.(Fatal); isFatal {
		panic(value)
	}
	Counter.WithLabelValues(scope).Inc()
	stackLogging.Do(func() {
		slog.Error("recovered from a panic", "scope", scope, "panic", value, "stack", string(debug.Stack()))
	})
	if err != nil {
		// %v, because the code of a wrapped error could be taken for an answer, such as "deleted".
		*err = fmt.Errorf("panic in %s: %v", scope, value)
	}
}

// Catch returns the error of run, or its panic as an error.
func Catch(scope string, run func() error) (err error) {
	defer Recover(scope, &err)
	return run()
}
