package panics

import (
	"io"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
)

func TestPanicBecomesACountedErrorThatWrapsNothing(t *testing.T) {
	Counter.Reset()
	require.ErrorIs(t, Catch("test", func() error { return io.EOF }), io.EOF)
	err := Catch("test", func() error { panic(io.EOF) })
	require.EqualError(t, err, "panic in test: EOF")
	require.NotErrorIs(t, err, io.EOF)
	var metric dto.Metric
	require.NoError(t, Counter.WithLabelValues("test").Write(&metric))
	require.InDelta(t, 1, metric.GetCounter().GetValue(), 0)
}
