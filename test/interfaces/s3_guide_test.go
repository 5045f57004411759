package interfaces

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// startS3Guide starts a cluster and rclone's own S3 server, and returns the two commands of docs/use/s3-scripts.md.
func startS3Guide(t *testing.T, settings ...string) (importScript, exportScript string, runScript func(string) string) {
	requireInstalled(t, `rclone with "serve s3"`, exec.Command("sh", "-c", "rclone serve s3 --help | grep -e --auth-key").Run())
	scripts := regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllStringSubmatch(string(harness.ReadFileContent(t, "../../docs/use/s3-scripts.md")), -1)
	require.Len(t, scripts, 2)
	importScript, exportScript = scripts[0][1], scripts[1][1]

	c := harness.StartCluster(t, harness.Options{Settings: settings})
	workDirectory, address := t.TempDir(), fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	require.NoError(t, os.Symlink(harness.ReleaseBuild.GetExecutable(t), filepath.Join(workDirectory, "haystore")))
	examplesDirectory, err := filepath.Abs("../../examples")
	require.NoError(t, err)
	require.NoError(t, os.Symlink(examplesDirectory, filepath.Join(workDirectory, "examples")))
	startProgram(t, "rclone", "serve", "s3", "--config", os.DevNull, "--addr", address, "--auth-key", "user,secret", "--no-unicode-normalization", ":memory:")
	return importScript, exportScript, func(script string) string {
		output, _ := runProgram(t, "env", "--ignore-environment", "--chdir", workDirectory, "PATH="+workDirectory+":"+os.Getenv("PATH"),
			"HAYSTORE_URL="+c.Sites[0].Nodes[0].URL, "HAYSTORE_TOKEN="+c.GetDescription().Token, "RCLONE_CONFIG="+os.DevNull,
			"RCLONE_CONFIG_S3_TYPE=s3", "RCLONE_CONFIG_S3_PROVIDER=Rclone", "RCLONE_CONFIG_S3_ENDPOINT=http://"+address,
			"RCLONE_CONFIG_S3_ACCESS_KEY_ID=user", "RCLONE_CONFIG_S3_SECRET_ACCESS_KEY=secret", "AWS_EC2_METADATA_DISABLED=true",
			"RCLONE_CONFIG_HAYSTORE_TYPE=s3", "RCLONE_CONFIG_HAYSTORE_PROVIDER=Other", "RCLONE_CONFIG_HAYSTORE_ENDPOINT="+c.Sites[0].Nodes[0].URL,
			"RCLONE_CONFIG_HAYSTORE_ACCESS_KEY_ID="+c.GetDescription().S3AccessKey, "RCLONE_CONFIG_HAYSTORE_SECRET_ACCESS_KEY="+c.GetDescription().S3SecretKey,
			"bash", "-ec", script)
		return output
	}
}

