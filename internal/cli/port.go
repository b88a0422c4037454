package cli

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fairfeed/fairfeed/internal/base/logging"
	"github.com/fairfeed/fairfeed/internal/base/resident"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/fairfeed/fairfeed/internal/front/server"
)

// With less than minMemoryLimit, the program and the runtime would leave too little for ordinary rows.
const minMemoryLimit = 128 << 20

// portOptions is what a puller and a gateway have in common: a guarded port, and a log.
type portOptions struct {
	server              server.Config
	credentials         security.Files
	logFormat, logLevel string
}

// addFlags describes the flags for a process of that kind.
func (o *portOptions) addFlags(flags *pflag.FlagSet, kind, listen string) {
	flags.StringVar(&o.server.Listen, "listen", listen, "`address` to serve on; beyond loopback it needs TLS and --access-file, or --insecure")
	flags.StringVar(&o.credentials.Cert, "tls-cert", "", "this "+kind+"'s PEM certificate `file`; turns on TLS")
	flags.StringVar(&o.credentials.Key, "tls-key", "", "that certificate's key `file`")
	flags.StringVar(&o.credentials.Access, "access-file", "", "`file` of tokens, a line each: admin|monitor|consumer|peer TOKEN [SUBSCRIPTION...]")
	flags.BoolVar(&o.server.Insecure, "insecure", false, "serve other machines without TLS or tokens")
	flags.StringSliceVar(&o.server.AllowHosts, "allow-host", nil, "further host `names` under which HTTP is served without tokens")
	flags.StringVar(&o.logFormat, "log-format", "text", "text or json")
	flags.StringVar(&o.logLevel, "log-level", "info", "debug, info, warn or error")
}

type starter func(ctx context.Context, advertise string) (server.Puller, error)

// serve takes the port, and only then calls start, so that a process that could not serve never joins the cluster.
// By then o.server is complete. It returns when cmd is told to stop.
func (o *portOptions) serve(cmd *cobra.Command, memoryLimit int64, start starter) (err error) {
	if o.server.Logger, err = logging.New(cmd.ErrOrStderr(), o.logFormat, o.logLevel); err != nil {
		return usageError{err}
	}
	logging.CaptureLibraries(o.server.Logger)
	slog.SetDefault(o.server.Logger)
	if o.server.Guard, err = security.Load(o.credentials); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(cmd.Context())
	var trimming sync.WaitGroup
	defer trimming.Wait()
	defer stop()
	trimming.Go(func() { resident.Trim(ctx, memoryLimit) })
	return o.keepServing(ctx, start)
}

func (o *portOptions) keepServing(ctx context.Context, start starter) error {
	for {
		if err := o.serveOnce(ctx, start); !errors.Is(err, ownership.ErrReopen) {
			return err
		}
		o.server.Logger.Warn("another puller has shown that etcd was restored; starting again")
	}
}

func (o *portOptions) serveOnce(ctx context.Context, start starter) error {
	o.server.Metrics = prometheus.NewRegistry()
	port, err := server.Listen(o.server)
	if err != nil {
		return err
	}
	defer port.Close()

	process, err := start(ctx, port.Advertise())
	switch {
	case err == nil:
		return port.Serve(ctx, process)
	case ctx.Err() != nil:
		return nil // Told to stop while starting.
	}
	return err
}

func checkMemoryLimit(limit int64) error {
	if limit < minMemoryLimit {
		return usagef("--memory-limit must be at least %s; give a unit, as in 2GiB", humanize.IBytes(minMemoryLimit))
	}
	return nil
}
