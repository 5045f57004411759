package client

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/latency/backlog"
)

var (
	simulatedRate     = flag.Int("routing.rate", 100, "reads per second of the simulated client")
	simulatedDuration = flag.Duration("routing.duration", time.Minute, "simulated time of the warmup, and of the measurement")
)

const (
	siteNodeCount, siteVolumeCount = 4100, 43_000_000
	// The newest volumes are replicated, and the others are stripes.
	openVolumeCount, replicatedVolumeCount = 4 * siteNodeCount, 100_000
	balancerURL                            = "http://balancer"
)

// virtualSite is a site of the target size behind one balancer, in virtual time.
type virtualSite struct {
	mutex sync.Mutex
	// A change of placementSeed moves every volume.
	placementSeed                            uint64
	isViral, areNodesUnreachable, needsToken bool
	lostURL                                  string
	usedAt                                   map[string]time.Time
	counts                                   requestCounts
}

type requestCounts struct{ direct, proxied, redirected, refused, unanswered, connections, tokensAtNodes int }

func (s *virtualSite) locateNeedle(needle cluster.NeedleKey) (response locations.Response) {
	const needlesPerFragment = 1000
	holderCount := cluster.ReplicasPerSite
	if needle.Volume > replicatedVolumeCount {
		holderCount, response.SequenceStart = 1, needle.Sequence-needle.Sequence%needlesPerFragment
		response.SequenceEnd = response.SequenceStart + needlesPerFragment
	}
	random := rand.New(rand.NewPCG(uint64(needle.Volume), s.placementSeed+uint64(response.SequenceStart)))
	for range holderCount {
		response.URLs = append(response.URLs, fmt.Sprint("http://node-", random.IntN(siteNodeCount)))
	}
	return response
}

func (s *virtualSite) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	isNode := request.Host != "balancer"
	if isNode && s.areNodesUnreachable || s.lostURL == "http://"+request.Host {
		s.counts.unanswered++
		s.mutex.Unlock()
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	defer s.mutex.Unlock()
	if request.URL.Path == "/readyz" {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	if time.Since(s.usedAt[request.Host]) > idleConnectionTimeout {
		s.counts.connections++
	}
	if s.usedAt[request.Host] = time.Now(); isNode && request.Header.Get("Authorization") != "" {
		s.counts.tokensAtNodes++
	}
	id, err := objectid.Parse(request.URL.Path[len(objectsPath+"/"):])
	location, mayReroute := s.locateNeedle(id.Needle), request.Header.Get(locations.HeaderRouting) != ""
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}
	switch isHolder := slices.Contains(location.URLs, "http://"+request.Host); {
	case isHolder && mayReroute && s.isViral:
		s.counts.refused++
		response.StatusCode = locations.StatusHot
	case isHolder:
		s.counts.direct++
	case mayReroute:
		s.counts.redirected++
		encoded, _ := json.Marshal(locations.Redirect{Response: location, NeedsToken: s.needsToken})
		response.StatusCode = http.StatusTemporaryRedirect
		response.Header = http.Header{locations.HeaderLocations: {string(encoded)}, "Location": {location.URLs[0] + request.URL.Path}}
	default:
		s.counts.proxied++
	}
	return response, err
}

// readFunc reads count needles, one every interval, and returns the requests that this took.
type readFunc func(count int, interval time.Duration, drawNeedle func() cluster.NeedleKey) requestCounts

func runInVirtualSite(t *testing.T, url string, test func(*testing.T, *virtualSite, readFunc)) {
	synctest.Test(t, func(t *testing.T) {
		site := &virtualSite{usedAt: map[string]time.Time{}}
		store, err := New(Options{URLs: []string{url}, Token: "secret", Transport: site})
		require.NoError(t, err)
		defer time.Sleep(probeTimeout) // probes have to end within the test
		test(t, site, func(count int, interval time.Duration, drawNeedle func() cluster.NeedleKey) requestCounts {
			site.counts = requestCounts{}
			for range count {
				_, err := store.Head(t.Context(), ID(objectid.ID{Needle: drawNeedle(), MediaCode: 1}.String()))
				require.NoError(t, err)
				time.Sleep(interval)
			}
			synctest.Wait()
			return site.counts
		})
	})
}

