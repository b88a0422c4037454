// Package connect gives the examples their flags for reaching a cluster. Copy it along with one of them.
package connect

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"os"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// The flags' defaults come from the variables that the fairfeed command reads.
var (
	servers   = flag.String("server", cmp.Or(os.Getenv("FAIRFEED_SERVER"), "127.0.0.1:7480"), "one or more pullers, separated by commas")
	caFile    = flag.String("ca", os.Getenv("FAIRFEED_CA"), "PEM file of the authority that signed the pullers' certificates; turns on TLS")
	tokenFile = flag.String("token-file", os.Getenv("FAIRFEED_TOKEN_FILE"), "file that holds a consumer's token")
)

// Client returns a client of the cluster that the flags name. Call flag.Parse first.
func Client() (*client.Client, error) {
	config := client.Config{Addrs: strings.Split(*servers, ","), Token: os.Getenv("FAIRFEED_TOKEN")}
	if *tokenFile != "" {
		token, err := os.ReadFile(*tokenFile)
		if err != nil {
			return nil, err
		}
		// Some editors begin a file with a byte order mark.
		config.Token = strings.TrimSpace(strings.TrimPrefix(string(token), "\ufeff"))
	}
	if *caFile != "" {
		authority, err := os.ReadFile(*caFile)
		if err != nil {
			return nil, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM([]byte(strings.TrimPrefix(string(authority), "\ufeff"))) {
			return nil, fmt.Errorf("%s holds no PEM certificate", *caFile)
		}
	}
	return client.New(config)
}

// CheckRawRows fails unless one stream of the subscription has every key with its value, and no schema changes.
func CheckRawRows(ctx context.Context, api *client.Client, name string) error {
	sub, err := api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: name, WithoutKeys: true})
	if err == nil && (len(sub.Spec.Tables) > 0 || sub.Spec.KeysOnly || len(sub.Parts) > 1) {
		return fmt.Errorf("subscription %q has tables, only keys or several parts; this program needs one part of raw keys and values, as with --prefix", name)
	}
	return err
}
