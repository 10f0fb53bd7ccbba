package server

import (
	"encoding/json"
	"net/http"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
)

// outcomeHeader is the error metadata that repeats fathomv1.WriteError.Outcome.
const outcomeHeader = "Fathom-Outcome"

// addOutcomeToJSONErrors gives the JSON error of a write the top-level field
// "outcome", so that clients without protobuf need not decode its details.
func addOutcomeToJSONErrors(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(outcomeWriter{writer, writer.(http.Flusher), request.URL.Path}, request)
	})
}

type outcomeWriter struct {
	http.ResponseWriter
	http.Flusher
	procedure string
}

// WriteHeader gives an outcome to a write that could not be decoded, which no interceptor sees.
func (w outcomeWriter) WriteHeader(statusCode int) {
	isWrite := w.procedure == fathomv1connect.NetworkServiceWriteProcedure
	if isWrite && statusCode == http.StatusBadRequest && w.Header().Get(outcomeHeader) == "" {
		w.Header().Set(outcomeHeader, fathomv1.Outcome_OUTCOME_REFUSED.String())
	}
	w.ResponseWriter.WriteHeader(statusCode)
}

// Write relies on Connect passing an error's whole body in one call.
func (w outcomeWriter) Write(data []byte) (int, error) {
	outcome := w.Header().Get(outcomeHeader)
	var fields map[string]any
	if outcome == "" || json.Unmarshal(data, &fields) != nil {
		return w.ResponseWriter.Write(data)
	}
	fields["outcome"] = outcome
	return len(data), json.NewEncoder(w.ResponseWriter).Encode(fields)
}
