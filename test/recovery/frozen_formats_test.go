package recovery

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cli/provision"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/lab/devcluster"
	"github.com/mipic/haystore/internal/transport/identity"
	"github.com/mipic/haystore/test/faults"
	"github.com/mipic/haystore/test/harness"
)

var (
	freezeFlag         = flag.String("freeze", "", "write this build's data to testdata/formats/`NAME`.tar.gz")
	freezeVersion2Flag = flag.Bool("freeze-version2", false, "with -freeze, run the release of cluster version 2 instead of this build")
	frozenLifetimeFlag = flag.Duration("frozen-lifetime", 24*time.Hour, "turn the clocks back if an archive's object expires sooner than this")
)

const (
	frozenDirectory = "testdata/formats"
	frozenIndexName = "objects.json"
)

// frozenOptions allow stripes, and let no job start because of the age of the data.
var frozenOptions = harness.Options{NodesPerSite: 7, Settings: []string{
	harness.NoCache, "directory.convert_after=1000000h", "directory.erase_deadline=1000000h", "directory.compact_garbage_share=1",
	"directory.rebalance_tolerance=0",
}}

// frozenIndex says what an archive's cluster must serve.
type frozenIndex struct {
	Cluster string
	Objects []frozenObject
	// Tenant is nil before cluster version 4.
	Tenant *frozenTenant `json:",omitempty"`
}

type frozenObject struct {
	// Stage is the state of the object's volume: converted, compacted, replicated or open.
	Stage                         string
	ID, ContentType, ETag, SHA256 string
	IsDeleted                     bool
}

// TestFrozenFormatsOpen starts a cluster on each archive of an earlier build's disks, with new ports and new
// certificates. A failure means that this build cannot replace that one: fix the build, never the archive.
func TestFrozenFormatsOpen(t *testing.T) {
	t.Parallel()
	archives, err := filepath.Glob(filepath.Join(frozenDirectory, "*.tar.gz"))
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			var frozenShards []string
			index := readFrozenIndex(t, archive)
			options, clockOffset := frozenOptions, computeClockOffset(t, index)
			if clockOffset != 0 {
				options.Build = harness.FaultsBuild
			}
			options.Settings = append(slices.Clone(options.Settings), harness.NoRecordCache)
			options.Prepare = func(directory string) {
				extractArchive(t, archive, directory)
				for _, dataDirectory := range harness.ListMatches(t, directory, "[ab]-*") {
					require.NoError(t, faults.Plan{WallClockOffset: clockOffset}.Save((&harness.Cluster{Directory: directory}).GetPlanPath(filepath.Base(dataDirectory))))
				}
				issueSecrets(t, filepath.Join(directory, "secrets"), index.Cluster)
				for _, object := range index.Objects {
					if volumeID, _, _ := strings.Cut(object.ID, "-"); !object.IsDeleted {
						frozenShards = append(frozenShards, harness.ListMatches(t, directory, "*/disk/volumes/"+volumeID+"-*.vol")...)
					}
				}
				harness.Shell{T: t}.RunCommand(append([]string{"verify"}, harness.ListMatches(t, directory, "*/disk")...)...)
			}
			c := harness.StartCluster(t, options)
			for _, site := range c.Sites {
				for position, object := range index.Objects {
					requireFrozenObject(c, site.Nodes[position%len(site.Nodes)].URL, object)
				}
				if index.Tenant != nil {
					requireFrozenTenant(c, site.Nodes[0].URL, index.Tenant)
				}
			}

			c.GetShell().RunCommand("admin", "seal", "--all", "--wait")
			c.GetShell().RunCommand("admin", "scrub", "--all", "--wait")
			c.PopulateCluster(4)
			c.VerifyAllObjects()
			require.Subset(t, harness.ListMatches(t, c.Directory, "*/disk/volumes/*.vol"), frozenShards, "a repair would hide a copy that does not open")
			requireFrozenParity(c, index.Objects)
		})
	}
}

func readFrozenIndex(t *testing.T, archive string) (index frozenIndex) {
	directory := t.TempDir()
	extractArchive(t, archive, directory)
	content, err := os.ReadFile(filepath.Join(directory, frozenIndexName))
	require.NoError(t, errors.Join(err, json.Unmarshal(content, &index), os.RemoveAll(directory)))
	return index
}

// computeClockOffset returns the wall clock offset, zero or negative, that leaves each object -frozen-lifetime until its expiry.
func computeClockOffset(t *testing.T, index frozenIndex) (offset time.Duration) {
	for _, object := range index.Objects {
		id, err := objectid.Parse(object.ID)
		if require.NoError(t, err); id.ExpiresUnix != 0 {
			offset = min(offset, time.Until(time.Unix(int64(id.ExpiresUnix), 0))-*frozenLifetimeFlag)
		}
	}
	return offset
}

