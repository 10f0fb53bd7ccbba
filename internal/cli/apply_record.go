package cli

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/cli/manifest"
)

// applyRecord keeps the baseline of an exported file as of its last apply in the user's cache directory, so that the
// file's next edit does not conflict with its previous one. Without the record that edit is refused.
type applyRecord struct {
	// path is empty unless the input is a regular file. Successive inputs of a pipe may have different authors.
	path     string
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
	if filePath != "-" && cmp.Or(pathErr, linkErr, statErr, directoryErr) == nil && information.Mode().IsRegular() {
		key := sha256.Sum256(fmt.Appendf(nil, "%q", []string{config.CACertificate, file.Tenant, resolvedPath}))
		record.path = filepath.Join(directory, "fathom", "apply", fmt.Sprintf("%.16x.json", key))
	}
	return record
}

// loadBaseline returns the file's own baseline if there is no usable record.
func (r applyRecord) loadBaseline() *manifest.Baseline {
	var stored storedBaseline
	content, err := os.ReadFile(r.path)
	if err != nil || r.exported == nil || json.Unmarshal(content, &stored) != nil ||
		stored.Applied == nil || !reflect.DeepEqual(stored.Exported, r.exported) {
		return r.exported
	}
	stored.Applied.Original = r.exported
	return stored.Applied
}

func (r applyRecord) saveBaseline(applied *manifest.Baseline) error {
	if r.path == "" || applied == nil {
		return nil
	}
	content, err := json.Marshal(storedBaseline{r.exported, applied})
	if err := cmp.Or(err, os.MkdirAll(filepath.Dir(r.path), 0o700)); err != nil {
		return err
	}
	return durable.WriteFile(r.path, content, 0o600)
}
