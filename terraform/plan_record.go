package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

// recordRetention is the age at which a later plan removes the file of a planRecord.
const recordRetention = 30 * 24 * time.Hour

// planRecord appends the entries of the current plan to a file, one JSON value in each line. Terraform plans one
// resource at a time and signals no end of the plan, so the saved plan of no resource can hold all entries.
type planRecord struct {
	// clusterID distinguishes the entries of provider aliases for different clusters.
	clusterID string
	mutex     sync.Mutex
	// unwritten has the entries before the first change, so that a plan without changes creates no file.
	unwritten  bytes.Buffer
	hasChanges bool
	hasFailed  bool
	// provided has this process's entries, and those before readOffset in the file.
	provided   providedValues
	readOffset int64
}

func getRecordPath(name string) string {
	return filepath.Join(cmp.Or(os.Getenv("TF_DATA_DIR"), ".terraform"), "fathom-plans", name)
}

// getRecordName returns the ID and start time of the Terraform process, which all provider aliases share.
var getRecordName = sync.OnceValue(func() string {
	removeExpiredRecords()
	const startTimeIndex = 19 // It counts the fields after the command name.
	name := fmt.Sprint(os.Getppid())
	status, _ := os.ReadFile("/proc/" + name + "/stat")
	if fields := strings.Fields(string(status[bytes.LastIndexByte(status, ')')+1:])); len(fields) > startTimeIndex {
		name += "-" + fields[startTimeIndex]
	}
	return name
})

// removeExpiredRecords ignores errors, because the next plan tries again.
func removeExpiredRecords() {
	files, _ := os.ReadDir(getRecordPath(""))
	for _, file := range files {
		if info, err := file.Info(); err == nil && time.Since(info.ModTime()) > recordRetention {
			_ = os.Remove(getRecordPath(file.Name()))
		}
	}
}

// addEntry returns no error, so that a plan works in a read-only directory. The apply reports a missing record.
func (r *planRecord) addEntry(entry recordEntry) {
	entry.ClusterID, entry.ProcessID = r.clusterID, os.Getpid()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.provided.addEntry(entry)
	err := json.NewEncoder(&r.unwritten).Encode(entry)
	if r.hasChanges = r.hasChanges || entry.Action == actionDelete || entry.Creation != nil; !r.hasChanges {
		return
	}
	path := getRecordPath(getRecordName())
	if r.hasFailed = r.hasFailed || err != nil || appendToFile(path, r.unwritten.Bytes()) != nil; r.hasFailed {
		_ = os.Remove(path) // An incomplete record would make a valid plan look invalid.
	}
	r.unwritten.Reset()
}

func appendToFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// readEntries returns this cluster's entries from offset on in the record name, and the offset after them.
func (r *planRecord) readEntries(name string, offset int64) (entries []recordEntry, nextOffset int64, _ error) {
	file, err := os.Open(getRecordPath(name))
	if err != nil {
		return nil, offset, err
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(io.NewSectionReader(file, offset, math.MaxInt64))
	for nextOffset = offset; ; nextOffset = offset + decoder.InputOffset() {
		var entry recordEntry
		// Another alias may be writing the last entry.
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return entries, nextOffset, nil
		} else if err != nil {
			return nil, offset, err
		}
		if entry.ClusterID == r.clusterID {
			entries = append(entries, entry)
		}
	}
}

// readProvidedValues calls read with the values that all aliases have planned so far.
func (r *planRecord) readProvidedValues(read func(*providedValues)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var entries []recordEntry
	entries, r.readOffset, _ = r.readEntries(getRecordName(), r.readOffset)
	for _, entry := range entries {
		if entry.ProcessID != os.Getpid() {
			r.provided.addEntry(entry)
		}
	}
	read(&r.provided)
}
