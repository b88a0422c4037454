package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/textfile"
)

const (
	defaultServer = "127.0.0.1:7480"

	// requestBytesPerSecond is a slow pace for a request, which in an import is about a hundred subscriptions a second.
	requestBytesPerSecond = 16 << 10
	// storedKeysPatience is for a short request that may have a million stored ranges counted, stored again or sent.
	storedKeysPatience = 2 * time.Minute
)

// invocation is one run of a command that talks to a cluster.
type invocation struct {
	cmd *cobra.Command
	api *client.Client

	servers                         []string
	tls, json                       bool
	ca, cert, key, token, tokenFile string
	timeout                         time.Duration
}

// remote gives cmd the connection flags, and makes it call run with a client.
func remote(cmd *cobra.Command, run func(in *invocation, args []string) error) *cobra.Command {
	in := &invocation{cmd: cmd}
	// As persistent flags, these are listed apart from the command's own.
	flags := cmd.PersistentFlags()
	flags.StringSliceVarP(&in.servers, "server", "s", []string{defaultServer}, "pullers to ask, as `HOST:PORT`, separated by commas")
	flags.BoolVar(&in.tls, "tls", false, "use TLS with the system's authorities; implied by --ca and --cert")
	flags.StringVar(&in.ca, "ca", "", "PEM `FILE` of the authority that signed the pullers' certificates")
	flags.StringVar(&in.cert, "cert", "", "PEM `FILE` of a client certificate")
	flags.StringVar(&in.key, "key", "", "PEM `FILE` of that certificate's key")
	flags.StringVar(&in.token, "token", "", "bearer `TOKEN`; other users can see arguments, so prefer --token-file")
	flags.StringVar(&in.tokenFile, "token-file", "", "`FILE` that holds the bearer token; overrides --token")
	flags.DurationVar(&in.timeout, "timeout", 15*time.Second, "how long to wait for each answer; if not given, longer for large work")
	flags.BoolVar(&in.json, "json", false, "print JSON")

	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := in.connect(); err != nil {
			return err
		}
		defer in.api.Close()
		return run(in, args)
	}
	if strings.HasSuffix(cmd.Use, " NAME") {
		cmd.Args, cmd.ValidArgsFunction = takes(0, "the subscription's NAME"), in.completeName
	}
	return cmd
}

func (in *invocation) connect() (err error) {
	if len(in.servers) == 0 {
		return usagef("--server is empty")
	}
	if in.timeout <= 0 {
		return usagef("--timeout must be more than 0")
	}
	config := client.Config{Addrs: in.servers, Token: in.token}
	if config.TLS, err = in.transport(); err != nil {
		return err
	}
	if in.tokenFile != "" {
		text, err := readText(in.cmd, in.tokenFile)
		if err != nil {
			return fmt.Errorf("--token-file: %w", err)
		}
		config.Token = strings.TrimSpace(string(text))
	}
	in.api, err = client.New(config)
	return err
}

// transport reduces in.servers to HOST:PORT, and returns the TLS with which to call them, or nil for plain text.
func (in *invocation) transport() (*tls.Config, error) {
	in.tls = in.tls || strings.HasPrefix(in.servers[0], "https://")
	if err := normalizeEndpoints("--server", in.servers, true); err != nil {
		return nil, err
	}
	if !in.tls && in.ca == "" && in.cert == "" && in.key == "" {
		return nil, nil
	}
	return in.loadTLS()
}

func (in *invocation) loadTLS() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if in.ca != "" {
		pem, err := textfile.Read(in.ca)
		if err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("--ca: %s holds no PEM certificate", in.ca)
		}
	}
	if (in.cert == "") != (in.key == "") {
		return nil, usagef("--cert and --key go together")
	}
	if in.cert != "" {
		pair, err := loadKeyPair(in.cert, in.key)
		if err != nil {
			return nil, fmt.Errorf("--cert and --key: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

func loadKeyPair(certPath, keyPath string) (tls.Certificate, error) {
	cert, certErr := textfile.Read(certPath)
	key, keyErr := textfile.Read(keyPath)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

// patience returns --timeout if that was given. The default grows with the work that request asks for.
func (in *invocation) patience(request proto.Message) time.Duration {
	if in.cmd.Flags().Changed("timeout") {
		return in.timeout
	}
	patience := in.timeout + time.Duration(proto.Size(request)/requestBytesPerSecond)*time.Second
	switch request.(type) {
	case *fairfeedv1.ExportSubscriptionsRequest, *fairfeedv1.Export, *fairfeedv1.ClaimSubscriptionsRequest, *fairfeedv1.SeekSubscriptionRequest, *fairfeedv1.ChangeSubscriptionRequest:
		patience += storedKeysPatience
	}
	return patience
}

// call makes one API call, within its patience.
func call[Request proto.Message, Reply, Option any](in *invocation, method func(context.Context, Request, ...Option) (Reply, error), request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(in.cmd.Context(), in.patience(request))
	defer cancel()
	return method(ctx, request)
}

// describe leaves out the keys, which may be a million.
func (in *invocation) describe(name string) (*fairfeedv1.Subscription, error) {
	return call(in, in.api.DescribeSubscription, &fairfeedv1.DescribeSubscriptionRequest{Name: name, WithoutKeys: true})
}

func (in *invocation) completeName(cmd *cobra.Command, args []string, typed string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
	if len(args) > 0 || applyEnvironment(cmd.Flags()) != nil || in.connect() != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer in.api.Close()
	// A shell is frozen meanwhile, and has nowhere to show an error.
	in.timeout = min(in.timeout, 3*time.Second)
	list, _ := call(in, in.api.ListSubscriptions, &fairfeedv1.ListSubscriptionsRequest{})
	for _, sub := range list.GetSubscriptions() {
		if name := sub.GetSpec().GetName(); strings.HasPrefix(name, typed) {
			names = append(names, name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
