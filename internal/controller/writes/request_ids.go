package writes

// Below feature version 4, a result was stored under the request ID as it was sent, with any byte order mark. Such a
// result can outlast an upgrade or a restore, so a command whose ID was normalized also has that former key.

import (
	"cmp"
	"strings"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model/input"
)

const maxRequestIDLength = 128

func normalizeRequestID(requestID string) (string, error) {
	// An ID that has only byte order marks keeps them, because earlier releases accept it.
	requestID = cmp.Or(input.Trim(requestID), strings.TrimSpace(requestID))
	if requestID == "" || len(requestID) > maxRequestIDLength {
		return "", apierror.New(
			connect.CodeInvalidArgument, "request_id %.140q: must have 1 to %d bytes", requestID, maxRequestIDLength,
		)
	}
	return requestID, nil
}

// getFormerRequestID returns the spelling under which an earlier release stores requestID. If that release refuses it
// for its length, the result is the normalized ID.
func getFormerRequestID(requestID string) string {
	if spelling := strings.TrimSpace(requestID); len(spelling) <= maxRequestIDLength {
		return spelling
	}
	return input.Trim(requestID)
}

func setFormerKey(header, former *commandv1.Header) {
	header.FormerKey = former.GetKey()
	header.FormerContentHash = former.GetContentHash()
}

// addFormerKey completes a write whose request ID was sent as spelling, which differs from the normalized one.
func (w *pendingWrite) addFormerKey(spelling string) {
	request := w.request.CloneVT()
	request.RequestId = spelling
	header := w.command.Header
	setFormerKey(header, machine.NewHeader(request.GetTenant(), spelling, apicall.MustMarshal(request), header.GetTokenId()))
}
