package destination

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	idleTimeout = time.Minute
)

// awsMetadata is not link-local, but serves what the link-local address does.
var awsMetadata = netip.MustParseAddr("fd00:ec2::254")

// Dialer returns one that refuses link-local addresses, where clouds hand out the machine's credentials.
// It looks at each address just before connecting, so no host name can lead there either.
func Dialer() *net.Dialer { return &net.Dialer{Timeout: dialTimeout, Control: refuseLinkLocal} }

func refuseLinkLocal(_, address string, _ syscall.RawConn) error {
	endpoint, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	if ip := endpoint.Addr().Unmap().WithZone(""); ip.IsLinkLocalUnicast() || ip.IsLinkLocalMulticast() || ip == awsMetadata {
		return fmt.Errorf("%s is a link-local or cloud metadata address, which no sink may use", ip)
	}
	return nil
}

// Transport returns one that keeps up to conns connections. It uses no proxy, which would hide addresses from Dialer.
func (e Environment) Transport(files TLS, conns int) (*http.Transport, error) {
	config, err := e.LoadTLS(files)
	if err != nil {
		return nil, err
	}
	return &http.Transport{
		DialContext: Dialer().DialContext, TLSClientConfig: config, TLSHandshakeTimeout: dialTimeout,
		MaxIdleConnsPerHost: conns, IdleConnTimeout: idleTimeout, DisableCompression: true,
	}, nil
}

// DialFunc opens a connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dial returns Dialer's function, within TLS if that is asked for.
func (e Environment) Dial(withTLS bool, files TLS) (DialFunc, error) {
	if !withTLS {
		return Dialer().DialContext, nil
	}
	config, err := e.LoadTLS(files)
	return (&tls.Dialer{NetDialer: Dialer(), Config: config}).DialContext, err
}
