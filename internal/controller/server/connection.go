package server

import (
	"context"
	"net"
	"net/http"
	"time"

	"fathom.example/fathom/internal/controller/apicall"
)

// A request cannot have been sent before its connection was accepted, and nothing else bounds the time that it
// spent in the network. Connections are therefore replaced so often that every request of a working client is read
// within maxConnectionAge, which is below requestlog.MaxAttemptDelay. See journal/decisions/request-retention.md.
const (
	// connectionRenewalAge is the age from which a response tells the client to use a new connection.
	connectionRenewalAge = 15 * time.Second
	idleTimeout          = 15 * time.Second
	// requestTimeout bounds the reading of a unary request.
	requestTimeout   = 15 * time.Second
	maxConnectionAge = connectionRenewalAge + idleTimeout + requestTimeout
)

// A client that does not read responsePartSize bytes within sendTimeout is disconnected, which frees its responses.
const (
	sendTimeout      = 10 * time.Second
	responsePartSize = 32 << 10
)

type responseControllerKey struct{}

// newConnectionContextFunc returns an http.Server.ConnContext.
func newConnectionContextFunc(shutdownStarted <-chan struct{}) func(context.Context, net.Conn) context.Context {
	return func(ctx context.Context, socket net.Conn) context.Context {
		return apicall.WithConnection(ctx, &apicall.Connection{Socket: socket, AcceptTime: time.Now(), ShutdownStarted: shutdownStarted})
	}
}

func getResponseController(ctx context.Context) *http.ResponseController {
	return ctx.Value(responseControllerKey{}).(*http.ResponseController)
}

// renewConnections makes clients replace a connection that has reached connectionRenewalAge.
func renewConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		ctx := context.WithValue(request.Context(), responseControllerKey{}, controller)
		renewing := &renewingWriter{ResponseWriter: writer, controller: controller, connection: apicall.GetConnection(ctx)}
		next.ServeHTTP(renewing, request.WithContext(ctx))
	})
}

// renewingWriter checks the connection's age when the response starts, which can be minutes after the request.
type renewingWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	connection *apicall.Connection
	hasStarted bool
	sendTimer  *time.Timer
}

func (w *renewingWriter) startResponse() {
	if !w.hasStarted && time.Since(w.connection.AcceptTime) >= connectionRenewalAge {
		// In HTTP/2 this sends GOAWAY, and the calls in progress continue.
		w.Header().Set("Connection", "close")
	}
	w.hasStarted = true
}

// startSendTimer closes the connection after sendTimeout. It costs less than changing an HTTP/2 stream's deadline.
func (w *renewingWriter) startSendTimer() *time.Timer {
	if w.sendTimer == nil {
		w.sendTimer = time.AfterFunc(sendTimeout, func() { _ = w.connection.Socket.Close() })
	}
	w.sendTimer.Reset(sendTimeout)
	return w.sendTimer
}

func (w *renewingWriter) WriteHeader(statusCode int) {
	w.startResponse()
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *renewingWriter) Write(data []byte) (writtenCount int, err error) {
	w.startResponse()
	for {
		timer := w.startSendTimer()
		count, err := w.ResponseWriter.Write(data[writtenCount:min(writtenCount+responsePartSize, len(data))])
		timer.Stop()
		writtenCount += count
		if err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
	}
}

func (w *renewingWriter) Flush() {
	w.startResponse()
	defer w.startSendTimer().Stop()
	// The next Write reports a failure.
	_ = w.controller.Flush()
}
