package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
)

// addOutcomeToDecodingErrors gives an outcome to a unary call that changes state, and fails before its request is
// decoded. No interceptor sees such an error, so the response that Connect writes is replaced.
func addOutcomeToDecodingErrors(next http.Handler, errorWriter *connect.ErrorWriter) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isUnaryChange(request.URL.Path) {
			next.ServeHTTP(writer, request)
			return
		}
		recorder := &errorRecorder{ResponseWriter: writer}
		next.ServeHTTP(recorder, request.WithContext(context.WithValue(request.Context(), errorRecorderKey{}, recorder)))
		if recorder.isDecoded {
			return
		}
		err := recorder.parseError()
		if err == nil {
			// The HTTP method or the content type is wrong, so the protocol is unknown.
			writer.Header().Set(apierror.OutcomeHeader, fathomv1.Outcome_OUTCOME_NOT_SAVED.String())
			writer.WriteHeader(cmp.Or(recorder.statusCode, http.StatusBadRequest))
			return
		}
		clear(writer.Header())
		_ = errorWriter.Write(writer, request, apierror.ConvertWriteError(newDecodingFailure(err)))
	})
}

func isUnaryChange(procedure string) bool {
	name := protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(procedure, "/"), "/", "."))
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	method, isMethod := descriptor.(protoreflect.MethodDescriptor)
	return isMethod && !method.IsStreamingServer() &&
		method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() != descriptorpb.MethodOptions_NO_SIDE_EFFECTS
}

// newDecodingFailure refuses a message that is invalid or too large. Any other error, such as an invalid header or an
// incomplete body, says nothing about the other attempts of the request. Only Connect's text tells them apart.
func newDecodingFailure(err *connect.Error) *fathomv1.WriteError {
	if strings.HasPrefix(err.Message(), "unmarshal message") ||
		err.Code() == connect.CodeResourceExhausted && strings.Contains(err.Message(), "larger than configured max") {
		return apierror.NewRefusal(err)
	}
	return apierror.NewNotSaved(err)
}

// errorRecorder withholds what is written before markDecoded.
type errorRecorder struct {
	http.ResponseWriter
	isDecoded  bool
	statusCode int
	body       bytes.Buffer
}

type errorRecorderKey struct{}

// markDecoded declares that the errors of the call get their outcome from the caller.
func markDecoded(ctx context.Context) {
	if recorder, isRecorded := ctx.Value(errorRecorderKey{}).(*errorRecorder); isRecorded {
		recorder.isDecoded = true
	}
}

func (r *errorRecorder) WriteHeader(statusCode int) {
	r.statusCode = statusCode
	if r.isDecoded {
		r.ResponseWriter.WriteHeader(statusCode)
	}
}

func (r *errorRecorder) Write(data []byte) (int, error) {
	if r.isDecoded {
		return r.ResponseWriter.Write(data)
	}
	return r.body.Write(data)
}

func (r *errorRecorder) Flush() {
	if r.isDecoded {
		r.ResponseWriter.(http.Flusher).Flush()
	}
}

// parseError returns the recorded error of the Connect, gRPC or gRPC-Web protocol, or nil if there is none.
func (r *errorRecorder) parseError() *connect.Error {
	for _, prefix := range []string{http.TrailerPrefix, ""} {
		if codes := r.Header()[prefix+"Grpc-Status"]; len(codes) > 0 {
			code, _ := strconv.ParseUint(codes[0], 10, 32)
			message, _ := url.PathUnescape(strings.Join(r.Header()[prefix+"Grpc-Message"], ""))
			return connect.NewError(connect.Code(code), errors.New(message))
		}
	}
	var decoded struct {
		Code    connect.Code `json:"code"`
		Message string       `json:"message"`
	}
	if json.Unmarshal(r.body.Bytes(), &decoded) != nil {
		return nil
	}
	return connect.NewError(decoded.Code, errors.New(decoded.Message))
}
