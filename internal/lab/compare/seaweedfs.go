package compare

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
)

const (
	peerName = "seaweedfs"
	// replication gives four copies in four racks. SeaweedFS's data-center codes cannot express 2+2.
	serversPerRack = 2
	replication    = "030"
	assignCount    = 16
	// assignmentLifetime keeps uploads away from a volume that has filled.
	assignmentLifetime = time.Second
)

// defaultPeerEnvironment trades memory for fewer collections; see journal/decisions/tools/benchmark-method.md.
var defaultPeerEnvironment = []string{"GOGC=off", "GOMEMLIMIT=512MiB", "GOMAXPROCS=2"}

func (o *options) startSeaweedFS(ctx context.Context, d *deployment) (bench.Target, error) {
	volumeArguments := make([][]string, 2*o.nodesPerSite)
	for index := range volumeArguments {
		directory, err := os.MkdirTemp(d.directory, "volume")
		if err != nil {
			return nil, err
		}
		volumeArguments[index] = []string{"-dir=" + directory}
	}
	target, err := o.startSeaweedServers(ctx, d, volumeArguments)
	if err != nil {
		return nil, err
	}
	// Volumes are created up front, several for each server, so that load is even and no upload waits for one.
	return target, target.growVolumes(ctx, 4*len(target.volumeURLs))
}

func (o *options) getMasterFlag() string {
	return fmt.Sprint("-master=127.0.0.1:", o.basePort)
}

// startSeaweedServers starts a master and a volume server for each element of volumeArguments, and waits until all have joined.
// Each also listens 10,000 ports higher, where version 4.18 looks for some of its peers whatever -port.grpc says.
func (o *options) startSeaweedServers(ctx context.Context, d *deployment, volumeArguments [][]string) (*seaweedTarget, error) {
	// The benchmark creates the volumes in advance.
	environment := append([]string{"WEED_MASTER_VOLUME_GROWTH_DISABLE=true"}, o.peerEnvironment...)
	startWeed := func(role string, port int, arguments []string) (url string, pid int, err error) {
		pid, err = d.startProcess(syscall.SIGKILL, environment, append([]string{
			o.peerPath, "-logtostderr", role, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", fmt.Sprint("-port=", port),
		}, arguments...)...)
		d.meters = append(d.meters, bench.NewProcessMeter(fmt.Sprint(role, "-", port), pid))
		return fmt.Sprint("http://127.0.0.1:", port), pid, err
	}

	masterURL, _, err := startWeed("master", o.basePort, []string{"-mdir=" + d.directory, "-telemetry=false", "-peers=none", "-defaultReplication=" + replication})
	if err != nil {
		return nil, err
	}
	target := &seaweedTarget{masterURL: masterURL, assignments: make(chan assignment, 64)}
	for index, arguments := range volumeArguments {
		url, pid, err := startWeed("volume", o.basePort+1+index, slices.Concat(
			[]string{o.getMasterFlag(), fmt.Sprint("-rack=", index/serversPerRack), "-max=1000", "-index=memory", "-hasSlowRead=false", "-readBufferSizeMB=1"}, arguments))
		if err != nil {
			return nil, err
		}
		target.volumeURLs, target.volumePIDs = append(target.volumeURLs, url), append(target.volumePIDs, pid)
	}
	return target, d.waitUntilReady(ctx, func() error { return target.checkTopology(ctx) })
}

// selectCollection returns a target that uploads to the volumes of collection.
func (t *seaweedTarget) selectCollection(collection, diskType, replication string) *seaweedTarget {
	selected := *t
	selected.layoutQuery, selected.assignments = "&collection="+collection+"&disk="+diskType+"&replication="+replication, make(chan assignment, cap(t.assignments))
	return &selected
}

func (t *seaweedTarget) growVolumes(ctx context.Context, count int) error {
	_, err := fetchURL(ctx, fmt.Sprintf("%s/vol/grow?count=%d%s", t.masterURL, count, t.layoutQuery))
	return err
}

func fetchURL(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: status %d: %s", url, response.StatusCode, body)
	}
	return body, err
}

// seaweedTarget talks to volume servers directly, with no filer, and takes file IDs from the master in batches.
type seaweedTarget struct {
	masterURL  string
	volumeURLs []string
	volumePIDs []int
	// layoutQuery holds further query parameters that select the volumes for uploads.
	layoutQuery string
	// assignments holds the batches that have unused file IDs.
	assignments chan assignment
}

type assignment struct {
	FileID    string `json:"fid"`
	Address   string `json:"url"`
	Count     int    `json:"count"`
	usedCount int
	expiry    time.Time
}

