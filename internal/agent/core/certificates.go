package core

import certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"

// GetCertificatePolicy returns the cluster's certificate policy, or nil if it has never changed.
func (m *Machine) GetCertificatePolicy() *certificatev1.Policy {
	return m.packetKeys.GetCertificatePolicy()
}
