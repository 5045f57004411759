package objects

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/requesttrace"
)

const (
	// Uploads are limited once their appends would queue for longer than these delays.
	imageTargetDelay = 500 * time.Millisecond
	clipTargetDelay  = time.Second
	// maxShortQueueBytes of waiting uploads are about eight clips.
	maxShortQueueBytes = 32 << 20
	// Batch traffic is limited at 1/batchDelayDivisor of them, but may use 1/batchShareDivisor as much as other uploads.
	batchDelayDivisor = 25
	batchShareDivisor = 8
)

// appendLimiters bound the bytes of the admitted images, or of the admitted clips and parts.
type appendLimiters struct{ ordinary, batch *limiter.Limiter }

func (s *Service) newAppendLimiters(name string, targetDelay time.Duration, contentLength int) appendLimiters {
	options := limiter.Options{
		Name: name, TargetDelay: targetDelay, GetMinLimit: func() int64 { return writer.MaxImageBytes },
		MeasureDelay: func() time.Duration { return s.measureAppendDelay(contentLength) },
	}
	ordinaryOptions := options
	ordinaryOptions.MaxShortQueueAmount = maxShortQueueBytes
	ordinary := limiter.NewWithMetrics(ordinaryOptions, s.Registerer)
	options.Name, options.TargetDelay = "batch_"+name, targetDelay/batchDelayDivisor
	options.GetMinLimit = func() int64 { return 1 + ordinary.GetStatus().Used/batchShareDivisor }
	return appendLimiters{ordinary, limiter.NewWithMetrics(options, s.Registerer)}
}

func (s *Service) getAppendLimiter(ctx context.Context, contentLength int) *limiter.Limiter {
	limiters := s.imageAppends
	if contentLength > writer.MaxImageBytes {
		limiters = s.clipAppends
	}
	if requesttrace.IsBatch(ctx) {
		return limiters.batch
	}
	return limiters.ordinary
}
