package test

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// The store writes all the while, and in the end accepts only the new certificate.
func TestCertificatesAreRenewedUnderLoad(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "openssl")
	sh := (&lab{bin: demo.bin}).shell(t)
	sh.ok(firstBlock(t, "docs/security.md"))
	var revoked atomic.Bool
	var connections sync.Map
	config := mutualTLS(t, sh.dir)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		connections.Store(hello.Conn, true)
		return config, nil
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if revoked.Load() && state.PeerCertificates[0].Subject.CommonName != "renewed" {
			return errors.New("revoked")
		}
		return nil
	}
	plainPD, securePD := startStoreBehind(t, 0, func(front net.Listener, back string) { go relay(tls.NewListener(front, config), back) })
	serve := `fairfeed serve --pd https://` + securePD + ` --data-dir data --tls-cert feed1.pem --tls-key feed1.key --tls-ca ca.pem ` +
		`--access-file access.txt --store-ca ca.pem --store-cert feed1.pem --store-key feed1.key --listen `
	sh.fails(`timeout 30 `+serve+`127.0.0.3:0`, "pullers would refuse --tls-cert")
	_, puller := startServer(sh, serve+"127.0.0.1:0")
	sh.env = append(sh.env, "FAIRFEED_SERVER="+puller, "FAIRFEED_CA=ca.pem", "FAIRFEED_TOKEN_FILE=admin.token")
	sh.ok(`fairfeed subscription create orders --range ..; command fairfeed-lab put --pd ` + plainPD + ` before value`)
	consumer := sh.start(`fairfeed consume orders --ack`)
	consumer.await("put\tbefore")

	sh.ok(`openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=renewed -CA ca.pem -CAkey ca.key -keyout next.key -out next.pem \
			-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE
		mv next.key feed1.key; mv next.pem feed1.pem
		until [[ $(openssl s_client -connect ` + puller + ` </dev/null 2>&1) == *renewed* ]]; do sleep 0.2; done`)
	revoked.Store(true)
	for conn := range connections.Range {
		_ = conn.(net.Conn).Close()
	}
	sh.ok(`command fairfeed-lab put --pd ` + plainPD + ` after value`)
	consumer.await("put\tafter")
	sh.ok(`until fairfeed subscription create later --prefix after; do sleep 0.2; done`)
	sh.prints(`fairfeed consume later --until now`, "snapshot\tafter")

	t.Run("python", func(t *testing.T) {
		read := `PYTHONPATH="$REPOSITORY/python" ` + testtool.Find(t, "fairfeed-python") + ` -Bc '
import fairfeed
print(next(e for e in fairfeed.subscribe("later").events() if e.HasField("changes")))'`
		sh := sh
		sh.t = t
		sh.prints(read, `key: "after"`)
		sh.fails(`FAIRFEED_TOKEN_FILE= FAIRFEED_TOKEN=wrong `+read, "fairfeed.connection.Error")
	})
}
