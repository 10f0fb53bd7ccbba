package input

import (
	"regexp"
	"strings"
)

// separatorPattern matches a comma or a line break, with the white space and empty lines around it.
var separatorPattern = regexp.MustCompile(`\s*,\s*|\s*[\r\n]\s*`)

// SplitText returns the trimmed elements of a list that commas or line breaks separate. An element is empty if text is,
// or if a comma lacks a value on one side.
func SplitText(text string) []string {
	if text = Trim(text); !strings.ContainsAny(text, ",\r\n") {
		return []string{text}
	}
	return FormatList(separatorPattern.Split(text, -1), Trim)
}
