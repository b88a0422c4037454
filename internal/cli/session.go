package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

const defaultServer = "127.0.0.1:7480"

// session is one run of a command that talks to a cluster.
type session struct {
	cmd *cobra.Command
	api *client.Client

	servers                         []string
	tls, json                       bool
	ca, cert, key, token, tokenFile string
	timeout                         time.Duration
}

// remote gives cmd the connection flags, and makes it call run with a client.
func remote(cmd *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	s := &session{cmd: cmd}
	// As persistent flags, these are listed apart from the command's own.
	flags := cmd.PersistentFlags()
	flags.StringSliceVarP(&s.servers, "server", "s", []string{defaultServer}, "pullers to ask, as `HOST:PORT`, separated by commas")
	flags.BoolVar(&s.tls, "tls", false, "use TLS with the system's authorities; implied by --ca and --cert")
	flags.StringVar(&s.ca, "ca", "", "PEM `FILE` of the authority that signed the pullers' certificates")
	flags.StringVar(&s.cert, "cert", "", "PEM `FILE` of a client certificate")
	flags.StringVar(&s.key, "key", "", "PEM `FILE` of that certificate's key")
	flags.StringVar(&s.token, "token", "", "bearer `TOKEN`; other users can see arguments, so prefer --token-file")
	flags.StringVar(&s.tokenFile, "token-file", "", "`FILE` that holds the bearer token; overrides --token")
	flags.DurationVar(&s.timeout, "timeout", 15*time.Second, "how long to wait for each answer")
	flags.BoolVar(&s.json, "json", false, "print JSON")

	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := s.connect(); err != nil {
			return err
		}
		defer s.api.Close()
		return run(s, args)
	}
	if strings.HasSuffix(cmd.Use, " NAME") {
		cmd.Args, cmd.ValidArgsFunction = takes(0, "the subscription's NAME"), s.completeName
	}
	return cmd
}

func (s *session) connect() (err error) {
	if len(s.servers) == 0 {
		return usagef("--server is empty")
	}
	s.tls = s.tls || strings.HasPrefix(s.servers[0], "https://")
	if err := normalizeEndpoints("--server", s.servers, true); err != nil {
		return err
	}
	config := client.Config{Addrs: s.servers, Token: s.token}
	if s.tokenFile != "" {
		text, err := readText(s.cmd, s.tokenFile)
		if err != nil {
			return fmt.Errorf("--token-file: %w", err)
		}
		config.Token = strings.TrimSpace(string(text))
	}
	if s.tls || s.ca != "" || s.cert != "" || s.key != "" {
		if config.TLS, err = s.loadTLS(); err != nil {
			return err
		}
	}
	s.api, err = client.New(config)
	return err
}

func (s *session) loadTLS() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if s.ca != "" {
		pem, err := os.ReadFile(s.ca)
		if err != nil {
			return nil, fmt.Errorf("--ca: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("--ca: %s holds no PEM certificate", s.ca)
		}
	}
	if (s.cert == "") != (s.key == "") {
		return nil, usagef("--cert and --key go together")
	}
	if s.cert != "" {
		pair, err := tls.LoadX509KeyPair(s.cert, s.key)
		if err != nil {
			return nil, fmt.Errorf("--cert and --key: %w", err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

// call makes one API call, within --timeout.
func call[Request, Reply, Option any](s *session, method func(context.Context, Request, ...Option) (Reply, error), request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(s.cmd.Context(), s.timeout)
	defer cancel()
	return method(ctx, request)
}

// describe leaves out the keys, which may be a million.
func (s *session) describe(name string) (*fairfeedv1.Subscription, error) {
	return call(s, s.api.DescribeSubscription, &fairfeedv1.DescribeSubscriptionRequest{Name: name, WithoutKeys: true})
}

func (s *session) completeName(cmd *cobra.Command, args []string, typed string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
	if len(args) > 0 || applyEnvironment(cmd.Flags()) != nil || s.connect() != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer s.api.Close()
	// A shell is frozen meanwhile, and has nowhere to show an error.
	s.timeout = min(s.timeout, 3*time.Second)
	list, _ := call(s, s.api.ListSubscriptions, &fairfeedv1.ListSubscriptionsRequest{})
	for _, sub := range list.GetSubscriptions() {
		if name := sub.GetSpec().GetName(); strings.HasPrefix(name, typed) {
			names = append(names, name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
