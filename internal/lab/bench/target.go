package bench

import (
	"fmt"
	"net/http"
	"sync"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
)

// Target is what differs between object stores that serve plain GET and HEAD. It must be safe for concurrent use.
type Target interface {
	// GetSites returns the URLs of the servers that take reads, by site.
	GetSites() [][]string
	// GetHealthPath returns a path that answers 2xx while a server can serve reads.
	GetHealthPath() string
	// Upload stores payload. It wraps ErrWrongAnswer if the acknowledgement does not match.
	Upload(servers Servers, payload Payload) (Reference, error)
	Delete(servers Servers, object Reference) error
	// Locate returns the holders, in the site of gateway, of the object with the given path.
	Locate(servers Servers, gateway *Server, path string) (locations.Response, error)
}

// Servers gives a Target its connections.
type Servers interface {
	// PickGateway returns a random healthy server of any site.
	PickGateway() (*Server, error)
	// PickHolder returns a server that has object, whatever the route of the reads.
	PickHolder(object Reference) (*Server, error)
	GetServer(url string) (*Server, error)
}

// Reference identifies a stored object.
type Reference struct {
	// Path reads the object on any server.
	Path string
	// Key is the object's key in the location cache.
	Key cluster.NeedleKey
}

// HaystoreTarget is the Target of a haystore cluster.
type HaystoreTarget struct {
	// EditUpload, if set, may change each upload's request.
	EditUpload func(*Request)
	UploadKind UploadKind
	// gatewaySites maps a *Server to its cluster.Site, once it has acknowledged an upload.
	gatewaySites sync.Map
	sites        [][]string
	header       string
}

// NewHaystoreTarget returns the target for the gateways of the given sites.
func NewHaystoreTarget(sites []clusterfile.Site, token string) *HaystoreTarget {
	target := &HaystoreTarget{header: formatAuthorization(token)}
	for _, site := range sites {
		target.sites = append(target.sites, site.GetNodeURLs())
	}
	return target
}

const batchPriorityHeader = "Priority: u=7\r\n"

// SetBatchPriority makes the later uploads and deletes batch traffic. No request may be in flight.
func (t *HaystoreTarget) SetBatchPriority() { t.header += batchPriorityHeader }

func formatAuthorization(token string) string { return "Authorization: Bearer " + token + "\r\n" }

func (t *HaystoreTarget) GetSites() [][]string { return t.sites }

func (t *HaystoreTarget) GetHealthPath() string { return "/readyz" }

func (t *HaystoreTarget) Upload(servers Servers, payload Payload) (Reference, error) {
	gateway, err := servers.PickGateway()
	if err != nil {
		return Reference{}, err
	}
	var reply struct {
		ID   string `json:"id"`
		Size int64  `json:"size"`
	}
	request, err := t.newUploadRequest(gateway, &payload)
	if err != nil {
		return Reference{}, err
	}
	if t.EditUpload != nil {
		t.EditUpload(&request)
	}
	if err := gateway.Call(request, &reply); err != nil {
		return Reference{}, err
	}
	id, err := objectid.Parse(reply.ID)
	if err != nil || reply.Size != payload.Size {
		return Reference{}, fmt.Errorf("%w: %s acknowledged %d bytes with ID %q and size %d",
			ErrWrongAnswer, gateway.URL, payload.Size, reply.ID, reply.Size)
	}
	t.gatewaySites.Store(gateway, id.Needle.Volume.GetIncarnation().GetSite())
	return Reference{Path: "/v1/objects/" + reply.ID, Key: id.Needle}, nil
}

func (t *HaystoreTarget) Delete(servers Servers, object Reference) error {
	return callAnyGateway(servers, Request{Method: http.MethodDelete, Path: object.Path, Header: t.header})
}

func callAnyGateway(servers Servers, request Request) error {
	gateway, err := servers.PickGateway()
	if err != nil {
		return err
	}
	return gateway.Call(request, nil)
}

func (t *HaystoreTarget) Locate(_ Servers, gateway *Server, path string) (response locations.Response, err error) {
	err = gateway.Call(Request{Method: http.MethodGet, Path: path + "/locations", Header: t.header}, &response)
	return response, err
}
