package manual

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldUpdate = flag.Bool("update", false, "write the journal's index")

const (
	indexPath     = "journal/README.md"
	indexPreamble = `# Journal

Each page records one decision, measurement or bug as it was at the time, failures included. The manual in [docs](../docs) describes
today's product. ` + "`go test ./test/manual -update`" + ` writes this index from the pages' titles.
`
)

func TestJournalIndexListsEveryPage(t *testing.T) {
	var index strings.Builder
	index.WriteString(indexPreamble)
	listedCount := 0
	for _, section := range []string{"decisions", "measurements", "bugs"} {
		pages := readFiles(t, "journal/"+section, ".md")
		var directory string
		for _, name := range slices.Sorted(maps.Keys(pages)) {
			link := strings.TrimPrefix(name, "journal/")
			if path.Dir(link) != directory {
				directory = path.Dir(link)
				fmt.Fprintf(&index, "\n## %s\n\n", directory)
			}
			firstLine, _, _ := strings.Cut(pages[name], "\n")
			title, isTitle := strings.CutPrefix(firstLine, "# ")
			require.True(t, isTitle, "%s must start with its title", name)
			fmt.Fprintf(&index, "- [%s](%s)\n", title, link)
		}
		listedCount += len(pages)
	}
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(filepath.Join(repositoryDirectory, indexPath), []byte(index.String()), 0o644))
	}
	journal := readFiles(t, "journal", ".md")
	require.Equal(t, index.String(), journal[indexPath], "run: go test ./test/manual -update")
	require.Equal(t, listedCount+1, len(journal), "every page belongs in decisions, measurements or bugs")
}
