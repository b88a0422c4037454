package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// startServer runs a command that serves, and returns its address.
func startServer(sh shell, command string) (*job, string) {
	server := sh.start("exec " + command)
	server.await("msg=serving")
	return server, servingLine.FindStringSubmatch(server.stderr.String())[1]
}

func startGateway(sh shell, pullers, flags string) (*job, string) {
	return startServer(sh, fmt.Sprintf("fairfeed gateway --server %s --listen 127.0.0.1:0 %s", pullers, flags))
}

func TestGatewayServesTheWholeAPI(t *testing.T) {
	sh := newShell(t)
	testtool.Find(t, "curl")
	testtool.Find(t, "jq")
	testtool.Find(t, "grpcurl")
	_, gateway := startGateway(sh, demo.server, "")
	sh.env = append(sh.env, "FAIRFEED_SERVER="+gateway, "api=http://"+gateway+"/v1/subscriptions")
	sh.equals(`curl -sSf http://$FAIRFEED_SERVER/readyz`, "ok")

	sh.ok(`put beside/1 one; fairfeed subscription create beside --prefix beside/`)
	const keys = ` | jq --unbuffered -r '.result.changes.changes[]? | "\(.op) \(.key | @base64d)"'`
	first := sh.start(`curl -sSN -X POST $api/beside/events | tee events` + keys)
	first.await("SNAPSHOT beside/1")
	sh.ok(`fairfeed subscription change beside --add-prefix nearby/; put nearby/2 two`)
	first.await("nearby/2")
	sh.start(`until grep -m1 '"watermark": *"[1-9]' events > checkpoint; do sleep 0.1; done`).succeeds()
	sh.ok(`curl -sSf $api/beside/ack -d "$(jq -c '.result.checkpoint | {position}' checkpoint)"`)
	sh.equals(`curl -sSf $api/beside | jq -r .checkpoint_ts`, strings.TrimSpace(sh.ok(`jq -r .result.checkpoint.resume_ts checkpoint`)))
	sh.prints(`curl -sSf http://$FAIRFEED_SERVER/metrics`, "fairfeed_gateway_streams 1")
	checkMetricsAreDocumented(t, sh.ok(`curl -sSf http://$FAIRFEED_SERVER/metrics`))

	const subscribe = `exec grpcurl -plaintext -d '%s' $FAIRFEED_SERVER fairfeed.v1.Fairfeed/Subscribe`
	sh.fails(fmt.Sprintf(subscribe, `{"name": "beside", "unless_connected": true}`), "AlreadyExists")
	sh.fails(fmt.Sprintf(subscribe, `{"name": "beside", "replaces_session": 0}`), "the current session is")
	sh.fails(fmt.Sprintf(subscribe, `{"name": "nowhere"}`), "NotFound")
	second := sh.start(fmt.Sprintf(subscribe, `{"name": "beside"}`))
	first.succeeds()
	sh.equals(`tail -n 1 events | jq .error.code`, "10")
	sh.ok(`put beside/3 three`)
	second.await(`"value": "dGhyZWU="`)
	if !strings.Contains(second.stdout.String(), "waitingFor") {
		t.Errorf("the successor did not wait for the rows that the first consumer may have had in hand: %s", second)
	}

	sh.fails(`fairfeed consume beside`, "is a fairfeed gateway")
	sh.ok(`fairfeed subscription delete beside --force`)
	second.fails("NotFound")
}

// The consumer knows only the gateway, and the gateway was told only of the puller that is killed.
func TestPythonConsumerOfAGatewayOutlivesAPullerAndTheGateway(t *testing.T) {
	python, tail := newPythonShell(t)
	testtool.Find(t, "jq")
	store, err := startLab(demo.bin, writeSmallStore(t))
	check(t, err)
	t.Cleanup(store.stop)
	sh := store.shell(t)
	sh.env = append(sh.env, "PYTHONPATH="+python.dir, "PYTHONUNBUFFERED=1")
	doomed, address := startServer(sh, fmt.Sprintf(`fairfeed serve --pd %s --listen 127.0.0.1:0 --data-dir data`, store.pd))
	sh.start(`until fairfeed cluster status --json --server ` + address + ` | jq -e '[.slices[].pullers[0]] | unique | length == 2'; do sleep 0.1; done`).succeeds()
	listen := proc.NewAddress()
	gateway, _ := startServer(sh, fmt.Sprintf("fairfeed gateway --server %s --listen %s", address, listen))

	sh.ok(`fairfeed subscription create all --range .. --start now`)
	consumer := sh.start(tail + "all " + listen)
	write := func(key string) {
		sh.ok("put a/" + key + " v; put z/" + key + " v")
		consumer.await("b'a/" + key + "'")
		consumer.await("b'z/" + key + "'")
	}
	write("before")
	doomed.Kill()
	write("without-a-puller")
	if said := consumer.stderr.String(); said != "" {
		t.Errorf("the consumer noticed the puller's death: %s", said)
	}
	gateway.Kill()
	sh.ok(`put a/meanwhile v`)
	startServer(sh, fmt.Sprintf("fairfeed gateway --server %s --listen %s", store.server, listen))
	write("after")
	consumer.await("b'a/meanwhile'")
}

