package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
)

func newAuditCommand() *cobra.Command {
	s := &session{}
	table := output.Table{
		List: "records", Columns: "version time token_name operation operation_count status summary",
		Computed: map[string]func(output.Object) any{"status": describeAuditStatus},
	}
	list := s.newListCommand("List who changed a tenant and how, newest first", table,
		func(ctx context.Context, size uint32, token string) (pageResponse, error) {
			return s.client.ListAuditRecords(ctx, s.makeListRequest(size, token))
		})
	s.addRequiredTenantFlag(list)
	return newGroupCommand("audit", "Inspect the audit log", list, newAuditExportCommand())
}

// describeAuditStatus returns the names of the flags that are set in a fathomv1.AuditRecord, or "saved".
func describeAuditStatus(record output.Object) any {
	flags := slices.DeleteFunc([]string{"discarded", "unconfirmed"}, func(name string) bool { return record[name] != true })
	return cmp.Or(strings.Join(flags, ","), "saved")
}

func newAuditExportCommand() *cobra.Command {
	s := &session{}
	request := &fathomv1.ListAllAuditRecordsRequest{}
	command := s.newCommand("export", "Print every change in the cluster as a line of JSON (operators only)",
		func(ctx context.Context, _ []string) error { return s.exportAuditRecords(ctx, request) })
	s.flags.StringVar(&request.StartTime, "since", "", "start at this `time`, such as 2027-01-31T08:00:00Z")
	return command
}

func (s *session) exportAuditRecords(ctx context.Context, request *fathomv1.ListAllAuditRecordsRequest) error {
	var incompleteErr error
	fetch := func(ctx context.Context, size uint32, token string) (*fathomv1.ListAuditRecordsResponse, error) {
		request.PageSize, request.PageToken = size, token
		return s.client.ListAllAuditRecords(ctx, request)
	}
	for encoder := json.NewEncoder(s.stdout); ; {
		page, err := fetchPage(ctx, fetch, request.PageToken)
		if err != nil {
			return err
		}
		if missingBefore := page.GetMissingBeforeTime(); missingBefore != "" {
			incompleteErr = fmt.Errorf("records may be missing: no controller has all from before %s; "+
				"--since with that time exports the complete part", missingBefore)
		} else if page.GetIncomplete() {
			incompleteErr = errors.New("records may be missing: a controller did not answer, or a shard has no quorum")
		}
		for _, record := range page.GetRecords() {
			changes := make([]json.RawMessage, len(record.GetChanges()))
			for index, change := range record.GetChanges() {
				changes[index] = json.RawMessage(change)
			}
			object := output.FromMessage(record)
			object["changes"] = changes
			delete(object, "summary")
			if err := encoder.Encode(object); err != nil {
				return err
			}
		}
		request.PageToken = page.GetNextPageToken()
		if request.PageToken == "" {
			return incompleteErr
		}
	}
}
