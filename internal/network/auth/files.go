package auth

import (
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"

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
	// The format version is part of the block type, because not every reader of CA files accepts PEM headers.
	policyBlockPrefix = "FATHOM CERTIFICATE POLICY"
	policyBlockType   = policyBlockPrefix + " V1"
	// replacedPolicyBlockType lacks policyBlockPrefix, so that earlier releases skip it.
	replacedPolicyBlockType = "FATHOM REPLACED POLICY V1"
)

func writeFile(directory, name string, content []byte) error {
	if err := durable.CreateDirectory(directory); err != nil {
		return err
	}
	mode := os.FileMode(0o644)
	if name == KeyFile || name == AuthorityKeyFile {
		mode = 0o600
	}
	return durable.WriteFile(filepath.Join(directory, name), content, mode)
}

func encodePEMBlocks(blockType string, blocks ...[]byte) (content []byte) {
	for _, block := range blocks {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: block})...)
	}
	return content
}

func decodePEMBlocks(content []byte, blockType string) (blocks [][]byte) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			blocks = append(blocks, block.Bytes)
		}
	}
	return blocks
}

// checkPolicyFormat refuses a policy block of another version, because ignoring it would undo its revocations.
func checkPolicyFormat(content []byte) error {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if strings.HasPrefix(block.Type, policyBlockPrefix) && block.Type != policyBlockType {
			return fmt.Errorf("PEM block %q has an unsupported format version, expected %q: run the release that wrote it",
				block.Type, policyBlockType)
		}
	}
	return nil
}

// readPEMFile returns at least one block.
func readPEMFile(directory, name, blockType string) ([][]byte, error) {
	path := filepath.Join(directory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	blocks := decodePEMBlocks(content, blockType)
	if len(blocks) == 0 {
		return nil, fmt.Errorf("file %q: no PEM block of type %s", path, blockType)
	}
	return blocks, nil
}
