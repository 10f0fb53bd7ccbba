// Command fathom runs the daemons, the client commands and a local cluster.
package main

import (
	"os"

	"fathom.example/fathom/internal/cli"
)

func main() { os.Exit(cli.Main()) }
