package kafka

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/test/awsmock"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

func TestApachesBrokerTakesATokenFromOAuth(t *testing.T) {
	t.Parallel()
	var issued atomic.Int32
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		id, secret, _ := r.BasicAuth()
		if got := fmt.Sprintln(id, secret, r.FormValue("grant_type"), r.FormValue("scope"), r.FormValue("audience")); got != "feed right client_credentials a b kafka\n" {
			http.Error(w, `{"error":"invalid_client"}`, http.StatusUnauthorized)
			return
		}
		issued.Add(1)
		encode := base64.RawURLEncoding.EncodeToString
		claims := fmt.Appendf(nil, `{"sub":"feed","iat":%d,"exp":%d}`, time.Now().Unix()-60, time.Now().Unix()+3600)
		fmt.Fprintf(w, `{"access_token":"%s.%s.","expires_in":3600}`, encode([]byte(`{"alg":"none"}`)), encode(claims))
	}))
	defer issuer.Close()
	cluster := kafkaserver.StartFor(t, kafkaserver.Config{Passwords: map[string]string{}, Settings: map[string]string{
		"listener.name.clients.sasl.enabled.mechanisms":      "PLAIN,OAUTHBEARER",
		"listener.name.clients.oauthbearer.sasl.jaas.config": `org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required unsecuredLoginStringClaim_sub="broker";`,
		"allow.everyone.if.no.acl.found":                     "true",
	}})
	f, env := fixtureAt(t, cluster.Addrs[0]), sinktest.Environment(t, map[string]string{"right": "right", "wrong": "wrong"})
	params := "sasl-mechanism=OAUTHBEARER&sasl-oauth-client-id=feed&sasl-oauth-scopes=a+b&sasl-oauth-audience=kafka&sasl-oauth-token-url=" + issuer.URL
	sinktest.Fails(t, sinktest.Check(t, f.sink(params+"&sasl-oauth-client-secret=secret:wrong"), env, sinktest.Source), "invalid_client")
	must(t, deliver(sinktest.Open(t, f.sink(params+"&sasl-oauth-client-secret=secret:right"), env, sinktest.Part(1)), "k=1"))
	if issued.Load() != 1 {
		t.Errorf("one writer asked for %d tokens", issued.Load())
	}
}

func TestMSKIsShownARequestThatTheAssumedRoleHasSigned(t *testing.T) {
	awsmock.Start(t)
	fake := kfake.MustCluster(kfake.NumBrokers(1))
	defer fake.Close()
	var signed atomic.Int32
	fake.ControlKey(kmsg.SASLHandshake.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if fake.KeepControl(); request.(*kmsg.SASLHandshakeRequest).Mechanism != "AWS_MSK_IAM" {
			t.Errorf("got %v", request)
		}
		return request.ResponseKind(), nil, true
	})
	fake.ControlKey(kmsg.SASLAuthenticate.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		fake.KeepControl()
		var fields map[string]string
		_ = json.Unmarshal(request.(*kmsg.SASLAuthenticateRequest).SASLAuthBytes, &fields)
		if signed.Add(1); !strings.HasPrefix(fields["x-amz-credential"], "machine-as-writer/") || fields["x-amz-security-token"] == "" || fields["x-amz-signature"] == "" {
			t.Errorf("got %v", fields)
		}
		response := request.ResponseKind().(*kmsg.SASLAuthenticateResponse)
		response.SASLAuthBytes = []byte(`{"version":"2020_10_22"}`)
		return response, nil, true
	})
	sink, env := fixtureAt(t, fake.ListenAddrs()[0]).sink("sasl-mechanism=AWS_MSK_IAM&role-arn=writer"), noEnv
	sinktest.Fails(t, sinktest.Check(t, sink, env, sinktest.Source), "--sink-aws-role")
	env.AWSRole = true
	if must(t, deliver(sinktest.Open(t, sink, env, sinktest.Part(1)), "k=1")); signed.Load() == 0 {
		t.Error("no connection signed in")
	}
}
