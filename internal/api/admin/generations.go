package admin

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// A replaced site that is cut off does not know of its substitute, and would answer in its name. So a client asks its
// nodes for their generations, and sends the highest with each request.

const (
	generationsPath   = "/generations"
	generationsHeader = "Haystore-Generations"
	generationsFormat = "a=%d, b=%d"
	codeOldGeneration = "old_generation"
	// maxSurveyedNodes bounds the nodes of each group that a survey asks.
	maxSurveyedNodes = 16
	maxSurveyAge     = time.Minute
)

// siteGenerations is indexed by site.
type siteGenerations [2]cluster.SiteGeneration

// generationsKey names the context value that sendToNode puts into generationsHeader.
type generationsKey struct{}

type nodeGenerations struct {
	Site        cluster.Site    `json:"site"`
	Generations siteGenerations `json:"generations"`
}

type generationSurvey struct {
	generations siteGenerations
	endedAt     time.Time
}

func (s *server) getGenerations() (generations siteGenerations) {
	credentials := s.client.GetCredentials()
	generations[s.site], generations[s.site.GetPeer()] = credentials.Identity.Generation, credentials.GetPeerGeneration()
	return generations
}

// serveGenerations asks the directory too, which learns of a substitution some seconds before its nodes.
func (s *server) serveGenerations(r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), directoryContactTimeout/2)
	defer cancel()
	members, _ := rpc.CallDirectory(ctx, s.Directory, protocol.GetMembers, protocol.Empty{}) // the node's own knowledge remains
	answer := nodeGenerations{s.site, s.getGenerations()}
	if peer := s.site.GetPeer(); members.PeerGeneration != nil {
		answer.Generations[peer] = max(answer.Generations[peer], *members.PeerGeneration)
	} else if s.client.GetCredentials().IsStandby() {
		return nil, errcode.Errorf(errcode.Conflict, "node %s belongs to a standby", s.NodeName)
	}
	return answer, nil
}

// checkGenerations refuses a request that would reach an older generation than its client knows.
func (s *server) checkGenerations(r *http.Request) error {
	header := r.Header.Get(generationsHeader)
	if header == "" {
		return nil
	}
	var expected siteGenerations
	if _, err := fmt.Sscanf(header, generationsFormat, &expected[0], &expected[1]); err != nil {
		return errcode.Errorf(errcode.Invalid, "header %s is %q, expected a value like \"a=0, b=1\"", generationsHeader, header)
	}
	for index, generation := range s.getGenerations() {
		site := cluster.Site(index)
		if generation < expected[site] && (site == s.site || r.PathValue("site") != s.site.String()) {
			return errcode.Errorf(errcode.Retired, "node %s uses generation %d of site %s, which generation %d has replaced", s.NodeName, generation, site, expected[site])
		}
	}
	return nil
}

// findGenerations returns the highest generations that the client's nodes have reported.
func (c *Client) findGenerations(ctx context.Context) siteGenerations {
	var survey generationSurvey
	if previous := c.survey.Load(); previous != nil {
		survey = *previous
	}
	if hasOneNode := len(c.groups) == 1 && len(c.groups[0].urls) == 1; hasOneNode || time.Since(survey.endedAt) < maxSurveyAge {
		return survey.generations
	}
	survey = generationSurvey{c.surveyGenerations(ctx, survey.generations), time.Now()}
	if ctx.Err() == nil {
		c.survey.Store(&survey)
	}
	return survey.generations
}

// surveyGenerations raises known to the nodes' answers, until both sites have answered or probeTimeout has passed.
func (c *Client) surveyGenerations(ctx context.Context, known siteGenerations) siteGenerations {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	answeredSites := map[cluster.Site]bool{}
	for _, group := range c.groups {
		for _, url := range group.urls[:min(len(group.urls), maxSurveyedNodes)] {
			calls.Go(func() {
				var answer nodeGenerations
				if c.sendToNode(ctx, url, request{method: http.MethodGet, path: generationsPath, timeout: probeTimeout}, &answer) != nil {
					return
				}
				mutex.Lock()
				defer mutex.Unlock()
				known = siteGenerations{max(known[0], answer.Generations[0]), max(known[1], answer.Generations[1])}
				if answeredSites[answer.Site] = true; len(answeredSites) == len(known) {
					cancel()
				}
			})
		}
	}
	calls.Wait()
	return known
}
