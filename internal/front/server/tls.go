package server

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
)

const plainHTTPAnswer = "HTTP/1.0 400 Bad Request\r\n\r\nThis puller uses TLS: try https://\n"

// tlsListener ends TLS before the port is split by protocol. Behind the split
// nobody sees a failed handshake, so its connections report their own.
type tlsListener struct {
	net.Listener
	config *tls.Config
	logger *slog.Logger
}

func newTLSListener(plain net.Listener, config *tls.Config, logger *slog.Logger) net.Listener {
	// Browsers and curl offer both and get the first; gRPC clients offer only the second.
	config.NextProtos = []string{"http/1.1", "h2"}
	return tlsListener{plain, config, logger}
}

func (l tlsListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &tlsConn{Conn: tls.Server(conn, l.config), logger: l.logger}, nil
}

type tlsConn struct {
	*tls.Conn
	logger *slog.Logger
	first  sync.Once
}

func (c *tlsConn) Read(p []byte) (int, error) {
	c.first.Do(c.handshake)
	return c.Conn.Read(p)
}

func (c *tlsConn) handshake() {
	err := c.Handshake()
	if err == nil || errors.Is(err, io.EOF) { // A port check says nothing at all.
		return
	}
	c.logger.Warn("TLS handshake failed", "client", c.RemoteAddr().String(), "error", err)
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(notTLS.Conn, plainHTTPAnswer) // The connection is closed next, whatever happens.
	}
}
