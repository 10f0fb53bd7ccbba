package cli

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/cli/manifest"
	"fathom.example/fathom/internal/network/auth"
)

// applyRecord keeps the baseline of an exported file as of its last apply in the user's cache directory, so that the
// file's next edit does not conflict with its previous one. Without the record that edit is refused.
type applyRecord struct {
	// paths is empty unless the input is a regular file. Successive inputs of a pipe may have different authors.
	// The first depends on the cluster's ID. The second, which earlier releases use, depends on its CA certificates.
	paths    []string
	exported *manifest.Baseline
}

// storedBaseline is the content of a record. It applies only to a file that has the baseline Exported.
type storedBaseline struct{ Exported, Applied *manifest.Baseline }

func openApplyRecord(config client.Config, filePath string, file *manifest.Manifest) applyRecord {
	record := applyRecord{exported: file.Exported}
	absolutePath, pathErr := filepath.Abs(filePath)
	resolvedPath, linkErr := filepath.EvalSymlinks(absolutePath)
	information, statErr := os.Stat(resolvedPath)
	directory, directoryErr := os.UserCacheDir()
	trust, trustErr := auth.ParseTrust([]byte(config.CACertificate))
	if filePath != "-" && cmp.Or(pathErr, linkErr, statErr, directoryErr, trustErr) == nil && information.Mode().IsRegular() {
		for _, cluster := range []string{trust.ClusterID(), config.CACertificate} {
			key := sha256.Sum256(fmt.Appendf(nil, "%q", []string{cluster, file.Tenant, resolvedPath}))
			record.paths = append(record.paths, filepath.Join(directory, "fathom", "apply", fmt.Sprintf("%.16x.json", key)))
		}
	}
	return record
}

// findNewestPath returns "" if no file of the record exists.
func (r applyRecord) findNewestPath() (newestPath string) {
	var newestTime time.Time
	for _, path := range r.paths {
		if information, err := os.Stat(path); err == nil && information.ModTime().After(newestTime) {
			newestPath, newestTime = path, information.ModTime()
		}
	}
	return newestPath
}

// loadBaseline returns the file's own baseline if there is no usable record.
func (r applyRecord) loadBaseline() *manifest.Baseline {
	var stored storedBaseline
	content, err := os.ReadFile(r.findNewestPath())
	if err != nil || r.exported == nil || json.Unmarshal(content, &stored) != nil ||
		stored.Applied == nil || !reflect.DeepEqual(stored.Exported, r.exported) {
		return r.exported
	}
	stored.Applied.Original = r.exported
	return stored.Applied
}

func (r applyRecord) saveBaseline(applied *manifest.Baseline) error {
	if r.paths == nil || applied == nil {
		return nil
	}
	content, err := json.Marshal(storedBaseline{r.exported, applied})
	if err := cmp.Or(err, os.MkdirAll(filepath.Dir(r.paths[0]), 0o700)); err != nil {
		return err
	}
	for _, path := range r.paths {
		err = cmp.Or(err, durable.WriteFile(path, content, 0o600))
	}
	return err
}
