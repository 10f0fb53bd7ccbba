package server

// Earlier releases keep a byte order mark in a request ID. Before feature.Version4, a result must be stored under that
// spelling, or their controllers would execute an identical retry again. Such a request therefore first stores a
// redirection as the result of the normalized ID, unless that has one, and every attempt follows the redirection.

import (
	"cmp"
	"encoding/hex"
	"strings"

	"connectrpc.com/connect"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

const maxRequestIDLength = 128

// redirectionPrefix precedes the spelling, in hexadecimal. A controller of an earlier release returns it to the client.
const redirectionPrefix = "request_id: an earlier attempt had a byte order mark in it; repeat it with the bytes "

func normalizeRequestID(requestID string) (string, error) {
	// An ID that has only byte order marks keeps them, because earlier releases accept it.
	requestID = cmp.Or(input.Trim(requestID), strings.TrimSpace(requestID))
	if requestID == "" || len(requestID) > maxRequestIDLength {
		return "", newError(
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

// newRedirection returns the result which says that the request's own result is stored under spelling.
func newRedirection(spelling string) *fathomv1.WriteError {
	return machine.NewWriteError(
		fathomv1.Outcome_OUTCOME_UNKNOWN, newError(connect.CodeAborted, "%s%x", redirectionPrefix, spelling))
}

// parseRedirection returns the spelling to which a state machine's failure redirects, or "". For a summarized
// redirection it returns ownSpelling.
func parseRedirection(failure *fathomv1.WriteError, ownSpelling string) string {
	if failure.GetOutcome() != fathomv1.Outcome_OUTCOME_UNKNOWN {
		return ""
	}
	if failure.GetMessage() == requestlog.SummarizedRefusal {
		return ownSpelling
	}
	spelling, err := hex.DecodeString(strings.TrimPrefix(failure.GetMessage(), redirectionPrefix))
	if err != nil {
		return ""
	}
	return string(spelling)
}

// encodeSpelling returns the header and the encoding of the request with spelling as its ID.
func (w *pendingWrite) encodeSpelling(spelling string) (*commandv1.Header, []byte) {
	request := w.request.CloneVT()
	request.RequestId = spelling
	encoded := mustMarshal(request)
	return machine.NewHeader(request.GetTenant(), spelling, encoded, w.command.GetHeader().GetTokenId()), encoded
}

// prepareSpelling completes a write whose request ID was sent as spelling, which differs from the normalized one.
func (w *pendingWrite) prepareSpelling(spelling string) {
	if w.featureVersion < feature.Version4 {
		w.redirectedSpelling = spelling
		return
	}
	former, _ := w.encodeSpelling(spelling)
	setFormerKey(w.command.Header, former)
}

// followRedirection reports whether failure is a redirection. The caller must then submit the write again.
func (w *pendingWrite) followRedirection(failure *fathomv1.WriteError) bool {
	spelling := parseRedirection(failure, w.redirectedSpelling)
	if spelling != "" {
		w.command.Header, w.command.Request = w.encodeSpelling(spelling)
		w.redirectedSpelling = ""
	}
	return spelling != ""
}
