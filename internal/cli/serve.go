package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fairfeed/fairfeed/internal/base/size"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/front/server"
	"github.com/fairfeed/fairfeed/internal/puller"
)

type serveOptions struct {
	puller puller.Config
	port   portOptions
	sinks  sinkOptions
}

func newServeCommand() *cobra.Command {
	o := serveOptions{puller: puller.Config{MemoryLimit: 2 << 30, DiskLimit: 10 << 30}}
	cmd := &cobra.Command{
		Use:   "serve --pd ADDR",
		Short: "Run a puller",
		Long: `Run a puller. Pullers started with the same --pd form a cluster.

One port serves gRPC, the JSON API, the status page and metrics. On SIGTERM or
Ctrl-C the puller hands its work to the others, and exits when they have it.`,
		Example: `  fairfeed serve --pd 127.0.0.1:2379
  fairfeed serve --pd pd1:2379,pd2:2379 --listen :7480 --advertise-addr feed1:7480 \
    --tls-cert feed1.pem --tls-key feed1.key --tls-ca ca.pem --access-file access.txt`,
		Args: takes(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.validate(); err != nil {
				return err
			}
			return o.port.serve(cmd, o.puller.MemoryLimit, o.start)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&o.puller.PD, "pd", nil, "PD's `addresses`, separated by commas")
	flags.StringSliceVar(&o.puller.Etcd, "etcd", nil, "`addresses` of the etcd that keeps subscriptions (default: the one inside --pd)")
	o.port.addFlags(flags, "puller", "127.0.0.1:7480")
	flags.StringVar(&o.port.server.Advertise, "advertise-addr", "", "`address` at which pullers and consumers reach this one (default: from --listen)")
	flags.StringVar(&o.puller.Zone, "zone", "", "`name` of this machine's zone, as in TiKV's labels; bytes stay in it where they can, and other zones take over from it")
	flags.StringVar(&o.puller.DataDir, "data-dir", "", "`directory` for the change log, which is only a cache, and the notes that show a restore of PD (default: in the user's cache directory)")
	flags.IntVar(&o.puller.ScanCap, "scan-cap", 6, "concurrent scans per TiKV node, for the whole cluster")
	flags.StringVar(&o.puller.ResourceGroup, "resource-group", "", "`name` of the resource group whose priority snapshot reads get")
	flags.Var((*byteSize)(&o.puller.MemoryLimit), "memory-limit", "memory to stay within")
	flags.Var((*byteSize)(&o.puller.DiskLimit), "disk-limit", "disk space to stay within")
	flags.Var((*linkSpeed)(&o.puller.LinkSpeed), "link-speed", "what this machine's network link carries each way, such as 10Gbit, so that the cluster's size can be checked")
	flags.DurationVar(&o.puller.ConnectTimeout, "connect-timeout", time.Minute, "how long to wait at start for a PD that does not answer")
	flags.BoolFunc("hot-standby", "keep a second copy of the keys that this puller would take over: auto, wherever there is room; yes, always; or no (default auto)", o.parseStandby)
	flags.DurationVar(&o.puller.HoldTTL, "hold-ttl", 24*time.Hour, "how long history is held for a subscription that does not acknowledge")
	o.sinks.addFlags(flags, &o.puller.Sinks)
	flags.StringVar(&o.port.credentials.CA, "tls-ca", "", "`file` of authorities that verify other pullers (default: the system's)")
	addStoreFlags(flags, &o.puller)
	return cmd
}

func (o *serveOptions) parseStandby(text string) error {
	switch always, err := parseYesNo(text); {
	case strings.EqualFold(text, "auto"):
		o.puller.Standby = puller.StandbyWithRoom
	case err != nil:
		return errors.New("choose auto, yes or no")
	case always:
		o.puller.Standby = puller.StandbyAlways
	default:
		o.puller.Standby = puller.StandbyNever
	}
	return nil
}

const maxZoneBytes = 128

func checkZone(zone string) error {
	if len(zone) > maxZoneBytes || !utf8.ValidString(zone) {
		return usagef("--zone must be text of at most %d bytes", maxZoneBytes)
	}
	return nil
}

// addStoreFlags adds those that say how to treat the store at --pd.
func addStoreFlags(flags *pflag.FlagSet, config *puller.Config) {
	flags.StringVar(&config.StoreTLS.CA, "store-ca", "", "`file` of authorities that verify PD, TiKV and etcd; needs the next two")
	flags.StringVar(&config.StoreTLS.Cert, "store-cert", "", "certificate `file` to present to PD, TiKV and etcd")
	flags.StringVar(&config.StoreTLS.Key, "store-key", "", "that certificate's key `file`")
	flags.StringSliceVar(&config.AllowedReleases, "allow-tikv-release", nil,
		"`releases` of TiKV, such as 8.5.4, to follow although their change feed can crash them")
}

// validateStoreFlags also reduces --pd to HOST:PORT.
func validateStoreFlags(config *puller.Config) error {
	switch files := config.StoreTLS; {
	case len(config.PD) == 0:
		return usagef("missing --pd, the address of PD")
	case (files.CA == "") != (files.Cert == "") || (files.CA == "") != (files.Key == ""):
		// Given only an authority, the placement client would use plain text.
		return usagef("--store-ca, --store-cert and --store-key go together")
	}
	return normalizeEndpoints("--pd", config.PD, config.StoreTLS.CA != "")
}

func (o *serveOptions) validate() error {
	if err := validateStoreFlags(&o.puller); err != nil {
		return err
	}
	switch {
	case o.puller.ScanCap < 1:
		return usagef("--scan-cap must be at least 1")
	case o.puller.HoldTTL < time.Second:
		return usagef("--hold-ttl must be at least 1s")
	}
	if err := cmp.Or(checkMemoryLimit(o.puller.MemoryLimit), checkZone(o.puller.Zone), o.sinks.validate()); err != nil {
		return err
	}
	return normalizeEndpoints("--etcd", o.puller.Etcd, o.puller.StoreTLS.CA != "")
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

func (o *serveOptions) start(ctx context.Context, advertise string) (server.Puller, error) {
	config, port := o.puller, o.port.server
	config.Advertise, config.Version, config.PeerOptions = advertise, version.String(), port.Guard.PeerOptions()
	config.Metrics, config.Logger = port.Metrics, port.Logger
	if config.DataDir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return nil, fmt.Errorf("no default for --data-dir: %w", err)
		}
		// One for each address, since pullers may share a machine.
		config.DataDir = filepath.Join(cache, "fairfeed", url.QueryEscape(config.Advertise))
	}
	if o.sinks.only {
		return puller.StartSinks(ctx, config)
	}
	return puller.Start(ctx, config)
}

// byteSize is a flag such as 2GiB, 1.5GiB or 500MB.
type byteSize int64

func (s *byteSize) Type() string   { return "size" }
func (s *byteSize) String() string { return humanize.IBytes(uint64(*s)) }

func (s *byteSize) Set(text string) error {
	n, err := size.Parse(text)
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 2GiB or 500MB", text)
	}
	*s = byteSize(n)
	return nil
}

// linkSpeed is a flag such as 10Gbit or 1500Mbit/s. It holds bytes a second.
type linkSpeed float64

func (s *linkSpeed) Type() string { return "speed" }

func (s *linkSpeed) String() string {
	if *s == 0 {
		return ""
	}
	return humanize.SI(8*float64(*s), "bit")
}

func (s *linkSpeed) Set(text string) error {
	bits, unit, err := humanize.ParseSI(text)
	// Under a megabit is surely a slip, such as 10mbit, whose m means a thousandth.
	if err != nil || bits < 1e6 || !slices.Contains([]string{"bit", "bit/s", "bps"}, unit) {
		return fmt.Errorf("%q is not a speed such as 10Gbit or 1500Mbit", text)
	}
	*s = linkSpeed(bits / 8)
	return nil
}
