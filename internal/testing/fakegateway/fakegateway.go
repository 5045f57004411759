// Package fakegateway serves the public HTTP API from memory, for tests of clients.
package fakegateway

import (
	"bytes"
	"encoding/json"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// Token is the bearer token for uploads and deletes.
const Token = "test-token"

// Interceptor replaces a gateway's handling of a request. next gives the right answer.
type Interceptor func(w http.ResponseWriter, r *http.Request, next http.Handler)

// Gateway is one server of a Cluster.
type Gateway struct {
	URL string
	// ReadCount counts GET and HEAD requests for objects that reached the right handler.
	ReadCount   atomic.Int64
	interceptor atomic.Pointer[Interceptor]
}

// SetInterceptor injects a fault. nil removes it.
func (g *Gateway) SetInterceptor(interceptor Interceptor) { g.interceptor.Store(&interceptor) }

// Cluster is a set of gateways that share their objects. The first gateway is the holder of every object.
type Cluster struct {
	Gateways []*Gateway

	mutex   sync.Mutex
	objects map[string]*object // nil once deleted
}

type object struct {
	content     []byte
	contentType string
}

// Start runs gatewayCount gateways until the test ends.
func Start(t testing.TB, gatewayCount int) *Cluster {
	return startServers(t, gatewayCount, httptest.NewUnstartedServer)
}

// StartInMemory is Start for tests in virtual time. Only the returned transport reaches the gateways.
func StartInMemory(t testing.TB, gatewayCount int) (*Cluster, *http.Transport) {
	network := &rpctest.Network{}
	return startServers(t, gatewayCount, network.NewHTTPServer), network.NewHTTPTransport(t)
}

func startServers(t testing.TB, gatewayCount int, newServer func(http.Handler) *httptest.Server) *Cluster {
	c := &Cluster{objects: map[string]*object{}}
	var servers []*httptest.Server
	for range gatewayCount {
		gateway := &Gateway{}
		gateway.SetInterceptor(nil)
		handler := c.newHandler(gateway)
		server := newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if intercept := *gateway.interceptor.Load(); intercept != nil {
				intercept(w, r, handler)
			} else {
				handler.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(func() {
			server.CloseClientConnections()
			server.Close()
		})
		gateway.URL = "http://" + server.Listener.Addr().String()
		c.Gateways, servers = append(c.Gateways, gateway), append(servers, server)
	}
	for _, server := range servers { // their handlers read c.Gateways
		server.Start()
	}
	return c
}

// GetSite describes the gateways as one site.
func (c *Cluster) GetSite() (site clusterfile.Site) {
	for _, gateway := range c.Gateways {
		site.Nodes = append(site.Nodes, clusterfile.Process{Name: gateway.URL, URL: gateway.URL})
	}
	return site
}

// SetInterceptor injects a fault into every gateway.
func (c *Cluster) SetInterceptor(interceptor Interceptor) {
	for _, gateway := range c.Gateways {
		gateway.SetInterceptor(interceptor)
	}
}

// CountObjects returns the number of objects ever uploaded, and of those not deleted.
func (c *Cluster) CountObjects() (uploadCount, liveCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stored := range c.objects {
		if stored != nil {
			liveCount++
		}
	}
	return len(c.objects), liveCount
}

// FormatID returns a well-formed ID for content.
func FormatID(sequence int, content []byte) string { return newID(sequence, content).String() }

func newID(sequence int, content []byte) objectid.ID {
	return objectid.ID{
		Needle: cluster.NeedleKey{Volume: 0xabc, Sequence: cluster.Sequence(sequence)}, MediaCode: 1,
		Size: int64(len(content)), Checksum: crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)),
	}
}

// AlterResponse returns an interceptor that lets alter change the right answer to each read of an object.
func AlterResponse(alter func(response *httptest.ResponseRecorder)) Interceptor {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		response := httptest.NewRecorder()
		next.ServeHTTP(response, r)
		if r.Pattern == readPattern {
			alter(response)
		}
		maps.Copy(w.Header(), response.Header())
		w.WriteHeader(response.Code)
		_, _ = w.Write(response.Body.Bytes())
	}
}

const readPattern = "GET /v1/objects/{id}"

func (c *Cluster) newHandler(gateway *Gateway) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/objects", requireToken(c.handleUpload))
	mux.HandleFunc("DELETE /v1/objects/{id}", requireToken(c.handleDelete))
	mux.HandleFunc("POST /v1/deletes", requireToken(c.handleBatchDelete))
	mux.HandleFunc(readPattern, func(w http.ResponseWriter, r *http.Request) {
		if holder := c.Gateways[0]; gateway != holder && r.Header.Get(locations.HeaderRouting) == locations.RoutingDirect {
			w.Header().Set(locations.HeaderLocations, `{"urls":["`+holder.URL+`"]}`)
			w.Header().Set("Location", holder.URL+r.RequestURI)
			w.WriteHeader(http.StatusTemporaryRedirect)
			return
		}
		gateway.ReadCount.Add(1)
		c.handleRead(w, r)
	})
	mux.HandleFunc("GET /v1/objects/{id}/locations", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, locations.Response{URLs: []string{c.Gateways[0].URL}})
	})
	mux.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	return mux
}

func requireToken(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer "+Token {
			WriteError(w, http.StatusUnauthorized)
			return
		}
		next(w, r)
	}
}

func (c *Cluster) handleUpload(w http.ResponseWriter, r *http.Request) {
	content, err := io.ReadAll(r.Body)
	if err != nil {
		WriteError(w, http.StatusBadRequest)
		return
	}
	c.mutex.Lock()
	decoded := newID(len(c.objects), content)
	if ttl, err := time.ParseDuration(r.URL.Query().Get("ttl") + "s"); err == nil {
		decoded.ExpiresUnix = uint32(time.Now().Add(ttl).Unix())
	}
	id := decoded.String()
	c.objects[id] = &object{content, r.Header.Get("Content-Type")}
	c.mutex.Unlock()
	writeJSON(w, http.StatusCreated, map[string]any{"id": id, "size": len(content), "etag": `"tag"`})
}

func (c *Cluster) handleRead(w http.ResponseWriter, r *http.Request) {
	c.mutex.Lock()
	stored := c.objects[r.PathValue("id")]
	c.mutex.Unlock()
	if stored == nil {
		WriteError(w, http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", stored.contentType)
	w.Header().Set("ETag", `"tag"`)
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(stored.content))
}

func (c *Cluster) handleDelete(w http.ResponseWriter, r *http.Request) {
	if status := c.deleteObject(r.PathValue("id")); status != http.StatusNoContent {
		WriteError(w, status)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (c *Cluster) handleBatchDelete(w http.ResponseWriter, r *http.Request) {
	var batch struct{ IDs []string }
	_ = json.NewDecoder(r.Body).Decode(&batch)
	var results []map[string]any
	for _, id := range batch.IDs {
		results = append(results, map[string]any{"id": id, "status": c.deleteObject(id)})
	}
	writeJSON(w, http.StatusOK, map[string]any{"results": results})
}

func (c *Cluster) deleteObject(id string) (status int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isIssued := c.objects[id]; !isIssued {
		return http.StatusNotFound
	}
	c.objects[id] = nil
	return http.StatusNoContent
}

// WriteError sends an error in the API's format.
func WriteError(w http.ResponseWriter, status int) {
	writeJSON(w, status, map[string]string{"code": strings.ReplaceAll(strings.ToLower(http.StatusText(status)), " ", "_"), "message": http.StatusText(status)})
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value)
}
