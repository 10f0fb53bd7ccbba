package manual

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	testNamePattern     = regexp.MustCompile(`\b(?:Test|Benchmark|Fuzz)[A-Z]\w*`)
	testFunctionPattern = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz)\w*)\(`)
)

func collectTestNames(t *testing.T) map[string]bool {
	isDefined := map[string]bool{}
	for _, source := range readFiles(t, ".", ".go") {
		for _, match := range testFunctionPattern.FindAllStringSubmatch(source, -1) {
			isDefined[match[1]] = true
		}
	}
	return isDefined
}

func TestTestsThatTheManualCitesExist(t *testing.T) {
	isDefined := collectTestNames(t)
	for pageName, page := range readManual(t) {
		for _, testName := range testNamePattern.FindAllString(page, -1) {
			assert.True(t, isDefined[testName], "%s cites %s, which does not exist", pageName, testName)
		}
	}
}
