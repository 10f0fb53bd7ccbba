package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fathom.example/fathom/internal/agent/agentclient"
)

// A port's record is a file with the port's ID. With it, the agent's status shows whether the port exists while the token
// may not read it, and ADD, DEL and GC find a port that was renamed. They work without a record, so errors are ignored.

// defaultRecordPrefix is outside /run, because a runtime calls DEL for the containers that a reboot has ended.
const defaultRecordPrefix = "/var/lib/fathom/cni/"

// listRecordPrefixes returns the paths of the records, without their ports' names. A new record gets the first.
// The last is beside the agent's socket, where release 5 has all.
func (p *plugin) listRecordPrefixes() []string {
	socketPath, _ := agentclient.ResolveSocketPath(p.config.Socket) // lockPort has reported a failure.
	if socketPath == agentclient.DefaultSocketPath {
		return []string{defaultRecordPrefix, socketPath + "."}
	}
	return []string{socketPath + "."}
}

func (p *plugin) saveRecord(portID uint64) {
	path := p.listRecordPrefixes()[0] + p.portName
	_ = os.MkdirAll(filepath.Dir(path), 0o755)
	_ = os.WriteFile(path, strconv.AppendUint(nil, portID, 10), 0o600)
}

// loadRecord returns 0 without a record. Of several, it returns the latest.
func (p *plugin) loadRecord(portName string) (portID uint64) {
	for _, prefix := range p.listRecordPrefixes() {
		content, _ := os.ReadFile(prefix + portName)
		recordedID, _ := strconv.ParseUint(string(content), 10, 64)
		portID = max(portID, recordedID)
	}
	return portID
}

// isRecordedForAnother reports whether the record of another of this network's containers has portID.
func (p *plugin) isRecordedForAnother(portID uint64) bool {
	return slices.ContainsFunc(p.listRecordPrefixes(), func(prefix string) bool {
		directory, filePrefix := filepath.Split(prefix)
		files, _ := os.ReadDir(filepath.Clean(directory))
		return slices.ContainsFunc(files, func(file os.DirEntry) bool {
			name, isRecord := strings.CutPrefix(file.Name(), filePrefix)
			return isRecord && strings.HasPrefix(name, p.config.getPortNamePrefix()) && name != p.portName && p.loadRecord(name) == portID
		})
	})
}

func (p *plugin) removeRecord(portName string) {
	for _, prefix := range p.listRecordPrefixes() {
		_ = os.Remove(prefix + portName)
	}
}
