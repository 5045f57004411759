package main

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/lab/namehistory"
)

// s3PutsKind adds S3 requests through the gateways, whose writes are offered during their appends. The faults that damage
// a store's data do not know its objects.
const s3PutsKind = "s3-puts"

const (
	s3BucketPath = "/puts"
	// A key gets no further write after this many, or this many without an outcome. That bounds the checker's search.
	maxWritesPerKey, maxUnknownWritesPerKey = 12, 3
)

type keyHistory struct {
	path                     string
	operations               []namehistory.Operation
	writeCount, unknownCount int
	latestETag               string
}

type s3Load struct {
	mutex     sync.Mutex
	histories []*keyHistory
	active    [3]*keyHistory
	requests  sync.WaitGroup
}

func (l *s3Load) pickKey() *keyHistory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	picked := &l.active[rand.N(len(l.active))]
	if h := *picked; h == nil || h.writeCount >= maxWritesPerKey || h.unknownCount >= maxUnknownWritesPerKey {
		*picked = &keyHistory{path: fmt.Sprintf("%s/%d", s3BucketPath, len(l.histories))}
		l.histories = append(l.histories, *picked)
	}
	return *picked
}

// sendS3Request returns the status 0 if there was no complete response.
func (s *simulation) sendS3Request(gateway *machine, method, path, body string, header http.Header) (status int, content []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, gateway.getURL()+path, strings.NewReader(body))
	s.requireNoError(err)
	payloadHash := fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	if header != nil {
		request.Header = header
	}
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	key := aws.Credentials{AccessKeyID: fmt.Sprintf("%x", sha256.Sum256([]byte(writeToken)))[:20], SecretAccessKey: writeToken}
	s.requireNoError(v4.NewSigner().SignHTTP(ctx, key, request, payloadHash, "s3", "us-east-1", s.getTrueTime()))
	request.GetBody = nil // the transport would otherwise repeat a write on another connection
	response, err := s.client.Transport.RoundTrip(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, content
}

// writeS3Key reports whether it has stored an object.
func (s *simulation) writeS3Key(gateway *machine) bool {
	h, header, method, body := s.s3.pickKey(), http.Header{}, http.MethodPut, fmt.Sprint(rand.Uint64())
	operation := namehistory.Operation{IsWrite: true, ETag: fmt.Sprintf("%x", md5.Sum([]byte(body))), Outcome: namehistory.Unknown, Start: time.Since(s.startedAt)}
	switch choice := rand.N(6); {
	case choice == 0:
		method, body, operation.ETag = http.MethodDelete, "", ""
	case choice == 1:
		operation.Condition = names.Condition{IfAbsent: true}
		header.Set("If-None-Match", "*")
	case choice == 2 && h.latestETag != "":
		operation.Condition = names.Condition{IfETag: h.latestETag}
		header.Set("If-Match", `"`+h.latestETag+`"`)
	}
	index := len(h.operations)
	h.operations, h.writeCount, h.unknownCount = append(h.operations, operation), h.writeCount+1, h.unknownCount+1
	switch status, _ := s.sendS3Request(gateway, method, h.path, body, header); status {
	case http.StatusOK, http.StatusNoContent:
		operation.Outcome, h.latestETag = namehistory.Succeeded, operation.ETag
	case http.StatusPreconditionFailed:
		operation.Outcome = namehistory.PreconditionFailed
	case http.StatusNotFound:
		operation.Outcome = namehistory.NotFound
	default:
		return false
	}
	operation.End = time.Since(s.startedAt)
	h.operations[index], h.unknownCount = operation, h.unknownCount-1
	return operation.Outcome == namehistory.Succeeded && method == http.MethodPut
}

