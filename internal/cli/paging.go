package cli

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/input"
)

// pageResponse is the response of a list call.
type pageResponse = kinds.Page

// pageFunc fetches one page of a list.
type pageFunc func(ctx context.Context, size uint32, token string) (pageResponse, error)

// fetchPage returns the largest page at token. If the earlier pages have used the token's share of the controller, it
// waits for up to client.MaxTimeout.
func fetchPage[T any](ctx context.Context, fetch func(context.Context, uint32, string) (T, error), token string) (T, error) {
	for deadline := time.Now().Add(client.MaxTimeout); ; {
		page, err := fetch(ctx, input.MaxPageSize, token)
		isThrottled := token != "" && connect.CodeOf(err) == connect.CodeResourceExhausted
		if !isThrottled || time.Now().After(deadline) || notify.Sleep(ctx, client.MaxOverloadDelay/4) != nil {
			return page, err
		}
	}
}

// fetchAllPages returns the last page, with the items of all pages. It starts again if a rename invalidates a page token.
func fetchAllPages(ctx context.Context, fetch pageFunc) (all pageResponse, err error) {
	for range maxConflictAttemptCount {
		if all, err = mergePages(ctx, fetch); connect.CodeOf(err) != connect.CodeAborted {
			break
		}
	}
	return all, err
}

// mergePages is one attempt of fetchAllPages.
func mergePages(ctx context.Context, fetch pageFunc) (pageResponse, error) {
	all, err := fetch(ctx, input.MaxPageSize, "")
	for err == nil && all.GetNextPageToken() != "" {
		var page pageResponse
		page, err = fetchPage(ctx, fetch, all.GetNextPageToken())
		if err == nil {
			appendPage(all.ProtoReflect(), page.ProtoReflect())
		}
	}
	return all, err
}

// appendPage is proto.Merge without a copy of each item, and takes the token of page even if that is empty.
func appendPage(all, page protoreflect.Message) {
	all.Clear(all.Descriptor().Fields().ByName("next_page_token"))
	page.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if !field.IsList() {
			all.Set(field, value)
			return true
		}
		items, added := all.Mutable(field).List(), value.List()
		for index := range added.Len() {
			items.Append(added.Get(index))
		}
		return true
	})
}

// newListCommand returns a command that prints all pages, or the one that its flags select.
func (s *session) newListCommand(short string, table output.Table, fetch pageFunc) *cobra.Command {
	var pageSize uint32
	var pageToken string
	command := s.newCommand("list", short, func(ctx context.Context, _ []string) error {
		if pageSize == 0 && pageToken == "" {
			return s.printPage(table)(fetchAllPages(ctx, fetch))
		}
		return s.printPage(table)(fetch(ctx, pageSize, pageToken))
	})
	addDecimalFlag(s.flags, &pageSize, "page-size", "print one page of this size instead of the whole list")
	s.flags.StringVar(&pageToken, "page-token", "", "print the page after the one that returned this next_page_token")
	return command
}

// printPage is like printResponse, and also says if more items follow or may be missing.
func (s *session) printPage(table output.Table) func(pageResponse, error) error {
	return func(page pageResponse, err error) error {
		if partial, hasField := page.(interface{ GetIncomplete() bool }); hasField && partial.GetIncomplete() {
			s.printWarning("the list is incomplete: %s may be missing", table.List)
		}
		if err != nil {
			return err
		}
		if page.GetNextPageToken() != "" {
			return s.printObject(output.FromPage(page), table, output.Table{Columns: "next_page_token"})
		}
		return s.printObject(output.FromPage(page), table)
	}
}

func (s *session) makeListRequest(size uint32, token string) *fathomv1.ListRequest {
	return &fathomv1.ListRequest{Tenant: s.tenant, PageSize: size, PageToken: token}
}

func (s *session) fetchTenants(ctx context.Context, size uint32, token string) (pageResponse, error) {
	return s.client.ListTenants(ctx, &fathomv1.ListTenantsRequest{PageSize: size, PageToken: token})
}

func (s *session) fetchHosts(ctx context.Context, size uint32, token string) (pageResponse, error) {
	return s.client.ListHosts(ctx, &fathomv1.ListHostsRequest{PageSize: size, PageToken: token})
}

func (s *session) fetchPorts(ctx context.Context, size uint32, token string) (pageResponse, error) {
	return s.client.ListPorts(ctx, s.makeListRequest(size, token))
}
