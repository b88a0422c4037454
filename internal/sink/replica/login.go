package replica

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// ConnectTimeout covers the handshake and the login, which take the same time whatever the backlog.
const ConnectTimeout = 10 * time.Second

// The values of sslmode have the meanings that they have in PostgreSQL's own clients.
const (
	sslDisable    = "disable"
	sslPrefer     = "prefer"
	sslRequire    = "require"
	sslVerifyFull = "verify-full"
)

// Login is the way into a database's server.
type Login struct {
	Host, User string
	Port       uint16
	password   destination.Secret
	tls        destination.TLS
	SSLMode    string
}

// ParseLogin reports false unless the URI names one host. It lets nothing leave the machine for a server that is not verified, unless the URI says so.
func ParseLogin(uri *url.URL, params *destination.Params, defaultPort string) (Login, bool) {
	port, err := strconv.ParseUint(cmp.Or(uri.Port(), defaultPort), 10, 16)
	l := Login{
		Host: uri.Hostname(), Port: uint16(port), User: cmp.Or(uri.User.Username(), "fairfeed"),
		password: params.Secret("password"), tls: params.TLS(), SSLMode: sslVerifyFull,
	}
	if l.tls == (destination.TLS{}) && (strings.EqualFold(l.Host, "localhost") || net.ParseIP(l.Host).IsLoopback()) {
		l.SSLMode = sslPrefer
	}
	switch l.SSLMode = params.Choice("sslmode", l.SSLMode, sslDisable, sslPrefer, sslRequire, sslVerifyFull); {
	case l.tls.CA != "" && l.SSLMode != sslVerifyFull:
		params.Failf("ca goes only with sslmode=verify-full")
	case l.tls.Cert != "" && l.SSLMode == sslDisable:
		params.Failf("cert and key cannot go with sslmode=disable")
	case strings.ContainsRune(l.User+uri.Path, 0):
		params.Failf("its user or database holds a NUL")
	}
	return l, err == nil && l.Host != "" && !strings.ContainsAny(l.Host, ",/")
}

// Address returns HOST:PORT.
func (l Login) Address() string { return net.JoinHostPort(l.Host, strconv.Itoa(int(l.Port))) }

// MayGoPlain reports whether a server that has no TLS will do, although Load returns a configuration.
func (l Login) MayGoPlain() bool { return l.SSLMode == sslPrefer }

// Load reads the secrets. The configuration is nil for no TLS.
func (l Login) Load(env destination.Environment) (password string, _ *tls.Config, _ error) {
	password, err := env.Read(l.password)
	if err != nil || l.SSLMode == sslDisable {
		return password, nil, err
	}
	config, err := env.LoadTLS(l.tls)
	if err != nil {
		return "", nil, err
	}
	config.ServerName, config.InsecureSkipVerify = l.Host, l.SSLMode != sslVerifyFull
	return password, config, nil
}

// ExplainTLS adds the remedy to a failure to connect, if the server was not trusted or had no TLS.
func ExplainTLS(err error, hadNone bool) error {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || hadNone {
		return fmt.Errorf("%w; in the URI, ca=secret:NAME names the server's authority, sslmode=require does without the check, and sslmode=disable without TLS", err)
	}
	return err
}
