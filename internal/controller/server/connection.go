package server

import (
	"context"
	"net"
	"net/http"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
)

// A request cannot have been sent before its connection was accepted, and nothing else bounds the time that it
// spent in the network. Connections are therefore replaced so often that every request of a working client is read
// within maxConnectionAge, which is below requestlog.MaxAttemptDelay. See journal/request-retention.md.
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

// connection describes the client connection of a call.
type connection struct {
	socket     net.Conn
	acceptTime time.Time
	// shutdownStarted is closed when the server stops accepting calls.
	shutdownStarted <-chan struct{}
}

type (
	connectionKey         struct{}
	responseControllerKey struct{}
)

// newConnectionContextFunc returns an http.Server.ConnContext.
func newConnectionContextFunc(shutdownStarted <-chan struct{}) func(context.Context, net.Conn) context.Context {
	return func(ctx context.Context, socket net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, &connection{socket, time.Now(), shutdownStarted})
	}
}

func getConnection(ctx context.Context) *connection { return ctx.Value(connectionKey{}).(*connection) }

func getResponseController(ctx context.Context) *http.ResponseController {
	return ctx.Value(responseControllerKey{}).(*http.ResponseController)
}

// setEarliestSendTime records in header that the request is no older than its connection.
// clockMs is a recent reading of the shard's clock; an older reading is safe.
func (c *connection) setEarliestSendTime(header *commandv1.Header, clockMs int64) {
	header.EarliestSendClockMs = new(max(0, clockMs-time.Since(c.acceptTime).Milliseconds()))
}

// renewConnections makes clients replace a connection that has reached connectionRenewalAge.
func renewConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		ctx := context.WithValue(request.Context(), responseControllerKey{}, controller)
		renewing := &renewingWriter{ResponseWriter: writer, controller: controller, connection: getConnection(ctx)}
		next.ServeHTTP(renewing, request.WithContext(ctx))
	})
}

// renewingWriter checks the connection's age when the response starts, which can be minutes after the request.
type renewingWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	connection *connection
	hasStarted bool
	sendTimer  *time.Timer
}

func (w *renewingWriter) startResponse() {
	if !w.hasStarted && time.Since(w.connection.acceptTime) >= connectionRenewalAge {
		// In HTTP/2 this sends GOAWAY, and the calls in progress continue.
		w.Header().Set("Connection", "close")
	}
	w.hasStarted = true
}

// startSendTimer closes the connection after sendTimeout. It costs less than changing an HTTP/2 stream's deadline.
func (w *renewingWriter) startSendTimer() *time.Timer {
	if w.sendTimer == nil {
		w.sendTimer = time.AfterFunc(sendTimeout, func() { _ = w.connection.socket.Close() })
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
