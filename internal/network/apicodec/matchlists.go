package apicodec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// An empty match list of a firewall rule matches everything, which is the opposite of what a program expects
// that has removed the last element. Protobuf cannot tell an empty list from an absent one, but JSON can.

var (
	ruleKeys      = []string{"create_rule", "createRule", "rule"}
	matchListKeys = []string{
		"ports", "remote_prefixes", "remotePrefixes", "remote_tags", "remoteTags", "target_tags", "targetTags",
	}
	emptyValuePattern = regexp.MustCompile(`\[\s*\]`)
	// emptyMatchListPattern cannot match inside a string, whose quotation marks are escaped.
	emptyMatchListPattern = regexp.MustCompile(`, ?"(ports|remote_prefixes|remote_tags|target_tags)":\[\]`)
)

// checkMatchLists refuses data, the valid JSON form of message, if a rule in it has a match list that is empty or null.
func checkMatchLists(data []byte, message proto.Message) error {
	switch message.(type) {
	case *fathomv1.WriteRequest, *fathomv1.StreamWritesRequest:
	default:
		return nil
	}
	if !emptyValuePattern.Match(data) && !bytes.Contains(data, []byte("null")) {
		return nil
	}
	var decoded any
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	if key := findEmptyMatchList("", decoded); key != "" {
		return fmt.Errorf(`%s "[]": an empty match list is ambiguous; `+
			"omit the field to match everything, or delete the rule to match nothing", key)
	}
	return nil
}

// findEmptyMatchList searches value, which parentKey holds, and returns the key of the list or "".
func findEmptyMatchList(parentKey string, value any) string {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			if found := findEmptyMatchList(parentKey, element); found != "" {
				return found
			}
		}
	case map[string]any:
		for key, child := range value {
			list, _ := child.([]any)
			if len(list) == 0 && slices.Contains(ruleKeys, parentKey) && slices.Contains(matchListKeys, key) {
				return key
			}
			if found := findEmptyMatchList(key, child); found != "" {
				return found
			}
		}
	}
	return ""
}

// omitEmptyMatchLists makes the rules in data, the JSON form of message, valid in a request.
func omitEmptyMatchLists(data []byte, message proto.Message) []byte {
	// A forwarded response does not have its generated Go type.
	switch message.ProtoReflect().Descriptor().Name() {
	case "FirewallRule", "ListRulesResponse", "WriteResponse", "StreamWritesResponse":
		return emptyMatchListPattern.ReplaceAll(data, nil)
	}
	return data
}
