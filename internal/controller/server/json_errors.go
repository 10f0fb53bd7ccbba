package server

import (
	"encoding/json"
	"net/http"

	"fathom.example/fathom/internal/controller/apierror"
)

// addOutcomeToJSONErrors gives the JSON error of a write the top-level field
// "outcome", so that clients without protobuf need not decode its details.
func addOutcomeToJSONErrors(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(outcomeWriter{writer, writer.(http.Flusher)}, request)
	})
}

type outcomeWriter struct {
	http.ResponseWriter
	http.Flusher
}

// Write relies on Connect passing an error's whole body in one call.
func (w outcomeWriter) Write(data []byte) (int, error) {
	outcome := w.Header().Get(apierror.OutcomeHeader)
	var fields map[string]any
	if outcome == "" || json.Unmarshal(data, &fields) != nil {
		return w.ResponseWriter.Write(data)
	}
	fields["outcome"] = outcome
	return len(data), json.NewEncoder(w.ResponseWriter).Encode(fields)
}
