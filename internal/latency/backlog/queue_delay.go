package backlog

import (
	"strconv"
	"strings"
	"time"
)

const (
	// HeaderServerTiming carries the time for which a request has waited for a gateway's CPU, from MinReportedDelay on.
	HeaderServerTiming = "Server-Timing"
	MinReportedDelay   = 10 * time.Millisecond

	queueMetric = "queue;dur="
)

// AppendQueueDelay appends the value of HeaderServerTiming.
func AppendQueueDelay(destination []byte, delay time.Duration) []byte {
	return strconv.AppendInt(append(destination, queueMetric...), delay.Milliseconds(), 10)
}

// ParseQueueDelay returns zero unless the value of HeaderServerTiming begins with what AppendQueueDelay writes.
func ParseQueueDelay(value string) time.Duration {
	metric, _, _ := strings.Cut(value, ",") // a proxy may add its own
	digits, isQueueMetric := strings.CutPrefix(metric, queueMetric)
	if !isQueueMetric {
		return 0
	}
	milliseconds, _ := strconv.ParseUint(digits, 10, 32)
	return time.Duration(milliseconds) * time.Millisecond
}