// requireFrozenParity reads the converted objects without the other site and without two nodes at a time.
func requireFrozenParity(c *harness.Cluster, frozenObjects []frozenObject) {
	c.KillProcesses(c.ListSiteProcesses(cluster.SiteB)...)
	gateway, others := c.Sites[0].Nodes[0], c.Sites[0].Nodes[1:]
	for stopped := range slices.Chunk(others, 2) {
		c.KillProcesses(stopped...)
		for _, object := range frozenObjects {
			if object.Stage == "converted" {
				requireFrozenObject(c, gateway.URL, object)
			}
		}
		c.StartProcesses(stopped...)
	}
}

// requireFrozenObject retries only a 503.
func requireFrozenObject(c *harness.Cluster, url string, object frozenObject) {
	harness.WaitUntil(c.T, url+" answers for "+object.ID, func() error {
		status, header, body := sendFrozenRequest(c, http.MethodGet, url+"/v1/objects/"+object.ID, "", nil)
		if status == http.StatusServiceUnavailable {
			return errors.New(string(body))
		}
		if object.IsDeleted {
			require.Equal(c.T, http.StatusNotFound, status, "%+v", object)
			return nil
		}
		require.Equal(c.T, http.StatusOK, status, "%+v", object)
		served := object
		served.ContentType, served.ETag, served.SHA256 = header.Get("Content-Type"), header.Get("ETag"), fmt.Sprintf("%x", sha256.Sum256(body))
		require.Equal(c.T, object, served)
		return nil
	})
}

// sendFrozenRequest stands in for the history's client, whose content does not compress.
func sendFrozenRequest(c *harness.Cluster, method, url, contentType string, content []byte) (status int, header http.Header, body []byte) {
	request, err := http.NewRequestWithContext(c.T.Context(), method, url, bytes.NewReader(content))
	require.NoError(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.GetDescription().Token)
	request.Header.Set("Content-Type", contentType)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.T, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(c.T, err)
	return response.StatusCode, response.Header, body
}

// issueSecrets creates tokens and certificates for an existing cluster, so that no archive holds any that expire.
func issueSecrets(t *testing.T, directory, clusterID string) {
	_, err := provision.CreateCluster(directory, [2][]string{})
	require.NoError(t, err)
	authority, err := identity.NewAuthority(clusterID)
	require.NoError(t, err)
	for _, site := range devcluster.Sites {
		for _, role := range []cluster.Role{cluster.NodeRole, cluster.DirectoryRole} {
			pair, err := authority.IssueKeyPair(site, role)
			paths := provision.GetSecurityConfig(directory, site, role)
			require.NoError(t, errors.Join(err, os.WriteFile(paths.AuthorityFile, authority.Certificate, 0o600),
				os.WriteFile(paths.CertificateFile, pair.Certificate, 0o600), os.WriteFile(paths.KeyFile, pair.PrivateKey, 0o600)))
		}
	}
}

func extractArchive(t *testing.T, archive, directory string) {
	compressed, err := os.ReadFile(archive)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	for reader := tar.NewReader(decompressor); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		require.True(t, filepath.IsLocal(header.Name), header.Name)
		path := filepath.Join(directory, header.Name)
		content, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}

// TestFreezeFormats writes an archive, which a release that changes a format commits beside the earlier ones:
//
//	go test ./test/recovery -run TestFreezeFormats -freeze NAME
func TestFreezeFormats(t *testing.T) {
	if *freezeFlag == "" {
		t.Skip("needs -freeze")
	}
	options := frozenOptions
	options.BasePort = harness.FrozenBasePort
	if *freezeVersion2Flag {
		options.Build = harness.GetBuildOfVersion(t, cluster.Version2)
	}
	f := &freezer{Cluster: harness.StartCluster(t, options)}
	shell := f.GetShell()

	f.addObjects("converted")
	if !*freezeVersion2Flag {
		f.addTenant()
	}
	shell.ConvertAll()
	f.deleteFrozenObject(1) // its bytes stay in the stripe

	volumeIDs := f.addObjects("compacted")
	shell.RunCommand("admin", "seal", "--all", "--wait")
	for _, id := range volumeIDs {
		shell.RunCommand("admin", "compact", id.String(), "--wait")
	}
	// A restart moves a member's state from its write-ahead log into tables.
	for _, member := range slices.Concat(f.Sites[0].Directory, f.Sites[1].Directory) {
		f.RestartProcess(member)
	}

	f.addObjects("replicated")
	const manifestSize = 16<<20 + 1000
	f.addObject("replicated", f.Sites[0].Nodes[0], "video/mp4", manifestSize)
	f.addObject("replicated", f.Sites[1].Nodes[0], "video/mp4", manifestSize)
	f.deleteFrozenObject(len(f.objects) - 1)
	f.addExpiringObject("replicated", f.Sites[0].Nodes[0])
	shell.RunCommand("admin", "seal", "--all", "--wait")
	shell.RunAudit()
	require.Positive(t, f.WaitUntilRedundant(), "no stripe exists")

	f.addObjects("open")
	f.addExpiringObject("open", f.Sites[1].Nodes[0])
	f.Kill()
	f.writeArchive(filepath.Join(frozenDirectory, *freezeFlag+".tar.gz"))
}

