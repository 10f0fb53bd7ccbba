package witness

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/network/auth"
)

// recordFile is a JSON file in a credentials directory. It is not safe for concurrent use.
type recordFile struct {
	// path is empty if the credentials have no directory. Nothing is stored then.
	path, clusterID string
	hasWriteFailed  bool
}

type clusterRecord interface {
	proto.Message
	GetClusterId() string
}

func newRecordFile(credentials *auth.Credentials, name string) recordFile {
	file := recordFile{clusterID: credentials.Identity().ClusterID}
	if credentials.Directory() != "" {
		file.path = filepath.Join(credentials.Directory(), name)
	}
	return file
}

// readRecord returns false if the file is missing, unreadable or of another cluster.
func (f *recordFile) readRecord(record clusterRecord) bool {
	content, err := os.ReadFile(f.path)
	if err == nil {
		err = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(content, record)
	}
	isValid := err == nil && record.GetClusterId() == f.clusterID
	if !isValid && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the witness record", "path", f.path, "cluster_id", record.GetClusterId(), "error", err)
	}
	return isValid
}

// writeRecord reports whether record is durable. It logs the first of successive failures.
func (f *recordFile) writeRecord(record clusterRecord) bool {
	if f.path == "" {
		return false
	}
	content, err := protojson.Marshal(record)
	if err == nil {
		err = durable.WriteFile(f.path, append(content, '\n'), 0o644)
	}
	f.logFirstFailure(err)
	return err == nil
}

func (f *recordFile) logFirstFailure(err error) {
	if err != nil && !f.hasWriteFailed {
		slog.Warn("cannot write the witness record", "path", f.path, "error", err)
	}
	f.hasWriteFailed = err != nil
}
