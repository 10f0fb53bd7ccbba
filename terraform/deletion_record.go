package main

import (
	"cmp"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"fathom.example/fathom/internal/model/input"
)

// deletionRecordRetention is the age at which a later plan removes a deletionRecord.
const deletionRecordRetention = 30 * 24 * time.Hour

// deletionRecord is the name of a directory with one empty file for each resource that a plan deletes. Terraform plans
// one resource at a time and signals no end of the plan, so the saved plan of no resource can hold the complete set.
type deletionRecord string

func getDeletionRecordRoot() string {
	return filepath.Join(cmp.Or(os.Getenv("TF_DATA_DIR"), ".terraform"), "fathom-deletions")
}

// getDeletionRecord returns the record of the current plan. Its name is the ID and start time of the Terraform process,
// so that the processes of all provider aliases share it.
var getDeletionRecord = sync.OnceValue(func() deletionRecord {
	removeExpiredDeletionRecords()
	const startTimeIndex = 19 // It counts the fields after the command name.
	name := fmt.Sprint(os.Getppid())
	status, _ := os.ReadFile("/proc/" + name + "/stat")
	if fields := strings.Fields(string(status[strings.LastIndexByte(string(status), ')')+1:])); len(fields) > startTimeIndex {
		name += "-" + fields[startTimeIndex]
	}
	return deletionRecord(name)
})

// removeExpiredDeletionRecords ignores errors, because the next plan tries again.
func removeExpiredDeletionRecords() {
	entries, _ := os.ReadDir(getDeletionRecordRoot())
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > deletionRecordRetention {
			_ = os.RemoveAll(filepath.Join(getDeletionRecordRoot(), entry.Name()))
		}
	}
}

func (r deletionRecord) getDirectory() string {
	return filepath.Join(getDeletionRecordRoot(), string(r))
}

// getEntryPath takes tenant "" for a tenant itself.
func (r deletionRecord) getEntryPath(kind *resourceKind, tenant, name string) string {
	return filepath.Join(r.getDirectory(), url.PathEscape(kind.name+"/"+tenant+"/"+input.Trim(name)))
}

// addResource ignores errors, so that a plan works in a read-only directory. emptinessCondition reports a missing entry.
func (r deletionRecord) addResource(kind *resourceKind, values attributes) {
	_ = os.MkdirAll(r.getDirectory(), 0o755)
	_ = os.WriteFile(r.getEntryPath(kind, parseReference(values.getString("tenant")).name, values.getString("name")), nil, 0o644)
}

func (r deletionRecord) hasResource(kind *resourceKind, tenant, name string) bool {
	_, err := os.Stat(r.getEntryPath(kind, tenant, name))
	return err == nil
}

// listNames returns the recorded resources of one kind and tenant. It returns none if the record is missing.
func (r deletionRecord) listNames(kind *resourceKind, tenant string) (names []string) {
	entries, _ := os.ReadDir(r.getDirectory())
	for _, entry := range entries {
		if name, found := strings.CutPrefix(entry.Name(), filepath.Base(r.getEntryPath(kind, tenant, ""))); found {
			names = append(names, name)
		}
	}
	return names
}