// newSkewedWorkload reads a quarter uniformly, and the rest by a Zipf law over the generations of open volumes.
func newSkewedWorkload() func() cluster.NeedleKey {
	random := rand.New(rand.NewPCG(1, 0))
	generations := rand.NewZipf(random, 1.3, 1, siteVolumeCount/openVolumeCount-1)
	return func() cluster.NeedleKey {
		volume := generations.Uint64()*openVolumeCount + random.Uint64N(openVolumeCount)
		if random.IntN(4) == 0 {
			volume = random.Uint64N(siteVolumeCount)
		}
		return cluster.NeedleKey{Volume: cluster.VolumeID(volume + 1), Sequence: cluster.Sequence(random.IntN(4000))}
	}
}

func getStripedNeedle() cluster.NeedleKey {
	return cluster.NeedleKey{Volume: siteVolumeCount, Sequence: 2500}
}

func TestEveryReadIsDirectInASiteOfTheTargetSize(t *testing.T) {
	runInVirtualSite(t, balancerURL, func(t *testing.T, _ *virtualSite, readNeedles readFunc) {
		interval, workload := time.Second/time.Duration(*simulatedRate), newSkewedWorkload()
		readCount := int(*simulatedDuration / interval)
		require.Equal(t, readCount, readNeedles(readCount, interval, workload).direct)
		counts := readNeedles(readCount, interval, workload)
		require.Equal(t, readCount, counts.direct)
		require.Less(t, counts.redirected, readCount)
		t.Logf("per read: %.2f redirects, %.2f new connections", float64(counts.redirected)/float64(readCount), float64(counts.connections)/float64(readCount))
	})
}

func TestMovedVolumeIsLocatedAgainAtAConfiguredGateway(t *testing.T) {
	runInVirtualSite(t, balancerURL, func(t *testing.T, site *virtualSite, readNeedles readFunc) {
		require.Equal(t, requestCounts{direct: 10, redirected: 1, connections: 2}, readNeedles(10, time.Second, getStripedNeedle))
		site.placementSeed, site.needsToken = 1, true
		require.Equal(t, requestCounts{direct: 10, redirected: 2, connections: 1, tokensAtNodes: 10}, readNeedles(10, time.Second, getStripedNeedle))
	})
}

func TestLocationsOutlastATimeoutButNotALostHolder(t *testing.T) {
	runInVirtualSite(t, balancerURL, func(t *testing.T, site *virtualSite, readNeedles readFunc) {
		setReachable := func(isReachable bool) {
			site.mutex.Lock()
			defer site.mutex.Unlock()
			site.areNodesUnreachable = !isReachable
		}
		readNeedles(1, time.Second, getStripedNeedle)
		setReachable(false)
		require.Equal(t, requestCounts{proxied: 1, unanswered: 1}, readNeedles(1, time.Second, getStripedNeedle))
		setReachable(true)
		require.Equal(t, requestCounts{proxied: 1, direct: 4}, readNeedles(5, time.Second, getStripedNeedle), "the first read starts a probe")

		time.Sleep(bypassedLifetime)
		readNeedles(1, time.Second, getStripedNeedle)
		site.lostURL, site.placementSeed = site.locateNeedle(getStripedNeedle()).URLs[0], 1
		readNeedles(1, time.Second, getStripedNeedle)
		readNeedles(1, bypassedLifetime, getStripedNeedle)
		require.Equal(t, requestCounts{direct: 5, redirected: 1, connections: 1}, readNeedles(5, time.Second, getStripedNeedle))
	})
}

func TestViralObjectIsReadThroughTheConfiguredGateways(t *testing.T) {
	runInVirtualSite(t, balancerURL, func(t *testing.T, site *virtualSite, readNeedles readFunc) {
		site.isViral = true
		require.Equal(t, requestCounts{proxied: 30, redirected: 1, refused: 3, connections: 2}, readNeedles(30, time.Second, getStripedNeedle))
		site.isViral = false
		require.Equal(t, requestCounts{direct: 10}, readNeedles(10, time.Second, getStripedNeedle))
	})
}

