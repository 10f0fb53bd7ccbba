// Command fathom runs the daemons, the client commands and a local cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"fathom.example/fathom/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// After the first signal, a second one ends the process immediately.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Execute(ctx, cli.NewRootCommand()))
}
