package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/internal/front/server"
	"github.com/fairfeed/fairfeed/internal/gateway"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
)

type gatewayOptions struct {
	port    portOptions
	gateway gateway.Config
	// pullers holds the flags that say how to reach them, which are those of the other commands.
	pullers invocation
}

func newGatewayCommand() *cobra.Command {
	o := gatewayOptions{gateway: gateway.Config{MemoryLimit: 1 << 30, DiskLimit: sorter.DefaultDiskBytes}}
	o.port.credentials.NoPeers = true
	cmd := &cobra.Command{
		Use:   "gateway --server ADDR",
		Short: "Serve plain gRPC and HTTP consumers from beside them",
		Long: `Run a gateway on a consumer's machine, and point the consumer at it instead of at a puller.

It serves the same gRPC and JSON API. It reads each stream from all the pullers
at once, so that no puller relays it and no single connection limits it. It has
no token of its own: it passes each caller's on to the pullers.`,
		Example: `  fairfeed gateway --server feed1:7480,feed2:7480 --ca ca.pem
  curl -N http://127.0.0.1:7481/v1/subscriptions/orders/events -H "Authorization: Bearer $TOKEN"`,
		Args: takes(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.validate(); err != nil {
				return err
			}
			return o.port.serve(cmd, o.gateway.MemoryLimit, func(context.Context, string) (server.Puller, error) {
				o.gateway.Metrics = o.port.server.Metrics
				return gateway.New(o.gateway)
			})
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringSliceVarP(&o.pullers.servers, "server", "s", nil, "some pullers' `addresses`, separated by commas; the others are learned from them")
	flags.BoolVar(&o.pullers.tls, "tls", false, "call the pullers over TLS, with the system's authorities; implied by --ca")
	flags.StringVar(&o.pullers.ca, "ca", "", "PEM `file` of the authority that signed the pullers' certificates")
	flags.StringVar(&o.gateway.Zone, "zone", "", "`name` of this machine's zone, whose pullers it then prefers")
	flags.Var((*byteSize)(&o.gateway.MemoryLimit), "memory-limit", "memory to stay within")
	flags.StringVar(&o.gateway.DataDir, "data-dir", "", "`directory` for transactions that outgrow memory (default in the system's temporary one)")
	flags.Var((*byteSize)(&o.gateway.DiskLimit), "disk-limit", "disk to stay within")
	o.port.addFlags(flags, "gateway", "127.0.0.1:7481")
	return cmd
}

func (o *gatewayOptions) validate() (err error) {
	if len(o.pullers.servers) == 0 {
		return usagef("missing --server, the address of a puller")
	}
	if err := cmp.Or(checkMemoryLimit(o.gateway.MemoryLimit), checkZone(o.gateway.Zone)); err != nil {
		return err
	}
	o.gateway.TLS, err = o.pullers.transport()
	o.gateway.Pullers, o.gateway.DataDir = o.pullers.servers, cmp.Or(o.gateway.DataDir, sorter.DefaultDir())
	return err
}
