package cli

import (
	"cmp"
	"context"
	"maps"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// warnAboutUnusedTags names the tags that no port has among those of the rules that operations write. Such a rule is
// valid, because its ports may come later, but a mistyped tag silently disables it.
func (s *session) warnAboutUnusedTags(ctx context.Context, operations []*fathomv1.Operation) {
	var ruleTags, portTags []string
	for _, operation := range operations {
		rule := cmp.Or(operation.GetCreateRule(), operation.GetUpdateRule().GetRule())
		ruleTags = append(append(ruleTags, rule.GetRemoteTags()...), rule.GetTargetTags()...)
		// A dry run has not saved these.
		portTags = append(append(portTags, operation.GetCreatePort().GetTags()...), operation.GetUpdatePort().GetTags()...)
	}
	unusedTags := map[string]bool{}
	for _, tag := range ruleTags {
		unusedTags[input.Trim(tag)] = true
	}
	for _, tag := range portTags {
		delete(unusedTags, tag)
	}
	for request := s.makeListRequest(input.MaxPageSize, ""); len(unusedTags) > 0; {
		page, err := s.client.ListPorts(ctx, request)
		if err != nil {
			return // The write has succeeded regardless.
		}
		for _, port := range page.Ports {
			for _, tag := range port.Tags {
				delete(unusedTags, tag)
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(unusedTags)) {
		s.printWarning("tag %q: no port has it, so it matches nothing yet", tag)
	}
}
