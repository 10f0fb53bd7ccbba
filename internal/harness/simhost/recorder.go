package simhost

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/model/feature"
)

const (
	// activeSourceFile holds the source name while a recording is active, so that a restarted process continues it.
	activeSourceFile   = "active-source"
	recordingChunkSize = 1 << 20
)

// recorder counts packets and reports, and writes them to the active recording.
type recorder struct {
	directory string
	firstHost uint32
	hosts     []*simulatedHost
	// writer is nil while no recording is active.
	writer atomic.Pointer[history.Writer]
	// mutex serializes starting, stopping and reading.
	mutex sync.Mutex

	sendCount     atomic.Uint64
	deliveryCount atomic.Uint64
	reportCount   atomic.Uint64
}

func (r *recorder) recordSends(sends []history.Send, acceptedCount int) {
	r.sendCount.Add(uint64(acceptedCount))
	if writer := r.writer.Load(); writer != nil && len(sends) > 0 {
		writer.AddSends(sends...)
	}
}

func (r *recorder) recordDelivery(delivery history.Delivery) {
	r.deliveryCount.Add(1)
	if writer := r.writer.Load(); writer != nil {
		writer.AddDelivery(delivery)
	}
}

func (r *recorder) recordReports(reports []history.Report) {
	r.reportCount.Add(uint64(len(reports)))
	if writer := r.writer.Load(); writer != nil {
		writer.AddReports(reports...)
	}
}

func (r *recorder) recordEvent(event *simv1.Event) {
	if writer := r.writer.Load(); writer != nil {
		writer.AddEvent(event)
	}
}

func (r *recorder) recordFaults(faults []*simv1.Fault) {
	if writer := r.writer.Load(); writer != nil {
		for _, fault := range faults {
			writer.AddFault(fault)
		}
	}
}

// resumeRecording continues the recording that was active when the previous process ended.
func (r *recorder) resumeRecording() error {
	source, err := os.ReadFile(filepath.Join(r.directory, activeSourceFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return r.openFile(string(source))
}

// startRecording replaces the previous recording with an empty one.
func (r *recorder) startRecording(source string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.closeFile() // The file is discarded.
	if err := os.RemoveAll(r.directory); err != nil {
		return err
	}
	if err := r.openFile(source); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.directory, activeSourceFile), []byte(source), 0o644)
}

func (r *recorder) stopRecording() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.closeFile(), os.RemoveAll(filepath.Join(r.directory, activeSourceFile)))
}

func (r *recorder) openFile(source string) error {
	writer, err := history.Create(r.directory, &simv1.Header{
		Source: source, FirstHost: r.firstHost, HostCount: uint32(len(r.hosts)), FeatureVersion: uint32(feature.Latest),
	})
	if err != nil {
		return err
	}
	r.writer.Store(writer)
	for _, h := range r.hosts {
		h.recordInitialVersions(writer)
		h.recordOpenFaults()
		h.recordServers("", func(*hostServers) {})
	}
	return writer.Flush()
}

func (r *recorder) closeFile() error {
	if writer := r.writer.Swap(nil); writer != nil {
		return writer.Close()
	}
	return nil
}

// readRecording passes the content of every history file to send, in chunks.
func (r *recorder) readRecording(send func(*simv1.ReadRecordingResponse) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if writer := r.writer.Load(); writer != nil {
		if err := writer.Flush(); err != nil {
			return err
		}
	}
	files, err := history.ListFiles(r.directory)
	if err != nil {
		return err
	}
	for _, file := range files {
		if err := sendFile(file.Path, send); err != nil {
			return err
		}
	}
	return nil
}

func sendFile(path string, send func(*simv1.ReadRecordingResponse) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	chunk := make([]byte, recordingChunkSize)
	for {
		length, err := file.Read(chunk)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := send(&simv1.ReadRecordingResponse{FileName: filepath.Base(path), Data: chunk[:length]}); err != nil {
			return err
		}
	}
}
