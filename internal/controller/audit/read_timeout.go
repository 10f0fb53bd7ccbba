package audit

import (
	"errors"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

var errDiskStalled = errors.New("the disk of the audit store does not respond")

// ReadPageWithTimeout is ReadPage for a caller that other controllers can serve. A system call cannot be canceled, so
// after a timeout later calls fail at once until that read has returned.
func (s *Store) ReadPageWithTimeout(query *commandv1.AuditQuery, timeout time.Duration) (*commandv1.AuditPage, error) {
	if s.stalledReadCount.Load() > 0 {
		return nil, errDiskStalled
	}
	var page *commandv1.AuditPage
	var err error
	done := make(chan struct{})
	go func(query *commandv1.AuditQuery) {
		defer close(done)
		page, err = s.ReadPage(query)
	}(query.CloneVT())
	select {
	case <-done:
		return page, err
	case <-time.After(timeout):
	}
	s.stalledReadCount.Add(1)
	go func() {
		<-done
		s.stalledReadCount.Add(-1)
	}()
	return nil, errDiskStalled
}
