package formats

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// certificatePattern matches a PEM certificate, and captures its indentation in a YAML file.
var certificatePattern = regexp.MustCompile(`( *)-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----`)

// extendCertificates signs every certificate in a cluster directory again with current dates, and changes nothing else.
func extendCertificates(t *testing.T, directory string) {
	readBlock := func(name string) []byte {
		block, _ := pem.Decode(readFile(t, filepath.Join(directory, "controller-1", name)))
		return block.Bytes
	}
	authority, err := x509.ParseCertificate(readBlock("ca.crt"))
	require.NoError(t, err)
	key, err := x509.ParsePKCS8PrivateKey(readBlock("ca.key"))
	require.NoError(t, err)
	extend := func(encoded []byte) []byte {
		certificate, err := x509.ParseCertificate(encoded)
		require.NoError(t, err)
		lifetime := certificate.NotAfter.Sub(certificate.NotBefore)
		certificate.NotBefore = time.Now().Add(-time.Hour)
		certificate.NotAfter = certificate.NotBefore.Add(lifetime)
		extended, err := x509.CreateCertificate(rand.Reader, certificate, authority, certificate.PublicKey, key)
		require.NoError(t, err)
		return extended
	}
	extendedAuthority := extend(authority.Raw)

	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.crt"))
	require.NoError(t, err)
	for _, path := range append(paths, filepath.Join(directory, "ca.crt"), filepath.Join(directory, "client.yaml")) {
		content := readFile(t, path)
		match := certificatePattern.FindSubmatch(content)
		block, _ := pem.Decode(regexp.MustCompile(`(?m)^ +`).ReplaceAll(match[0], nil))
		if bytes.Equal(block.Bytes, authority.Raw) {
			block.Bytes = extendedAuthority
		} else {
			block.Bytes = extend(block.Bytes)
		}
		indented := regexp.MustCompile(`(?m)^`).ReplaceAll(bytes.TrimSpace(pem.EncodeToMemory(block)), match[1])
		require.NoError(t, os.WriteFile(path, bytes.Replace(content, match[0], indented, 1), 0o600))
	}

	enrollmentPath := filepath.Join(directory, "data/simhost-1/credentials/hosts-1.json")
	content := readFile(t, enrollmentPath)
	var enrollment struct {
		Hosts []struct{ Certificate []byte }
	}
	require.NoError(t, json.Unmarshal(content, &enrollment))
	for _, host := range enrollment.Hosts {
		original := base64.StdEncoding.AppendEncode(nil, host.Certificate)
		content = bytes.Replace(content, original, base64.StdEncoding.AppendEncode(nil, extend(host.Certificate)), 1)
	}
	require.NoError(t, os.WriteFile(enrollmentPath, content, 0o600))
}
