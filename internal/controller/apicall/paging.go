package apicall

import (
	"cmp"
	"strconv"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/input"
)

// PageRequest is the request of a List method.
type PageRequest interface {
	GetPageSize() uint32
	GetPageToken() string
}

// NewPage returns the page that request asks for. The catalog validates it.
func NewPage(request PageRequest) catalog.Page {
	return catalog.Page{After: request.GetPageToken(), Limit: int(request.GetPageSize())}
}

// ParseLimit returns the number of items that a request's field asks for.
func ParseLimit(field string, value uint32) (int, error) {
	if value > input.MaxPageSize {
		return 0, apierror.New(connect.CodeInvalidArgument, "%s %d: the limit is %d", field, value, input.MaxPageSize)
	}
	return cmp.Or(int(value), input.DefaultPageSize), nil
}

// ParseNumericPage parses a request whose page token is a number, or 0 if empty.
func ParseNumericPage(request PageRequest) (cursor uint64, limit int, err error) {
	cursor, err = strconv.ParseUint(cmp.Or(request.GetPageToken(), "0"), 10, 64)
	if err != nil {
		return 0, 0, apierror.New(
			connect.CodeInvalidArgument, "page_token %.100q: not the next_page_token of this list",
			request.GetPageToken(),
		)
	}
	limit, err = ParseLimit("page_size", request.GetPageSize())
	return cursor, limit, err
}