// freezer fills a cluster for TestFreezeFormats.
type freezer struct {
	*harness.Cluster
	objects []frozenObject
	tenant  *frozenTenant
}

// addObjects uploads through both sites, deletes an object of each, and returns the volumes that it wrote to.
func (f *freezer) addObjects(stage string) []cluster.VolumeID {
	volumeIDs := map[cluster.VolumeID]bool{}
	for _, site := range f.Sites {
		firstIndex := len(f.objects)
		for _, upload := range []struct {
			contentType string
			size        int
		}{
			{"image/jpeg", 20_000}, {"image/png", 30_000}, {"image/jpeg", 150_000}, {"application/octet-stream", 0},
			{"application/x-frozen; variant=1", 70_000}, {"video/mp4", 64 << 10}, {"image/webp", 1}, {"image/jpeg", 90_000},
		} {
			volumeIDs[f.addObject(stage, site.Nodes[0], upload.contentType, upload.size)] = true
		}
		f.deleteFrozenObject(firstIndex)
	}
	return slices.Sorted(maps.Keys(volumeIDs))
}

func (f *freezer) addObject(stage string, gateway clusterfile.Process, contentType string, size int) cluster.VolumeID {
	return f.postObject(stage, gateway.URL+"/v1/objects", contentType, size)
}

func (f *freezer) addExpiringObject(stage string, gateway clusterfile.Process) {
	f.postObject(stage, fmt.Sprintf("%s/v1/objects?ttl=%d", gateway.URL, objects.MaxTTL/time.Second), "image/jpeg", 40_000)
}

// postObject uploads 64 runs of equal bytes, which keep the archive small.
func (f *freezer) postObject(stage, url, contentType string, size int) cluster.VolumeID {
	content := make([]byte, size)
	for offset := range content {
		content[offset] = byte(len(f.objects) + 3*(64*offset/size))
	}
	object := frozenObject{Stage: stage, ContentType: contentType, SHA256: fmt.Sprintf("%x", sha256.Sum256(content))}
	harness.WaitUntil(f.T, "the upload is acknowledged", func() error {
		status, _, body := sendFrozenRequest(f.Cluster, http.MethodPost, url, contentType, content)
		if status != http.StatusCreated {
			return errors.New(string(body))
		}
		return json.Unmarshal(body, &object) // sets ID and ETag
	})
	f.objects = append(f.objects, object)
	id, err := objectid.Parse(object.ID)
	require.NoError(f.T, err)
	return id.Needle.Volume
}

func (f *freezer) deleteFrozenObject(index int) {
	f.objects[index].IsDeleted = true
	f.GetShell().RunCommand("delete", f.objects[index].ID)
}

// writeArchive saves the processes' data directories, their layout and the frozenIndex.
func (f *freezer) writeArchive(archive string) {
	var compressed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression) // the level is valid
	writer := tar.NewWriter(compressor)
	addFile := func(name string, content []byte) {
		require.NoError(f.T, writer.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(content))}))
		_, err := writer.Write(content)
		require.NoError(f.T, err)
	}
	index := frozenIndex{Objects: f.objects, Tenant: f.tenant}
	paths := []string{f.GetFilePath("layout.json")}
	for _, process := range f.ListProcesses() {
		files, err := harness.ListFiles(process)
		require.NoError(f.T, err)
		paths = append(paths, files...)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f.T, err)
		addFile(strings.TrimPrefix(path, f.Directory+"/"), content)
		if filepath.Base(path) == "identity.json" {
			require.NoError(f.T, json.Unmarshal(content, &index)) // sets Cluster
		}
	}
	encoded, err := json.MarshalIndent(index, "", "  ")
	require.NoError(f.T, err)
	addFile(frozenIndexName, encoded)
	require.NoError(f.T, errors.Join(writer.Close(), compressor.Close(), os.MkdirAll(frozenDirectory, 0o777)))
	require.NoError(f.T, os.WriteFile(archive, compressed.Bytes(), 0o666))
}
