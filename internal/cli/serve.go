package cli

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/internal/base/logging"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/fairfeed/fairfeed/internal/front/server"
	"github.com/fairfeed/fairfeed/internal/puller"
)

const minMemoryLimit = 64 << 20

type serveOptions struct {
	puller              puller.Config
	server              server.Config
	sinks               sinkOptions
	credentials         security.Files
	logFormat, logLevel string
}

func newServeCommand() *cobra.Command {
	o := serveOptions{puller: puller.Config{MemoryLimit: 2 << 30, DiskLimit: 10 << 30}}
	cmd := &cobra.Command{
		Use:   "serve --pd ADDR",
		Short: "Run a puller",
		Long: `Run a puller. Pullers started with the same --pd form a cluster.

One port serves gRPC, the JSON API, the status page and metrics. On SIGTERM or
Ctrl-C the puller hands its work to the others, for up to 30 seconds, and exits.`,
		Example: `  fairfeed serve --pd 127.0.0.1:2379
  fairfeed serve --pd pd1:2379,pd2:2379 --listen :7480 --advertise-addr feed1:7480 \
    --tls-cert feed1.pem --tls-key feed1.key --tls-ca ca.pem --access-file access.txt`,
		Args: takes(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.validate(); err != nil {
				return err
			}
			logger, err := logging.New(cmd.ErrOrStderr(), o.logFormat, o.logLevel)
			if err != nil {
				return usageError{err}
			}
			logging.CaptureLibraries(logger)
			return o.serve(cmd.Context(), logger)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&o.puller.PD, "pd", nil, "the placement servers' `addresses`, separated by commas")
	flags.StringSliceVar(&o.puller.Etcd, "etcd", nil, "`addresses` of the etcd that keeps subscriptions (default: the one inside --pd)")
	flags.StringVar(&o.server.Listen, "listen", "127.0.0.1:7480", "`address` to serve on; beyond loopback it needs TLS and --access-file, or --insecure")
	flags.StringVar(&o.server.Advertise, "advertise-addr", "", "`address` at which pullers and consumers reach this one (default: from --listen)")
	flags.StringVar(&o.puller.DataDir, "data-dir", "", "`directory` for the change log, which is only a cache (default: in the user's cache directory)")
	flags.IntVar(&o.puller.ScanCap, "scan-cap", 6, "concurrent scans per storage node, for the whole cluster")
	flags.StringVar(&o.puller.ResourceGroup, "resource-group", "", "`name` of the store's resource group that snapshot reads are charged to")
	flags.Var((*byteSize)(&o.puller.MemoryLimit), "memory-limit", "memory to stay within")
	flags.Var((*byteSize)(&o.puller.DiskLimit), "disk-limit", "disk space to stay within")
	flags.DurationVar(&o.puller.ConnectTimeout, "connect-timeout", time.Minute, "how long to wait at start for a store that does not answer")
	flags.DurationVar(&o.puller.HoldTTL, "hold-ttl", 24*time.Hour, "how long history is held for a subscription that does not acknowledge")
	o.sinks.addFlags(flags, &o.puller.Sinks)
	flags.StringVar(&o.credentials.Cert, "tls-cert", "", "this puller's PEM certificate `file`; turns on TLS")
	flags.StringVar(&o.credentials.Key, "tls-key", "", "that certificate's key `file`")
	flags.StringVar(&o.credentials.CA, "tls-ca", "", "`file` of authorities that verify other pullers (default: the system's)")
	flags.StringVar(&o.credentials.Access, "access-file", "", "`file` of tokens, a line each: admin|monitor|consumer|peer TOKEN [SUBSCRIPTION...]")
	flags.BoolVar(&o.server.Insecure, "insecure", false, "serve other machines without TLS or tokens")
	flags.StringSliceVar(&o.server.AllowHosts, "allow-host", nil, "further host `names` under which HTTP is served without tokens")
	flags.StringVar(&o.puller.StoreTLS.CA, "store-ca", "", "`file` of authorities that verify the store and etcd; needs the next two")
	flags.StringVar(&o.puller.StoreTLS.Cert, "store-cert", "", "certificate `file` to present to the store and etcd")
	flags.StringVar(&o.puller.StoreTLS.Key, "store-key", "", "that certificate's key `file`")
	flags.StringVar(&o.logFormat, "log-format", "text", "text or json")
	flags.StringVar(&o.logLevel, "log-level", "info", "debug, info, warn or error")
	return cmd
}

func (o *serveOptions) validate() error {
	store := o.puller.StoreTLS
	switch {
	case len(o.puller.PD) == 0:
		return usagef("missing --pd, the placement server's address")
	case o.puller.ScanCap < 1:
		return usagef("--scan-cap must be at least 1")
	case o.puller.MemoryLimit < minMemoryLimit:
		return usagef("--memory-limit must be at least %s; give a unit, as in 2GiB", humanize.IBytes(minMemoryLimit))
	case o.puller.HoldTTL < time.Second:
		return usagef("--hold-ttl must be at least 1s")
	case (store.CA == "") != (store.Cert == "") || (store.CA == "") != (store.Key == ""):
		// Given only an authority, the placement client would use plain text.
		return usagef("--store-ca, --store-cert and --store-key go together")
	}
	if err := o.sinks.validate(); err != nil {
		return err
	}
	if err := normalizeEndpoints("--pd", o.puller.PD, store.CA != ""); err != nil {
		return err
	}
	return normalizeEndpoints("--etcd", o.puller.Etcd, store.CA != "")
}

// normalizeEndpoints reduces each to HOST:PORT, since TiKV's own tools take URLs.
func normalizeEndpoints(flag string, endpoints []string, encrypted bool) error {
	for i, endpoint := range endpoints {
		address, https := strings.CutPrefix(strings.TrimSpace(endpoint), "https://")
		if https && !encrypted {
			return usagef("%s %s needs --store-ca, --store-cert and --store-key", flag, endpoint)
		}
		endpoints[i] = strings.TrimSuffix(strings.TrimPrefix(address, "http://"), "/")
		if _, port, err := net.SplitHostPort(endpoints[i]); err != nil || port == "" {
			return usagef("%s %q is not HOST:PORT", flag, endpoint)
		}
	}
	return nil
}

func (o *serveOptions) serve(ctx context.Context, logger *slog.Logger) error {
	guard, err := security.Load(o.credentials)
	if err != nil {
		return err
	}
	metrics := prometheus.NewRegistry()
	o.server.Guard, o.server.Metrics, o.server.Logger = guard, metrics, logger
	port, err := server.Listen(o.server)
	if err != nil {
		return err
	}
	defer port.Close()

	config := o.puller
	config.Advertise, config.Version, config.PeerOptions = port.Advertise(), version.String(), guard.PeerOptions()
	config.Metrics, config.Logger = metrics, logger
	if config.DataDir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return fmt.Errorf("no default for --data-dir: %w", err)
		}
		// One for each address, since pullers may share a machine.
		config.DataDir = filepath.Join(cache, "fairfeed", url.QueryEscape(config.Advertise))
	}
	var p server.Puller
	if o.sinks.only {
		p, err = puller.StartSinks(ctx, config)
	} else {
		p, err = puller.Start(ctx, config)
	}
	switch {
	case err == nil:
		return port.Serve(ctx, p)
	case ctx.Err() != nil:
		return nil // Told to stop while starting.
	}
	return err
}

// byteSize is a flag such as 2GiB or 500MB.
type byteSize int64

func (s *byteSize) Type() string   { return "size" }
func (s *byteSize) String() string { return humanize.IBytes(uint64(*s)) }

func (s *byteSize) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 2GiB or 500MB", text)
	}
	*s = byteSize(n)
	return nil
}
