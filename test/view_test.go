package test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

func TestAConsumersTokenReadsNoLegOfANarrowedSubscription(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"openssl", "grpcurl"} {
		testtool.Find(t, tool)
	}
	sh := (&lab{bin: demo.bin}).shell(t)
	sh.ok(firstBlock(t, "docs/security.md"))
	plainPD, _ := startStoreBehindTLS(t, sh.dir)
	_, puller := startServer(sh, `fairfeed serve --pd `+plainPD+` --listen 127.0.0.1:0 --data-dir data --sink-dir . `+
		`--tls-cert feed1.pem --tls-key feed1.key --tls-ca ca.pem --access-file access.txt`)
	as := ` -s ` + puller + ` --ca ca.pem --token-file `
	sh.ok(`fairfeed subscription create orders --table 'shop.*' --columns '!card'` + as + `admin.token`)
	sh.prints(`fairfeed consume orders --until now --watermarks`+as+`consumer.token`, "watermark")
	// A sink reads as a peer, and by the same call.
	sh.ok(`timeout 60 fairfeed subscription create lake --table 'shop.*' --columns '!card' --sink 'file:lake?flush-interval=200ms&idle-interval=1s' --wait` + as + `admin.token`)

	call := func(method, request string) string {
		return fmt.Sprintf(`grpcurl -max-time 60 -cacert ca.pem -H "authorization: Bearer $(cat consumer.token)" -H 'fairfeed-protocol: %d' -d '%s' %s fairfeed.puller.v1.Puller/%s`,
			version.Protocol, request, puller, method)
	}
	var plan struct{ Reader json.RawMessage }
	check(t, json.Unmarshal([]byte(sh.ok(call("Open", `{"name": "orders", "peek": true}`))), &plan))
	sh.fails(call("Read", fmt.Sprintf(`{"leg": {"reader": %s}, "from_puller": true}`, plan.Reader)), "only a puller may read its legs")

	// Slices end at the keys of any rows. A layout with no version has only addresses.
	sh.ok(`fairfeed subscription create eu-some --table 'shop.*' --where 'tenant = 1'` + as + `admin.token`)
	sh.ok(`fairfeed subscription create eu-all --table 'shop.*'` + as + `admin.token`)
	sh.prints(call("GetLayout", `{"name": "eu-all"}`), "version")
	sh.fails(call("GetLayout", `{"name": "lake"}`), "does not cover")
	for _, command := range []string{call("GetLayout", `{}`), call("GetLayout", `{"name": "orders"}`), call("GetLayout", `{"name": "eu-some"}`), call("Open", `{"name": "eu-some", "peek": true}`)} {
		if answer := sh.ok(command); strings.Contains(answer, "version") || !strings.Contains(answer, puller) {
			t.Errorf("%s answers %s", command, answer)
		}
	}
}
