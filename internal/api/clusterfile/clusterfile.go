// Package clusterfile reads and writes cluster.json, which describes a local cluster to clients and tests.
package clusterfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Name is the file's name in a local cluster's directory.
const Name = "cluster.json"

// Cluster is the content of the file.
type Cluster struct {
	Token       string `json:"token"`
	AdminToken  string `json:"admin_token"`
	S3AccessKey string `json:"s3_access_key"`
	S3SecretKey string `json:"s3_secret_key"`
	Link        Link   `json:"link"`
	Sites       []Site `json:"sites"`
}

// Link is the process that carries all traffic between the sites.
type Link struct {
	PID int `json:"pid"`
}

// Site lists the processes of one site.
type Site struct {
	Name         string    `json:"name"`
	Nodes        []Process `json:"nodes"`
	Directory    []Process `json:"directory"`
	TableServers []Process `json:"table_servers,omitempty"`
}

// Process is a node, a directory member or a table server.
type Process struct {
	Name          string `json:"name"`
	URL           string `json:"url"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
}

// GetAddress returns URL without its scheme.
func (p Process) GetAddress() string {
	return strings.TrimPrefix(strings.TrimPrefix(p.URL, "http://"), "https://")
}

// GetNodeURLs returns the URLs of the site's gateways.
func (s Site) GetNodeURLs() []string {
	urls := make([]string, len(s.Nodes))
	for i, node := range s.Nodes {
		urls[i] = node.URL
	}
	return urls
}

// FindProcess returns the named process, or nil.
func (c *Cluster) FindProcess(name string) *Process {
	for _, site := range c.Sites {
		for _, processes := range [][]Process{site.Nodes, site.Directory, site.TableServers} {
			for i := range processes {
				if processes[i].Name == name {
					return &processes[i]
				}
			}
		}
	}
	return nil
}

// Load reads the file at path, or the cluster.json in it if path is a directory.
func Load(path string) (*Cluster, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, Name)
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	var cluster Cluster
	if err := json.Unmarshal(encoded, &cluster); err != nil {
		return nil, fmt.Errorf("parse cluster file %s: %w", path, err)
	}
	if len(cluster.Sites) == 0 {
		return nil, fmt.Errorf("cluster file %s lists no sites", path)
	}
	return &cluster, nil
}

// Save replaces the file at path atomically. Only its owner can read it, because it holds tokens.
func (c *Cluster) Save(path string) error {
	encoded, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return fmt.Errorf("encode cluster file: %w", err)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return fmt.Errorf("write cluster file: %w", err)
	}
	_, err = file.Write(append(encoded, '\n'))
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write cluster file: %w", errors.Join(err, os.Remove(file.Name())))
	}
	return nil
}
