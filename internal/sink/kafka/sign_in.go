package kafka

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/twmb/franz-go/pkg/sasl"
	msk "github.com/twmb/franz-go/pkg/sasl/aws"
	"github.com/twmb/franz-go/pkg/sasl/oauth"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/fairfeed/fairfeed/internal/sink/aws"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// signIn returns the mechanism that all of a writer's connections share.
type signIn func(destination.Environment) (sasl.Mechanism, error)

// parseSignIn returns nil if there is no SASL. Only the parameters of the URI's own mechanism are known.
func parseSignIn(params *destination.Params) signIn {
	mechanism := params.Choice("sasl-mechanism", "", "plain", "scram-sha-256", "scram-sha-512", "oauthbearer", "aws_msk_iam")
	switch mechanism {
	case "oauthbearer":
		return parseOAuth(params)
	case "aws_msk_iam":
		return withIAM(aws.ParseIdentity(params))
	}
	user, secret := params.Text("sasl-user"), params.Secret("sasl-password")
	if (mechanism == "") != (user == "") || (user == "") != (secret == "") {
		params.Failf("sasl-mechanism, sasl-user and sasl-password go together")
	}
	if mechanism == "" {
		return nil
	}
	return func(env destination.Environment) (sasl.Mechanism, error) {
		password, err := env.Read(secret)
		switch mechanism {
		case "scram-sha-256":
			return scram.Auth{User: user, Pass: password}.AsSha256Mechanism(), err
		case "scram-sha-512":
			return scram.Auth{User: user, Pass: password}.AsSha512Mechanism(), err
		}
		return plain.Auth{User: user, Pass: password}.AsMechanism(), err
	}
}

func parseOAuth(params *destination.Params) signIn {
	secret, ca := params.Secret("sasl-oauth-client-secret"), params.Secret("sasl-oauth-ca")
	config := clientcredentials.Config{
		ClientID: params.Text("sasl-oauth-client-id"), TokenURL: params.URL("sasl-oauth-token-url"), Scopes: strings.Fields(params.Text("sasl-oauth-scopes")),
		EndpointParams: url.Values{"grant_type": {cmp.Or(params.Text("sasl-oauth-grant-type"), "client_credentials")}},
	}
	if audience := params.Text("sasl-oauth-audience"); audience != "" {
		config.EndpointParams.Set("audience", audience)
	}
	if config.ClientID == "" || secret == "" || config.TokenURL == "" {
		params.Failf("sasl-mechanism=oauthbearer needs sasl-oauth-client-id, sasl-oauth-client-secret and sasl-oauth-token-url")
	}
	return func(env destination.Environment) (_ sasl.Mechanism, err error) {
		config := config
		transport, err := env.Transport(destination.TLS{CA: ca}, 1)
		if err != nil {
			return nil, err
		}
		transport.DisableKeepAlives = true
		config.ClientSecret, err = env.Read(secret)
		tokens := config.TokenSource(context.WithValue(context.Background(), oauth2.HTTPClient, destination.HTTPClient(transport, tokenTimeout, config.ClientSecret)))
		return oauth.Oauth(func(context.Context) (oauth.Auth, error) {
			token, err := tokens.Token()
			if err != nil {
				return oauth.Auth{}, fmt.Errorf("asking %s for a token: %w", config.TokenURL, err)
			}
			return oauth.Auth{Token: token.AccessToken}, nil
		}), err
	}
}

func withIAM(identity aws.Identity) signIn {
	return func(env destination.Environment) (sasl.Mechanism, error) {
		source, err := identity.Credentials(env)
		return msk.ManagedStreamingIAM(func(ctx context.Context) (msk.Auth, error) {
			keys, err := source.GetWithContext(&credentials.CredContext{Context: ctx})
			return msk.Auth{AccessKey: keys.AccessKeyID, SecretKey: keys.SecretAccessKey, SessionToken: keys.SessionToken}, err
		}), err
	}
}
