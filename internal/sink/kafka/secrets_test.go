package kafka

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestNoHTTPClientFollowsARedirectOrQuotesItsSecret(t *testing.T) {
	const secret = "s3cr3t-0123456789"
	elsewhere := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s was followed", r.URL) }))
	defer elsewhere.Close()
	env := sinktest.Environment(t, map[string]string{"it": secret})
	for answer, handler := range map[string]http.HandlerFunc{
		"a redirect": func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, elsewhere.URL+r.URL.Path, http.StatusTemporaryRedirect)
		},
		"an echo": func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			_, password, _ := r.BasicAuth()
			http.Error(w, fmt.Sprintf(`{"message": "%s %s %s"}`, r.Header.Get("Authorization"), password, body), http.StatusUnauthorized)
		},
	} {
		server := httptest.NewServer(handler)
		defer server.Close()
		oauth, err := parseOAuth(destination.NewParams("sasl-oauth-client-id=feed&sasl-oauth-client-secret=secret:it&sasl-oauth-token-url=" + server.URL))(env)
		must(t, err)
		_, _, oauthErr := oauth.Authenticate(t.Context(), "broker")
		params := destination.NewParams("protocol=avro&schema-registry-user=feed&schema-registry-password=secret:it&schema-registry=" + server.URL)
		_, _, protocol := encoding.ParseBoth(params, false)
		catalog, err := env.NewJSONClient(server.URL, destination.TLS{}, 1, time.Minute)
		must(t, err)
		catalog.Header.Set("Authorization", "Bearer "+secret)
		for client, err := range map[string]error{
			"OAuth": oauthErr, "the registry": encoding.ParseRegistry(params, protocol).Check(t.Context(), env), "a catalog": catalog.Call(t.Context(), http.MethodGet, "/", nil, nil),
		} {
			if err == nil || strings.Contains(err.Error(), secret) {
				t.Errorf("after %s, %s gave %v", answer, client, err)
			}
		}
	}
}