func TestS3ImportAccountsForEveryKey(t *testing.T) {
	importScript, _, runScript := startS3Guide(t)
	invalidKey := strings.Repeat("x", 300)
	validKeys := []string{"caf\u00e9", "cafe\u0301", "album/1", "#1", " padded ", strings.Repeat("y", 255)}
	runScript("rclone mkdir s3:photos --retries 30 --retries-sleep 1s")
	for _, key := range append(validKeys, invalidKey) {
		runScript(fmt.Sprintf("printf '%s' | rclone rcat 's3:photos/2027/%[1]s'", key))
	}
	require.Equal(t, "1\n", runScript("set +e; (\n"+importScript+"); echo $?"))
	require.Equal(t, invalidKey+"\n", runScript("cat skipped.txt"))
	runScript("haystore get imported.csv -d restored")
	for _, key := range validKeys {
		require.Equal(t, key, runScript("cat 'restored/staging/photos/2027/"+key+"'"))
	}

	// rclone's own server cannot hold dot segments. Its arguments have the encoding of its listings.
	encodedKeys := map[string]string{"a‛‛b": "a‛b", "‛‛41": "‛41", "‛．‛．/x": "．．/x", "．．/escaped": "../escaped"}
	runScript("rm -r imported.csv restored; rclone mkdir haystore:photos")
	for encodedKey, key := range encodedKeys {
		runScript(fmt.Sprintf("printf %s | rclone rcat --s3-encoding Raw haystore:photos/2027/%s", key, encodedKey))
	}
	require.Equal(t, "1\n", runScript("set +e; (\n"+strings.ReplaceAll(importScript, "s3:photos", "haystore:photos")+"); echo $?"))
	require.Equal(t, "．．/escaped\n", runScript("cat skipped.txt"))
	require.NotContains(t, runScript("cat imported.csv"), "escaped")
	runScript("haystore get imported.csv -d restored")
	for _, key := range []string{"a‛b", "‛41", "．．/x"} {
		require.Equal(t, key, runScript("cat restored/staging/photos/2027/"+key))
	}

	runScript("rm -r imported.csv restored; printf text | rclone rcat --s3-encoding Raw haystore:photos/a‛／b‛‛c/key")
	runScript(strings.ReplaceAll(importScript, "s3:photos/2027", "haystore:photos/a／b‛c"))
	runScript("haystore get imported.csv -d restored")
	require.Equal(t, "text", runScript("cat restored/staging/photos/a／b‛c/key"))
	require.Equal(t, "1\n", runScript("set +e; (\n"+strings.ReplaceAll(importScript, "s3:photos/2027", "haystore:photos/mistyped")+"); echo $?"))
}

func TestS3GuideCopiesObjectsBothWays(t *testing.T) {
	importScript, exportScript, runScript := startS3Guide(t, "gateway.require_signed_urls=true")
	// Each object's content is its key. rclone retries until the server listens.
	contentTypes := map[string]string{"cat.jpg": "image/jpeg", "cat, dog": "image/webp", "clips/1": `video/mp4; codecs="avc1, mp4a"`}
	runScript("rclone mkdir s3:photos --retries 30 --retries-sleep 1s")
	for key, contentType := range contentTypes {
		runScript(fmt.Sprintf("printf '%s' | rclone rcat 's3:photos/2027/%[1]s' --header-upload 'Content-Type: %s'", key, contentType))
	}
	runScript(importScript)
	runScript(importScript)
	rows, err := csv.NewReader(strings.NewReader(runScript("tail -n +2 imported.csv"))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, len(contentTypes), "the second import uploads nothing")

	deletedID := runScript("haystore put listing.json | tee ids.txt")
	runScript("haystore delete ids.txt; tail -n +2 imported.csv | grep -o '[^,]*$' >> ids.txt")
	runScript(exportScript)
	require.Equal(t, deletedID, runScript("cat skipped.txt"))
	for _, row := range rows {
		key := strings.TrimPrefix(row[0], "staging/photos/2027/")
		require.Equal(t, key, runScript("rclone cat s3:archive/"+row[1]))
		require.Equal(t, contentTypes[key]+"\n", runScript("rclone lsf --format m s3:archive/"+row[1]))
	}
}

func TestS3ImportKeepsPrefixesApartAndGuessesNoType(t *testing.T) {
	importScript, _, runScript := startS3Guide(t)
	runScript("rclone mkdir s3:photos --retries 30 --retries-sleep 1s")
	runScript("for key in 2026/cover 2027/cover 2027/clip; do printf same | rclone rcat s3:photos/$key --header-upload 'Content-Type: video/mp4'; done")
	endpoint, err := url.Parse(runScript("printf %s $RCLONE_CONFIG_S3_ENDPOINT"))
	require.NoError(t, err)
	var headCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead && strings.HasSuffix(r.URL.Path, "/clip") && headCount.Add(1) <= 2 {
			w.WriteHeader(http.StatusForbidden)
		} else {
			httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	runScript(strings.ReplaceAll(importScript, "2027", "2026"))
	runScript("export RCLONE_CONFIG_S3_ENDPOINT=" + proxy.URL + "\n" + importScript)
	assert.Equal(t, "staging/photos/2026/cover\nstaging/photos/2027/clip\nstaging/photos/2027/cover\n", runScript("tail -n +2 imported.csv | cut -d, -f1 | sort"))
	response, err := http.Head(runScript("printf %s $HAYSTORE_URL/v1/objects/$(grep /clip, imported.csv | cut -d, -f2)"))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, "video/mp4", response.Header.Get("Content-Type"))
}

