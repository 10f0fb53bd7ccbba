package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/model/input"
)

// portCache is the path of a file with a tenant's ports, one JSON object per
// line, oldest first. Only controllers know port names, so `dev ping` needs it to
// show forwarding during their outage. It is "" outside the directory of a cluster
// with simulated hosts. Its content can be read again, so I/O errors are ignored.
type portCache string

type cachedPort struct {
	ID      uint64 `json:"id"`
	Name    string `json:"name"`
	Host    string `json:"host"`
	Address string `json:"address"`
}

func openPortCache(clusterDirectory, tenant string) portCache {
	name, nameErr := input.NormalizeName("tenant", tenant)
	if _, err := os.Stat(filepath.Join(clusterDirectory, inventory.FileName)); err != nil || nameErr != nil {
		return ""
	}
	directory := filepath.Join(clusterDirectory, "port-cache-v1")
	_ = os.MkdirAll(directory, 0o700)
	return portCache(filepath.Join(directory, name+".jsonl"))
}

func convertToCachedPorts(ports []*fathomv1.Port) []cachedPort {
	cached := make([]cachedPort, len(ports))
	for i, port := range ports {
		cached[i] = cachedPort{port.Id, port.Name, port.Host, cmp.Or(port.Addresses...)}
	}
	return cached
}

func encodeCachedPorts(ports []cachedPort) []byte {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	for _, port := range ports {
		_ = encoder.Encode(port)
	}
	return buffer.Bytes()
}

func (c portCache) read() (ports []cachedPort) {
	content, _ := os.ReadFile(string(c))
	for line := range bytes.Lines(content) {
		if port := (cachedPort{}); json.Unmarshal(line, &port) == nil {
			ports = append(ports, port)
		}
	}
	return ports
}

func (c portCache) replace(ports []cachedPort) {
	if c != "" {
		_ = renameio.WriteFile(string(c), encodeCachedPorts(ports), 0o600)
	}
}

// record appends the ports among the results of a write.
func (c portCache) record(results []*fathomv1.OperationResult) {
	var ports []*fathomv1.Port
	for _, result := range results {
		if port := result.GetPort(); port != nil {
			ports = append(ports, port)
		}
	}
	if file, err := os.OpenFile(string(c), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil {
		defer file.Close()
		_, _ = file.Write(encodeCachedPorts(convertToCachedPorts(ports)))
	}
}
