// Package awsmock stands in for a machine's metadata service and for STS, so that no test asks the real ones.
package awsmock

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Mock names each access key for how it was got: "machine", "pod", or "KEY-as-ROLE" with any external id after that.
type Mock struct {
	// Lifetime is that of the keys, and Issued counts them.
	Lifetime, Issued atomic.Int64
}

var signer = regexp.MustCompile(`Credential=([^/]*)/`)

// Start points the process's environment at a new one, and clears whatever else that says of AWS. The test cannot be parallel.
func Start(t *testing.T) *Mock {
	m := new(Mock)
	m.Lifetime.Store(int64(time.Hour))
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", server.URL)
	t.Setenv("AWS_ENDPOINT_URL_STS", server.URL)
	t.Setenv("AWS_REGION", "eu-west-1")
	return m
}

func (m *Mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	expiry := time.Now().Add(time.Duration(m.Lifetime.Load())).UTC().Format(time.RFC3339)
	answer := func(action, key string) {
		m.Issued.Add(1)
		fmt.Fprintf(w, `<%sResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><%[1]sResult><Credentials><AccessKeyId>%s</AccessKeyId>`+
			`<SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>%s</Expiration></Credentials></%[1]sResult></%[1]sResponse>`, action, key, expiry)
	}
	switch action, key := r.FormValue("Action"), signer.FindStringSubmatch(r.Header.Get("Authorization")); {
	case action == "AssumeRole" && key != nil && r.FormValue("RoleArn") != "forbidden":
		answer(action, key[1]+"-as-"+r.FormValue("RoleArn")+r.FormValue("ExternalId"))
	case action == "AssumeRoleWithWebIdentity" && r.FormValue("WebIdentityToken") != "":
		answer(action, "pod")
	case action != "":
		http.Error(w, "<Error><Code>AccessDenied</Code><Message>not authorized</Message></Error>", http.StatusForbidden)
	case strings.HasSuffix(r.URL.Path, "/machine"):
		m.Issued.Add(1)
		fmt.Fprintf(w, `{"Code":"Success","AccessKeyId":"machine","SecretAccessKey":"s","Token":"t","Expiration":%q}`, expiry)
	default: // a token, or the list of roles
		fmt.Fprint(w, "machine")
	}
}