func TestUnreachableNodesSuspendDirectReads(t *testing.T) {
	runInVirtualSite(t, balancerURL, func(t *testing.T, site *virtualSite, readNeedles readFunc) {
		const readCount, interval = 1000, 100 * time.Millisecond
		site.areNodesUnreachable = true
		workload, start := newSkewedWorkload(), time.Now()
		require.Less(t, readNeedles(readCount, interval, workload).unanswered, readCount/20)
		require.Less(t, time.Since(start)-readCount*interval, time.Second)
		site.areNodesUnreachable = false
		time.Sleep(hintSuspension)
		require.Equal(t, 10, readNeedles(10, interval, workload).direct)
	})
}

func TestReadsAreDirectInTheOtherSiteIfItsNodesAreReachable(t *testing.T) {
	for _, areNodesUnreachable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // probes have to end within the test
			site := &virtualSite{usedAt: map[string]time.Time{}, lostURL: "http://dark", areNodesUnreachable: areNodesUnreachable}
			store, err := New(Options{URLs: []string{site.lostURL}, FallbackURLs: []string{balancerURL}, Transport: site})
			require.NoError(t, err)
			const readCount, interval = 200, 100 * time.Millisecond
			workload, start := newSkewedWorkload(), time.Now()
			for range readCount {
				_, err := store.Head(t.Context(), ID(objectid.ID{Needle: workload(), MediaCode: 1}.String()))
				require.NoError(t, err)
				time.Sleep(interval)
			}
			require.Less(t, time.Since(start)-readCount*interval, 2*time.Second)
			site.mutex.Lock()
			defer site.mutex.Unlock()
			require.Equal(t, !areNodesUnreachable, site.counts.direct > readCount*9/10, "%+v", site.counts)
		})
	}
}

func TestRedirectFromHTTPSToHTTPIsNotFollowed(t *testing.T) {
	runInVirtualSite(t, "https://balancer", func(t *testing.T, _ *virtualSite, readNeedles readFunc) {
		require.Equal(t, 10, readNeedles(10, time.Second, getStripedNeedle).proxied)
	})
}

// slowHolderSite delays the responses of slowURL by less than a hedge's delay, and those of the others by a tenth of that.
type slowHolderSite struct {
	virtualSite
	slowURL   string
	slowCount atomic.Int64
}

func (s *slowHolderSite) RoundTrip(request *http.Request) (*http.Response, error) {
	delay := minHedgeDelay / 20
	if "http://"+request.Host == s.slowURL {
		s.slowCount.Add(1)
		delay *= 10
	}
	time.Sleep(delay)
	return s.virtualSite.RoundTrip(request)
}

func TestReadsPreferTheHolderThatAnswersSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 2000
		site, needle := &slowHolderSite{virtualSite: virtualSite{usedAt: map[string]time.Time{}}}, cluster.NeedleKey{Volume: 1}
		site.slowURL = site.locateNeedle(needle).URLs[1]
		store, err := New(Options{URLs: []string{balancerURL}, Transport: site})
		require.NoError(t, err)
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() {
				_, err := store.Head(t.Context(), ID(objectid.ID{Needle: needle, MediaCode: 1}.String()))
				assert.NoError(t, err)
			})
			time.Sleep(time.Millisecond)
		}
		reads.Wait()
		require.Less(t, site.slowCount.Load(), int64(readCount/4))
	})
}

// busyHolderSite answers at once, but reports that the requests to busyURL have waited for its CPU.
type busyHolderSite struct {
	virtualSite
	busyURL   string
	busyCount int
}

func (s *busyHolderSite) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.virtualSite.RoundTrip(request)
	if "http://"+request.Host == s.busyURL {
		s.busyCount++
		response.Header.Set(backlog.HeaderServerTiming, string(backlog.AppendQueueDelay(nil, 20*time.Millisecond)))
	}
	return response, err
}

func TestReadsAvoidAHolderThatOtherClientsOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 1000
		site, needle := &busyHolderSite{virtualSite: virtualSite{usedAt: map[string]time.Time{}}}, cluster.NeedleKey{Volume: 1}
		site.busyURL = site.locateNeedle(needle).URLs[1]
		store, err := New(Options{URLs: []string{balancerURL}, Transport: site})
		require.NoError(t, err)
		for range readCount {
			_, err := store.Head(t.Context(), ID(objectid.ID{Needle: needle, MediaCode: 1}.String()))
			require.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		require.Less(t, site.busyCount, readCount/20)
		require.Greater(t, site.busyCount, 5, "the holder is tried again")
	})
}