func TestGatewayGrantsOnlyWhatItsCallersTokenDoes(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"openssl", "curl", "grpcurl"} {
		testtool.Find(t, tool)
	}
	sh := (&lab{bin: demo.bin}).shell(t)
	sh.ok(firstBlock(t, "docs/security.md"))
	plainPD, securePD := startStoreBehindTLS(t, sh.dir)
	const certificate = ` --tls-cert feed1.pem --tls-key feed1.key `
	_, puller := startServer(sh, `fairfeed serve --pd https://`+securePD+` --listen 127.0.0.1:0 --data-dir data`+certificate+
		`--tls-ca ca.pem --access-file access.txt --store-ca ca.pem --store-cert feed1.pem --store-key feed1.key`)
	sh.ok(`command fairfeed-lab put --pd ` + plainPD + ` secret value`)
	sh.ok(`for name in orders payroll; do fairfeed subscription create $name --prefix secret -s ` + puller + ` --ca ca.pem --token-file admin.token; done`)
	const secret = "c2VjcmV0"

	_, local := startGateway(sh, puller, "--ca ca.pem")
	sh.equals(`curl -sSf http://`+local+`/readyz`, "ok")
	peek := func(token, name string) string {
		return fmt.Sprintf(`exec curl -sN -H "Authorization: Bearer %s" http://%s/v1/subscriptions/%s/events`, token, local, name)
	}
	reading := sh.start(peek("$(cat consumer.token)", "orders"))
	reading.await(secret)
	// The stream that is open lends its token to nobody.
	sh.prints(`curl -s http://`+local+`/v1/subscriptions/orders/events`, "needs a token")
	sh.prints(peek("0123456789abcdef", "orders"), "unknown or revoked")
	sh.prints(peek("$(cat monitor.token)", "orders"), "may not use")
	sh.prints(peek("$(cat consumer.token)", "payroll"), "does not cover")
	sh.fails(`fairfeed subscription delete orders --force --token-file consumer.token -s `+local, "may not use")
	sh.prints(`curl -sSf -u :$(cat monitor.token) http://`+local+`/v1/subscriptions`, "payroll")

	_, distrustful := startGateway(sh, puller, "--tls")
	sh.prints(`curl -s http://`+distrustful+`/readyz`, "no puller answers", "certificate")

	sh.ok(`grep ^consumer access.txt > consumers.txt`)
	_, shared := startGateway(sh, puller, "--ca ca.pem --access-file consumers.txt"+certificate)
	sh.fails(`fairfeed subscription list --ca ca.pem --token-file admin.token -s `+shared, "unknown or revoked")
	sh.prints(`curl -s --cacert ca.pem https://`+shared+`/metrics`, "needs a token")
	consuming := sh.start(`exec grpcurl -cacert ca.pem -H "authorization: Bearer $(cat consumer.token)" -d '{"name": "orders"}' ` + shared + ` fairfeed.v1.Fairfeed/Subscribe`)
	consuming.await(secret)

	// Revoking at the pullers is enough.
	sh.ok(`grep -v ^consumer access.txt > next; mv next access.txt`)
	reading.await("revoked")
	consuming.fails("revoked")
}

func TestGatewayRefusesBadSettings(t *testing.T) {
	sh := newShell(t)
	testtool.Find(t, "curl")
	sh.fails(`FAIRFEED_SERVER= fairfeed gateway --listen 127.0.0.1:0`, "missing --server")
	sh.fails(`fairfeed gateway --listen 127.0.0.1:0 --server feed1`, "not HOST:PORT")
	sh.fails(`fairfeed gateway --listen 127.0.0.1:0 --memory-limit 512`, "at least 128 MiB")
	sh.fails(`fairfeed gateway --listen :0`, "needs TLS (--tls-cert, --tls-key) and tokens (--access-file)")

	own := proc.NewAddress()
	startServer(sh, fmt.Sprintf("fairfeed gateway --server %s --listen %s", own, own))
	sh.fails(`fairfeed subscription list --server `+own, "is a fairfeed gateway")
	sh.prints(`curl -s http://`+own+`/v1/subscriptions/any/events`, "is a fairfeed gateway")

	_, orphan := startGateway(sh, unansweredAddress(t), "")
	sh.prints(`curl -s http://`+orphan+`/readyz`, "no puller answers")
	sh.equals(`curl -s -o /dev/null -w '%{http_code}' http://`+orphan+`/v1/subscriptions/any/events`, "503")
}
