// Package manual tests that the manual and the journal can be navigated.
package manual

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryDirectory = "../.."

var (
	repository = os.DirFS(repositoryDirectory)

	codePattern          = regexp.MustCompile("(?s)```.*?```")
	linkPattern          = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)]+))?\)`)
	headingPattern       = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern   = regexp.MustCompile(`[^\w -]`)
	pageReferencePattern = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md\b`)
)

// readFiles returns the content of each source file below root that has one of extensions, by path.
func readFiles(t *testing.T, root string, extensions ...string) map[string]string {
	contentByPath := map[string]string{}
	require.NoError(t, fs.WalkDir(repository, root, func(name string, entry fs.DirEntry, err error) error {
		if slices.Contains([]string{".git", "bin", "dist"}, name) && entry.IsDir() {
			return fs.SkipDir
		}
		if err == nil && slices.Contains(extensions, path.Ext(name)) {
			var content []byte
			content, err = fs.ReadFile(repository, name)
			contentByPath[name] = string(content)
		}
		return err
	}))
	require.NotEmpty(t, contentByPath)
	return contentByPath
}

// readManual returns each page by path. The journal is left out, because it describes the files as they were.
func readManual(t *testing.T) map[string]string {
	pages := readFiles(t, ".", ".md")
	maps.DeleteFunc(pages, func(name, _ string) bool { return strings.HasPrefix(name, "journal/") })
	return pages
}

func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(page, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksOfTheManualResolve(t *testing.T) {
	pages := readFiles(t, ".", ".md")
	for name, page := range readManual(t) {
		for _, link := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(page, ""), -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			_, err := fs.Stat(repository, target)
			if assert.NoError(t, err, "a link of %s", name) && anchor != "" {
				assert.Contains(t, listAnchors(pages[target]), anchor, "a link of %s to %s", name, target)
			}
		}
	}
}

func TestPagesThatTheCodeNamesExist(t *testing.T) {
	for name, content := range readFiles(t, ".", ".go", ".proto", ".yaml", ".yml", ".sh", ".pml", ".service") {
		for _, page := range pageReferencePattern.FindAllString(content, -1) {
			_, err := fs.Stat(repository, page)
			assert.NoError(t, err, "a page that %s names", name)
		}
	}
}
