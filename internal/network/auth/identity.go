// Package auth issues and verifies the certificates of a cluster. Every
// certificate names one identity in a URI, fathom://CLUSTER/ROLE/NAME, and
// connections between processes are authorized by that identity, not by address.
package auth

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// Role is the kind of process that a certificate belongs to.
type Role string

// The roles of a cluster.
const (
	RoleController Role = "controller"
	RoleFrontend   Role = "frontend"
	RoleGateway    Role = "gateway"
	RoleHost       Role = "host"
)

const identityScheme = "fathom"

var (
	// AllRoles lists every role.
	AllRoles    = []Role{RoleController, RoleFrontend, RoleGateway, RoleHost}
	namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`)
)

// Identity names one process of one cluster. The name of a host is its decimal host ID.
type Identity struct {
	ClusterID string
	Role      Role
	Name      string
}

// String returns ROLE/NAME.
func (i Identity) String() string { return string(i.Role) + "/" + i.Name }

// Validate returns an error unless a certificate can name i.
func (i Identity) Validate() error {
	if !slices.Contains(AllRoles, i.Role) {
		return fmt.Errorf("role %q: expected one of %v", i.Role, AllRoles)
	}
	if !namePattern.MatchString(i.Name) {
		return fmt.Errorf("name %q: expected 1 to 63 lower-case letters, digits, dots or hyphens", i.Name)
	}
	return nil
}

func (i Identity) buildURI() *url.URL {
	return &url.URL{Scheme: identityScheme, Host: i.ClusterID, Path: "/" + i.String()}
}

// ParseIdentity returns the identity that certificate names. It does not verify the signature.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return Identity{}, fmt.Errorf("certificate %q: expected exactly one %s:// URI", certificate.Subject,
			identityScheme)
	}
	uri := certificate.URIs[0]
	role, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	identity := Identity{ClusterID: uri.Host, Role: Role(role), Name: name}
	return identity, identity.Validate()
}
