package core

import certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"

// GetCertificatePolicy returns the cluster's certificate policy, or nil if it has never changed.
func (s *synchronizer) GetCertificatePolicy() *certificatev1.Policy {
	return s.packetKeys.GetCertificatePolicy()
}
