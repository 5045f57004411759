package linkbench

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxRefusalLatency separates an early refusal from a failure.
const maxRefusalLatency = 2 * time.Second

const tableHeader = "| case | binary | uploads | refused | failed | image p50, p99, max | clip p50, max | link bytes | CPU ms | notes |\n" +
	"|---|---|---|---|---|---|---|---|---|---|"

// result is what one run has measured.
type result struct {
	benchmarkCase
	binaryName    string
	uploads       []*upload
	first, last   snapshot
	linkDownCount int
}

// summary is derived from a result's uploads.
type summary struct {
	refusedCount, failedCount int
	lastError                 error
	images, clips             []time.Duration
	// acknowledgedBytes attributes an upload's bytes evenly to its duration, and counts those of the measured time.
	acknowledgedBytes float64
}

func (r *result) summarizeUploads() (s summary) {
	for _, u := range r.uploads {
		switch {
		case u.err != nil && u.latency <= maxRefusalLatency:
			if s.refusedCount++; r.uploadsPerSecond != 0 {
				s.lastError = u.err
			}
			continue
		case u.err != nil:
			s.failedCount, s.lastError = s.failedCount+1, u.err
			continue
		case u.start.Before(r.first.time):
		case len(u.content) > maxImageSize:
			s.clips = append(s.clips, u.latency)
		default:
			s.images = append(s.images, u.latency)
		}
		overlap := min(r.last.time.Sub(u.start), u.latency) - max(r.first.time.Sub(u.start), 0)
		s.acknowledgedBytes += float64(len(u.content)) * max(overlap, 0).Seconds() / u.latency.Seconds()
	}
	return s
}

// formatQuantiles returns milliseconds.
func formatQuantiles(latencies []time.Duration, quantiles ...float64) string {
	if len(latencies) == 0 {
		return ""
	}
	slices.Sort(latencies)
	var texts []string
	for _, quantile := range quantiles {
		texts = append(texts, fmt.Sprint(latencies[min(int(quantile*float64(len(latencies))), len(latencies)-1)].Milliseconds()))
	}
	return strings.Join(texts, ", ")
}

func (r *result) formatRow() string {
	s := r.summarizeUploads()
	capacity := float64(r.bandwidth) / 8 * r.last.time.Sub(r.first.time).Seconds()
	var notes []string
	if r.bandwidth != 0 {
		notes = append(notes, fmt.Sprintf("uploads fill %.1f%%", 100*s.acknowledgedBytes/capacity))
	}
	if r.hasRebuild {
		notes = append(notes, fmt.Sprintf("rebuild fills %.1f%% of the rest", 100*(r.last.rebuiltBytes-r.first.rebuiltBytes)/(capacity-s.acknowledgedBytes)))
	}
	if r.hasCompetitor {
		notes = append(notes, fmt.Sprintf("competitor has %.1f%%", 100*float64(r.last.competitorBytes-r.first.competitorBytes)/capacity))
	}
	if r.linkDownCount > 0 {
		notes = append(notes, fmt.Sprintf("%d false alarms", r.linkDownCount))
	}
	if latePercent := 100 * float64(r.last.latePackets-r.first.latePackets) / float64(r.last.packets-r.first.packets); latePercent >= 0.1 {
		notes = append(notes, fmt.Sprintf("emulator delayed %.1f%% of the packets", latePercent))
	}
	if s.lastError != nil {
		notes = append(notes, fmt.Sprintf("%.140q", s.lastError))
	}
	return fmt.Sprintf("| %s | %s | %d | %d | %d | %s | %s | %.2f | %.1f | %s |", r.name, r.binaryName, len(r.uploads), s.refusedCount, s.failedCount,
		formatQuantiles(s.images, 0.5, 0.99, 1), formatQuantiles(s.clips, 0.5, 1), float64(r.last.linkBytes-r.first.linkBytes)/s.acknowledgedBytes,
		1000*(r.last.cpuSeconds-r.first.cpuSeconds)/float64(len(s.images)+len(s.clips)), strings.Join(notes, "; "))
}