func TestS3ImportIgnoresAKeyNamedLikeItsPrefix(t *testing.T) {
	importScript, _, runScript := startS3Guide(t)
	runScript("rclone mkdir s3:photos --retries 30 --retries-sleep 1s")
	runScript("printf photo | rclone rcat s3:photos/2027/cover")
	endpoint, err := url.Parse(runScript("printf %s $RCLONE_CONFIG_S3_ENDPOINT"))
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead && r.URL.Path == "/photos/2027" { // rclone's server cannot hold both keys
			w.Header().Set("Content-Length", "0")
		} else {
			httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	runScript("export RCLONE_CONFIG_S3_ENDPOINT=" + proxy.URL + "\n" + importScript)
	require.Equal(t, "staging/photos/2027/cover\n", runScript("tail -n +2 imported.csv | cut -d, -f1"))
}

func TestS3ExportCopiesTheStoredBytesOfEveryLiveObject(t *testing.T) {
	_, exportScript, runScript := startS3Guide(t)
	runScript("rclone mkdir s3:archive --retries 30 --retries-sleep 1s; seq 1000 | gzip > stored")
	var ids []string
	for _, header := range []string{"Content-Encoding: gzip", `Content-Disposition: attachment; filename="photo.jpg"`} {
		ids = append(ids, strings.TrimSpace(runScript("haystore put stored --content-type text/vtt -H '"+header+"' | tee -a ids.txt")))
	}
	emptyID := strings.TrimSpace(runScript("haystore put - < /dev/null | tee -a ids.txt"))
	gatewayURL, err := url.Parse(runScript("printf %s $HAYSTORE_URL"))
	require.NoError(t, err)
	// Like a key with a rate, the proxy refuses a request unless it follows a refusal.
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1)%2 == 1 {
			w.Header().Set("Retry-After", "1")
			http.Error(w, "throttled", http.StatusTooManyRequests)
		} else {
			httputil.NewSingleHostReverseProxy(gatewayURL).ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	require.Equal(t, "1\n", runScript("set +e; (HAYSTORE_URL+=/wrong\n"+exportScript+"); echo $?"), "exit code with a wrong URL")
	runScript(`sed -i '1s/^/\xef\xbb\xbf/; s/$/\r\n/' ids.txt; HAYSTORE_URL=` + proxy.URL + "\n" + exportScript)
	require.Empty(t, runScript("cat skipped.txt"))
	require.Equal(t, "0\n", runScript("rclone lsf --format s s3:archive/"+emptyID))
	for _, id := range ids {
		runScript("rclone cat s3:archive/" + id + " | cmp - stored")
		require.Equal(t, "text/vtt\n", runScript("rclone lsf --format m s3:archive/"+id))
	}
}

func TestS3MigrationKeepsBothUnicodeSpellingsOfAKey(t *testing.T) {
	_, _, runScript := startS3Guide(t)
	commands := regexp.MustCompile("rclone (sync|check) [^`\n]*haystore:photos old:old-photos").FindAllString(string(harness.ReadFileContent(t, "../../docs/operate/migration.md")), -1)
	require.Len(t, commands, 2)
	keys := []string{"caf\u00e9", "cafe\u0301"}
	runScript("rclone mkdir s3:source --retries 30 --retries-sleep 1s")
	for _, key := range keys {
		runScript(fmt.Sprintf("printf %s | rclone rcat s3:source/%[1]s", key))
	}
	runScript(strings.NewReplacer("haystore:photos", "s3:source", "old:old-photos", "s3:target").Replace(strings.Join(commands, "\n")))
	require.ElementsMatch(t, keys, strings.Fields(runScript("rclone lsf s3:target")))
}
