package token

import (
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// Values of fathomv1.Token.Access.
const (
	AccessFull      = ""
	AccessReadOnly  = "read-only"
	AccessScheduler = "scheduler"
	AccessHost      = "host"
)

// ParseAccess returns the access that request asks for.
func ParseAccess(request *fathomv1.CreateTokenRequest) (string, error) {
	access := input.NormalizeKeyword(request.GetAccess())
	if request.GetHost() != "" {
		if access != "" && access != AccessHost {
			return "", input.NewInvalidError("access", request.GetAccess(), "must be omitted if host is set")
		}
		return AccessHost, nil
	}
	switch access {
	case AccessFull, "full":
		return AccessFull, nil
	case AccessReadOnly, "read_only":
		return AccessReadOnly, nil
	case AccessScheduler:
		if request.GetOperator() {
			return AccessScheduler, nil
		}
	}
	return "", input.NewInvalidError("access", request.GetAccess(),
		"must be full, read-only or, with operator, scheduler")
}

// IsValid reports whether token exists, is not revoked, and has not expired at now.
func IsValid(token *fathomv1.Token, now time.Time) bool {
	if token == nil || token.GetRevoked() {
		return false
	}
	if token.GetExpireTime() == "" {
		return true
	}
	expireTime, err := time.Parse(time.RFC3339, token.GetExpireTime())
	return err == nil && now.Before(expireTime)
}

// IsOperator reports whether token reaches every tenant and host. Its access may still be limited.
func IsOperator(token *fathomv1.Token) bool {
	return token.GetTenantId() == 0 && token.GetHostId() == 0
}

// IsPermanentOperator reports whether token is an operator token with full access and no expiry.
func IsPermanentOperator(token *fathomv1.Token) bool {
	return IsOperator(token) && token.GetAccess() == AccessFull && token.GetExpireTime() == ""
}
