package manual

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

const knownIssuesPath = "README.md"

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

func TestEveryKnownIssueIsListed(t *testing.T) {
	listedNames := testNamePattern.FindAllString(readManual(t)[knownIssuesPath], -1)
	for testName := range collectTestNames(t) {
		if strings.HasPrefix(testName, "TestKnownIssue") {
			assert.Contains(t, listedNames, testName, "%s must list every open bug", knownIssuesPath)
		}
	}
}
