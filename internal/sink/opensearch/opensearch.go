// Package opensearch keeps tables' rows as documents in OpenSearch.
//
// The server has no transactions, so three things stand in for them:
//
//   - The driver's state is one document, which is compared and swapped.
//   - Each document has an external version, so that the server drops a write that is late or repeated. See fence.go.
//   - An owner writes through an alias of its own, which the next one takes away. So a late write cannot bring back a row whose
//     delete the server has forgotten. Nor can the owner's own writes, since the driver holds each delete until they are past.
package opensearch

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

// server is a keyed.Server.
type server struct {
	url string
	// pattern names each table's index.
	pattern       string
	maxValueBytes int

	user     string
	password destination.Secret
	tls      destination.TLS
}

// Parse reads opensearch://HOST:PORT/PATTERN.
func Parse(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	s := &server{
		pattern: strings.TrimPrefix(uri.Path, "/"), maxValueBytes: params.Size("max-value-bytes", 64<<20, 1<<30),
		user: uri.User.Username(), password: params.Secret("password"), tls: params.TLS(),
	}
	if uri.Hostname() == "" || s.pattern == "" {
		return nil, errors.New("it needs a host and an index; write opensearch://HOST:PORT/{table}")
	}
	if _, err := s.index("schema", "table"); err != nil {
		return nil, err
	}
	scheme := "http://"
	switch {
	case params.Bool("enable-tls", s.tls != destination.TLS{}):
		scheme = "https://"
	case s.tls != destination.TLS{}:
		params.Failf("ca, cert and key need TLS")
	}
	if (s.user == "") != (s.password == "") {
		params.Failf("a user and password=secret:NAME go together")
	}
	s.url = scheme + net.JoinHostPort(uri.Hostname(), cmp.Or(uri.Port(), "9200")) + "/"
	return keyed.New(s, params, time.Second), nil // Each flush brings a refresh, and the server's own are as frequent.
}

func (*server) IsCache() bool { return false }

func (s *server) Connect(_ context.Context, env destination.Environment, source destination.Source, callers int, timeout time.Duration) (keyed.Store, error) {
	password, err := env.Read(s.password)
	if err != nil {
		return nil, err
	}
	client, err := env.NewJSONClient(s.url, s.tls, callers+1, timeout)
	if err != nil {
		return nil, err
	}
	if s.user != "" {
		client.Header.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(s.user+":"+password)))
	}
	return &store{server: s, JSONClient: client, subscription: source.Name, opened: map[string]index{}}, nil
}
