// Command fairfeed runs a puller, and administers and consumes subscriptions.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/fairfeed/fairfeed/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean end; a second one kills.
	context.AfterFunc(ctx, stop)
	// A closed pipe is then an error from Write, which each command handles.
	signal.Ignore(syscall.SIGPIPE)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
