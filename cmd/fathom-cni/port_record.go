package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fathom.example/fathom/internal/agent/agentclient"
)

// A port's record is a file beside the agent's socket with the port's ID. With it, the agent's status shows whether the
// port exists while the token may not read it, and DEL finds a port that was renamed. DEL works without a record, so
// errors are ignored.

func (p *plugin) getRecordPath(portName string) string {
	socketPath, _ := agentclient.ResolveSocketPath(p.config.Socket) // lockPort has reported a failure.
	return socketPath + "." + portName
}

func (p *plugin) saveRecord(portID uint64) {
	_ = os.WriteFile(p.getRecordPath(p.portName), strconv.AppendUint(nil, portID, 10), 0o600)
}

// loadRecord returns 0 without a record.
func (p *plugin) loadRecord(portName string) uint64 {
	content, _ := os.ReadFile(p.getRecordPath(portName))
	portID, _ := strconv.ParseUint(string(content), 10, 64)
	return portID
}

// isRecordedForAnother reports whether the record of another of this network's containers has portID.
func (p *plugin) isRecordedForAnother(portID uint64) bool {
	directory, filePrefix := filepath.Split(p.getRecordPath(""))
	files, _ := os.ReadDir(filepath.Clean(directory))
	return slices.ContainsFunc(files, func(file os.DirEntry) bool {
		name, isRecord := strings.CutPrefix(file.Name(), filePrefix)
		return isRecord && strings.HasPrefix(name, p.config.getPortNamePrefix()) && name != p.portName && p.loadRecord(name) == portID
	})
}

func (p *plugin) removeRecord(portName string) { _ = os.Remove(p.getRecordPath(portName)) }
