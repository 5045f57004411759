package compare

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/lab/bench"
)

const (
	shardCount = 4
	// nginxConfig takes the user directive, the worker count and the port. Objects arrive by WebDAV.
	nginxConfig = `%s
daemon off;
worker_processes %d;
pid nginx.pid;
events { worker_connections 4096; }
http {
	access_log off;
	sendfile on;
	tcp_nopush on;
	keepalive_requests 1000000000;
	open_file_cache max=20000 inactive=1h;
	types { image/jpeg jpeg; video/mp4 mp4; }
	client_max_body_size 0;
	client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	server {
		listen 127.0.0.1:%d reuseport;
		root .;
		dav_methods PUT;
		location = /healthz { return 200; }
	}
}
`
)

// measureNginx gives the limit for direct reads.
func (o *options) measureNginx(ctx context.Context, scenario scenario, seed uint64) ([]figure, error) {
	if scenario.mode != bench.ModeRead || scenario.route != bench.RouteDirect {
		return nil, nil
	}
	return o.measureStore(ctx, scenario, seed, o.startNginx)
}

func (o *options) startNginx(ctx context.Context, d *deployment) (bench.Target, error) {
	userDirective := ""
	if os.Geteuid() == 0 {
		userDirective = "user root;" // otherwise the workers cannot enter the private data directory
	}
	config := fmt.Appendf(nil, nginxConfig, userDirective, len(d.cores), o.basePort)
	if err := os.WriteFile(filepath.Join(d.directory, "nginx.conf"), config, 0o600); err != nil {
		return nil, err
	}
	pid, err := d.startProcess(syscall.SIGTERM, nil, "nginx", "-p", d.directory, "-c", "nginx.conf", "-e", "stderr")
	if err != nil {
		return nil, err
	}
	target := &nginxTarget{url: fmt.Sprint("http://127.0.0.1:", o.basePort)}
	return target, d.waitUntilReady(ctx, func() error {
		children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
		d.meters = nil
		for child := range strings.FieldsSeq(string(children)) {
			workerPID, _ := strconv.Atoi(child)
			d.meters = append(d.meters, bench.NewProcessMeter("worker-"+child, workerPID))
		}
		if len(d.meters) < len(d.cores) {
			return errors.Join(err, fmt.Errorf("nginx has %d of %d workers", len(d.meters), len(d.cores)))
		}
		_, err = fetchURL(ctx, target.url+target.GetHealthPath())
		return err
	})
}

type nginxTarget struct {
	url         string
	objectCount atomic.Int64
}

func (t *nginxTarget) GetSites() [][]string { return [][]string{{t.url}} }

func (t *nginxTarget) GetHealthPath() string { return "/healthz" }

func (t *nginxTarget) Upload(servers bench.Servers, payload bench.Payload) (bench.Reference, error) {
	path := fmt.Sprintf("/%d.%s", t.objectCount.Add(1), filepath.Base(payload.ContentType))
	return bench.Reference{Path: path}, callServer(servers, t.url, bench.Request{Method: http.MethodPut, Path: path, Payload: &payload}, nil)
}

func (t *nginxTarget) Delete(bench.Servers, bench.Reference) error { return errors.ErrUnsupported }

func (t *nginxTarget) Locate(bench.Servers, *bench.Server, string) (locations.Response, error) {
	return locations.Response{URLs: []string{t.url}}, nil
}

// measureFio gives the disk's limit for uploads that each take their own sync.
func (o *options) measureFio(ctx context.Context, scenario scenario, _ uint64) ([]figure, error) {
	if scenario.mode != bench.ModeUpload {
		return nil, nil
	}
	d, err := o.newDeployment()
	if err != nil {
		return nil, err
	}
	defer d.stop()
	output, err := d.buildCommand(ctx, "fio", "--name=append", "--directory="+d.directory, "--rw=write", "--bs=152k",
		"--fdatasync=1", "--numjobs=16", "--size=256m", "--fallocate=none", "--create_on_open=1", "--group_reporting",
		fmt.Sprintf("--runtime=%dms", o.duration.Milliseconds()), "--output-format=json").Output()
	if err != nil {
		return nil, d.appendLog(err)
	}
	var report struct {
		Jobs []struct{ Write struct{ IOPS float64 } }
	}
	if err := json.Unmarshal(output, &report); err != nil || len(report.Jobs) == 0 {
		return nil, errors.Join(err, fmt.Errorf("unexpected output of fio: %.200s", output))
	}
	return []figure{{throughputName, report.Jobs[0].Write.IOPS / shardCount, true}}, nil
}