func (t *seaweedTarget) checkTopology(ctx context.Context) error {
	body, err := fetchURL(ctx, t.masterURL+"/dir/status")
	if err != nil {
		return err
	}
	for _, url := range t.volumeURLs {
		if !strings.Contains(string(body), strconv.Quote(strings.TrimPrefix(url, "http://"))) {
			return fmt.Errorf("volume server %s has not joined", url)
		}
	}
	return nil
}

func (t *seaweedTarget) GetSites() [][]string { return [][]string{t.volumeURLs} }

func (t *seaweedTarget) GetHealthPath() string { return "/healthz" }

func callServer(servers bench.Servers, url string, request bench.Request, reply any) error {
	server, err := servers.GetServer(url)
	if err != nil {
		return err
	}
	return server.Call(request, reply)
}

func (t *seaweedTarget) takeFileID(servers bench.Servers) (fileID, url string, err error) {
	var batch assignment
	select {
	case batch = <-t.assignments:
	default:
	}
	if time.Now().After(batch.expiry) {
		batch = assignment{expiry: time.Now().Add(assignmentLifetime)}
		// Without dataSize, the master reserves 1 MiB for each ID, and a few batches make a small volume count as full.
		request := bench.Request{Method: http.MethodGet, Path: "/dir/assign?dataSize=1&count=" + strconv.Itoa(assignCount) + t.layoutQuery}
		if err := callServer(servers, t.masterURL, request, &batch); err != nil {
			return "", "", fmt.Errorf("assign: %w", err)
		}
	}
	fileID = batch.FileID
	if batch.usedCount > 0 {
		fileID += "_" + strconv.Itoa(batch.usedCount)
	}
	if batch.usedCount++; batch.usedCount < batch.Count {
		select {
		case t.assignments <- batch:
		default:
		}
	}
	return fileID, "http://" + batch.Address, nil
}

// Upload takes another file ID if a volume refuses the write, which one that has just filled does.
func (t *seaweedTarget) Upload(servers bench.Servers, payload bench.Payload) (object bench.Reference, err error) {
	const maxAttemptCount = 3
	for range maxAttemptCount {
		if object, err = t.tryUpload(servers, payload); !errors.Is(err, bench.StatusError(http.StatusInternalServerError)) {
			break
		}
	}
	return object, err
}

func (t *seaweedTarget) tryUpload(servers bench.Servers, payload bench.Payload) (bench.Reference, error) {
	fileID, url, err := t.takeFileID(servers)
	if err != nil {
		return bench.Reference{}, err
	}
	object := bench.Reference{Path: "/" + fileID}
	volume, err := strconv.ParseUint(extractVolumeID(object.Path), 10, 32)
	if err != nil {
		return object, fmt.Errorf("parse file ID %q: %w", fileID, err)
	}
	object.Key.Volume = cluster.VolumeID(volume)
	return object, callServer(servers, url, bench.Request{Method: http.MethodPut, Path: object.Path + "?fsync=true", Payload: &payload}, nil)
}

func extractVolumeID(path string) string {
	volume, _, _ := strings.Cut(path[1:], ",")
	return volume
}

func (t *seaweedTarget) Delete(servers bench.Servers, object bench.Reference) error {
	holder, err := servers.PickHolder(object)
	if err != nil {
		return err
	}
	err = holder.Call(bench.Request{Method: http.MethodDelete, Path: object.Path}, nil)
	if errors.Is(err, bench.StatusError(http.StatusNotFound)) {
		return nil // its answer to a repeated delete
	}
	return err
}

type lookupReply struct{ Locations []struct{ URL string } }

// listHolders returns at least one address.
func (t *seaweedTarget) listHolders(ctx context.Context, id cluster.VolumeID) (addresses []string, _ error) {
	var reply lookupReply
	body, err := fetchURL(ctx, fmt.Sprint(t.masterURL, "/dir/lookup?volumeId=", uint64(id)))
	if err := cmp.Or(err, json.Unmarshal(body, &reply)); err != nil {
		return nil, err
	}
	for _, location := range reply.Locations {
		addresses = append(addresses, location.URL)
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("volume %d has no holder", uint64(id))
	}
	return addresses, nil
}

func (t *seaweedTarget) Locate(servers bench.Servers, _ *bench.Server, path string) (response locations.Response, err error) {
	var reply lookupReply
	err = callServer(servers, t.masterURL, bench.Request{Method: http.MethodGet, Path: "/dir/lookup?volumeId=" + extractVolumeID(path)}, &reply)
	for _, location := range reply.Locations {
		response.URLs = append(response.URLs, "http://"+location.URL)
	}
	return response, err
}
