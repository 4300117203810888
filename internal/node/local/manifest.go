package local

import (
	"encoding/json"
	"fmt"
	"os"
)

// ManifestName is the file in the data folder that describes the running nodes to outside tools.
const ManifestName = "cluster.json"

// Manifest is the content of cluster.json.
type Manifest struct {
	Token string `json:"token"` // empty if the nodes run from a machine's cluster file
	Nodes []Node `json:"nodes"`
}

// Node is one node process on this machine.
type Node struct {
	ID       string   `json:"id"`
	Host     string   `json:"host"`
	Zone     string   `json:"zone,omitempty"`
	PID      int      `json:"pid"`
	URL      string   `json:"url"`
	PeerAddr string   `json:"peer_addr"`
	Data     string   `json:"data"`
	Argv     []string `json:"argv"` // starts the node again, whatever has become of its folder
}

// ReadManifest reads a cluster.json.
func ReadManifest(path string) (Manifest, error) {
	var m Manifest
	text, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, fmt.Errorf("read %s: %w", path, err)
	}
	return m, nil
}
