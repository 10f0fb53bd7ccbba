// Package token implements API tokens. A bearer token is a token ID with a MAC
// under the cluster's key, so replicated state and backups hold no bearer token.
package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strconv"
	"strings"
)

const (
	// KeySize is the length of a Key in bytes.
	KeySize = 32
	// InitialID is the ID of the operator token that a new cluster has.
	InitialID = 1

	secretPrefix = "fathom_"
)

// Key signs bearer tokens.
type Key []byte

// Sign returns the bearer token of id.
func (k Key) Sign(id uint64) string {
	signed := secretPrefix + strconv.FormatUint(id, 10) + "_"
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(signed))
	return signed + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// Verify returns the ID in secret, and whether Sign produced it.
func (k Key) Verify(secret string) (uint64, bool) {
	decimalID, _, _ := strings.Cut(strings.TrimPrefix(secret, secretPrefix), "_")
	id, err := strconv.ParseUint(decimalID, 10, 64)
	return id, err == nil && hmac.Equal([]byte(secret), []byte(k.Sign(id)))
}
