package auth

import (
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"fathom.example/fathom/internal/base/durable"
)

// File names in a credentials directory. Only controllers hold AuthorityKeyFile.
const (
	AuthorityCertificateFile = "ca.crt"
	AuthorityKeyFile         = "ca.key"
	CertificateFile          = "tls.crt"
	KeyFile                  = "tls.key"
)

const (
	certificateBlockType = "CERTIFICATE"
	keyBlockType         = "PRIVATE KEY"
)

func writePEMFile(directory, name, blockType string, der []byte) error {
	if err := durable.CreateDirectory(directory); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}), 0o600)
}

func readPEMFile(directory, name string) ([]byte, error) {
	path := filepath.Join(directory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("file %q: no PEM block", path)
	}
	return block.Bytes, nil
}