func (s *simulation) readS3Key(gateway *machine, h *keyHistory) error {
	operation := namehistory.Operation{Outcome: namehistory.Succeeded, Start: time.Since(s.startedAt)}
	switch status, content := s.sendS3Request(gateway, http.MethodGet, h.path, "", nil); status {
	case http.StatusOK:
		operation.ETag = fmt.Sprintf("%x", md5.Sum(content))
	case http.StatusNotFound:
	default:
		return fmt.Errorf("GET %s at %s has the status %d: %s", h.path, gateway, status, content)
	}
	operation.End = time.Since(s.startedAt)
	operation.Session = s.getNameSession(gateway.site, operation.End-operation.Start)
	h.operations = append(h.operations, operation)
	return nil
}

func (s *simulation) startS3Load() (stop func()) {
	if !slices.Contains(s.kinds, s3PutsKind) {
		return func() {}
	}
	s.waitForCondition("the bucket of S3 is created", func() error {
		if status, content := s.sendS3Request(s.listNodes(bothSites...)[0], http.MethodPut, s3BucketPath, "", nil); status != http.StatusOK && status != http.StatusConflict {
			return fmt.Errorf("status %d: %s", status, content)
		}
		return nil
	})
	s.s3 = &s3Load{}
	isStopped := false
	s.s3.requests.Go(func() {
		for ; !isStopped; time.Sleep(drawDuration(time.Millisecond, 400*time.Millisecond)) {
			gateway := pickElement(s.listNodes(pickElement(bothSites))[:2])
			s.s3.requests.Go(func() { s.names.runRequests(func() { s.writeS3Key(gateway) }) })
			if drawChance(0.5) {
				s.s3.requests.Go(func() { _ = s.readS3Key(pickElement(s.listNodes(bothSites...)), s.s3.pickKey()) }) // the history has the outcome
			}
		}
	})
	return func() {
		isStopped = true
		s.s3.requests.Wait()
	}
}

// interruptPuts hits a gateway, a store or the members of a site within a round trip of several concurrent PUTs.
func interruptPuts(f *fault) {
	site := pickElement(bothSites)
	gateway := pickElement(f.listNodes(site)[:2])
	if drawChance(0.2) {
		hangRemoteStores(f, gateway)
		return
	}
	for range 4 {
		go f.writeS3Key(gateway)
		go f.writeS3Key(pickElement(f.listNodes(pickElement(bothSites))[:2]))
	}
	victim := pickElement([]*machine{gateway, pickElement(f.listNodes(site)), pickElement(f.listNodes(site.GetPeer())), pickElement(f.listMembers(pickElement(bothSites)))})
	choice := rand.N(3)
	if f.addTargets(victim); choice == 0 {
		defer hangDisk(victim)()
	}
	time.Sleep(drawDuration(time.Millisecond, 3*linkDelay))
	if choice == 1 {
		defer victim.keepStopped((*machine).killProcess)()
	} else {
		victim.host.ResetConnections()
	}
	time.Sleep(drawDuration(100*time.Millisecond, 5*time.Second))
}

// hangRemoteStores leaves the other site one store that syncs, so that no PUT may succeed.
func hangRemoteStores(f *fault, gateway *machine) {
	isHung := true
	for _, m := range f.addTargets(f.listNodes(gateway.site.GetPeer())[1:]...) {
		for _, mount := range m.listStoreMounts() {
			defer addTemporarily(&m.disks[mount].hangCount, 1)()
		}
	}
	for range 4 {
		go func() {
			if f.writeS3Key(gateway) && isHung {
				f.failf("P1: %s has acknowledged a PUT that at most one store of the other site has", gateway)
			}
		}()
	}
	time.Sleep(drawDuration(100*time.Millisecond, 2*time.Second))
	isHung = false
}

// requireS3History reads each key in both sites. A row whose needle was dropped gives a wrong 404, or never stops giving 503.
func (s *simulation) requireS3History() {
	if s.s3 == nil {
		return
	}
	var failures []error
	for _, h := range s.s3.histories {
		for _, site := range bothSites {
			s.waitForCondition("each key of S3 is readable", func() error { return s.readS3Key(pickElement(s.listNodes(site)), h) })
		}
		if err := namehistory.CheckOperations(h.operations); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", h.path, err))
		}
	}
	s.requireNoError(errors.Join(failures...))
}
