package admission

import "fmt"

// Refusal is the error of a call that its tenant must retry later.
type Refusal struct {
	// Reason is one of a few constants, for the label of a metric.
	Reason  string
	Message string
}

func (r *Refusal) Error() string { return r.Message }

// ErrShareExceeded refuses a tenant or token whose calls cost too much.
var ErrShareExceeded = &Refusal{
	Reason: "share", Message: "the recent calls of this tenant or token have used its share of the controller; retry later",
}

func newQuotaRefusal(request Request) *Refusal {
	return &Refusal{
		Reason:  "quota",
		Message: fmt.Sprintf("tenant %q: exceeds its limit of %d writes per second", request.Tenant, request.WritesPerSecond),
	}
}

func newOverloadRefusal(reason string) *Refusal {
	return &Refusal{
		Reason:  reason,
		Message: fmt.Sprintf("the cluster is overloaded (%s), and the tenant exceeds an equal share; retry later", reason),
	}
}
