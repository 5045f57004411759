package scale

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const pollInterval = 200 * time.Millisecond

type phase struct {
	name     string
	duration time.Duration
	hasLoad  bool
	// deleteRate is per second, for the whole site.
	deleteRate float64
}

func (p phase) startsNodes() bool { return p.name == "cold" || p.name == "restart" }

func parsePhases(arguments []string) (phases []phase, err error) {
	for _, argument := range arguments {
		name, rest, _ := strings.Cut(argument, ":")
		duration, rate, hasLoad := strings.Cut(rest, ":")
		parsed := phase{name: name, hasLoad: hasLoad}
		if parsed.duration, err = time.ParseDuration(duration); err == nil && hasLoad {
			parsed.deleteRate, err = strconv.ParseFloat(rate, 64)
		}
		if err != nil {
			return nil, fmt.Errorf("phase %q, expected NAME:DURATION[:DELETES_PER_SECOND]: %w", argument, err)
		}
		if isStopped := len(phases) == 0 || phases[len(phases)-1].name == "stop"; isStopped != parsed.startsNodes() {
			return nil, fmt.Errorf("phase %q, expected cold or restart at the start and after stop, and nowhere else", argument)
		}
		phases = append(phases, parsed)
	}
	return phases, nil
}

// runPhases keeps to a fixed schedule, so that all shards change phase together.
func (s *shard) runPhases(ctx context.Context, phases []phase, output io.Writer) error {
	defer s.stopNodes()
	if err := s.saveCursor(ctx); err != nil {
		return err
	}
	startAt := time.Unix(s.options.startUnix, 0)
	var results []phaseResult
	for _, next := range phases {
		if next.startsNodes() {
			s.prepareNodes(next.name == "restart")
			if time.Until(startAt) < 0 {
				return fmt.Errorf("the nodes were prepared %s too late, expected a later --start-at or a longer stop phase", time.Since(startAt))
			}
			wakeup.Sleep(ctx, time.Until(startAt))
		}
		if next.name == "stop" {
			s.stopNodes()
			startAt = startAt.Add(next.duration)
			continue
		}
		result := s.runPhase(ctx, next, startAt)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		result.printResult(output)
		results, startAt = append(results, result), startAt.Add(next.duration)
	}
	if s.options.outputPath == "" {
		return nil
	}
	encoded, err := json.Marshal(results)
	if err != nil {
		return err
	}
	return os.WriteFile(s.options.outputPath, encoded, 0o600)
}

func (s *shard) runPhase(ctx context.Context, current phase, startAt time.Time) phaseResult {
	result := phaseResult{Name: current.name, Duration: current.duration, NodeCount: s.countNodes(), Events: map[string]time.Duration{}}
	before := scrapeMembers(ctx, s.options.memberURLs)
	phaseCtx, cancel := context.WithDeadline(ctx, startAt.Add(current.duration))
	defer cancel()
	pending := map[string]func(*simulatedNode) bool{}
	if current.startsNodes() {
		s.recorder.takeStatistics() // discards the calls that the stop has interrupted
		s.startNodes(ctx)
		pending["all nodes serve"] = func(n *simulatedNode) bool { return n.isServing }
		pending["all disks take new copies"] = func(n *simulatedNode) bool { return n.isInventoried.Load() }
	}
	s.recorder.setDeleting(current.deleteRate > 0 && s.isDeletingSite())
	if current.name == "open" {
		pending = s.startOpening(phaseCtx)
	}
	if current.hasLoad {
		s.startLoad(phaseCtx, current.deleteRate)
	}
	if current.name == "map" && s.options.index == 0 {
		result.Events["a new gateway has all routes"] = s.fetchVolumeMap(phaseCtx)
	}
	if current.name == "audit" && s.options.index == 0 {
		s.measureAudits(phaseCtx, result.Events)
	}
	for ; phaseCtx.Err() == nil; wakeup.Sleep(phaseCtx, pollInterval) {
		for _, simulated := range s.nodes {
			simulated.sampleLease()
		}
		for event, isDone := range pending {
			if result.Events[event] = unreached; s.holdsForAll(isDone) {
				result.Events[event] = time.Since(startAt)
				delete(pending, event)
			}
		}
	}
	result.Statistics = s.recorder.takeStatistics()
	result.Members = subtractSamples(scrapeMembers(ctx, s.options.memberURLs), before)
	return result
}

// fetchVolumeMap returns the time that reading all routes takes.
func (s *shard) fetchVolumeMap(ctx context.Context) time.Duration {
	startedAt := time.Now()
	for page := (protocol.FollowRoutesResponse{More: true}); page.More; {
		var err error
		if page, err = rpc.CallDirectory(ctx, s.directory, protocol.FollowRoutes, protocol.FollowRoutesRequest{Cursor: page.Cursor}); err != nil {
			return unreached
		}
	}
	return time.Since(startedAt)
}
