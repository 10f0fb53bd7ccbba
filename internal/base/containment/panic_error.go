package containment

import (
	"fmt"
	"runtime/debug"
)

// PanicError is a recovered panic. Its text has no stack trace, but may have tenants' data.
type PanicError struct {
	Value any
	Stack []byte
}

func (e *PanicError) Error() string { return fmt.Sprint("panic: ", e.Value) }

// FatalError is the value of a panic that must stop the process, which Call therefore does not contain.
type FatalError struct{ Cause error }

func (e FatalError) Error() string { return e.Cause.Error() }

func (e FatalError) Unwrap() error { return e.Cause }

// StopProcessOnPanic is deferred by work whose panic may leave shared state locked or inconsistent. It continues the panic
// in another goroutine, where neither Call nor net/http can recover it.
func StopProcessOnPanic() {
	if value := recover(); value != nil {
		failure := FatalError{fmt.Errorf("%v\n%s", value, debug.Stack())}
		go func() { panic(failure) }()
		select {}
	}
}

// Call calls work, and returns its panic, or nil.
func Call(work func()) (failure *PanicError) {
	defer func() {
		if value := recover(); value != nil {
			failure = ConvertPanic(value)
		}
	}()
	work()
	return nil
}

// ConvertPanic describes the result of recover, or continues the panic of a FatalError. It must be called from the deferred
// function, which still has the stack.
func ConvertPanic(value any) *PanicError {
	switch value := value.(type) {
	case FatalError:
		panic(value)
	case *PanicError:
		return value
	}
	return &PanicError{value, debug.Stack()}
}
