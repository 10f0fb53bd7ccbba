// Package clitest lets a test binary act as the fathom command, so that tests start real daemons without building one.
package clitest

import (
	"os"
	"strings"

	"fathom.example/fathom/internal/cli"
)

// RunSubcommandIfPresent runs the fathom command and exits if the first argument of the process is a
// subcommand instead of a test flag. Call it at the start of TestMain.
func RunSubcommandIfPresent() {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main())
	}
}
