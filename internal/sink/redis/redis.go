// Package redis keeps tables' rows in Redis, or deletes the entries that a cache has of them.
package redis

import (
	"cmp"
	"errors"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

const defaultPort = "6379"

// server is a keyed.Server.
type server struct {
	address  string
	database int
	pattern
	maxValueBytes int

	user      string
	password  destination.Secret
	enableTLS bool
	tls       destination.TLS
}

// Parse reads redis://HOST:PORT/DATABASE, or rediss:// for TLS.
func Parse(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	if uri.Hostname() == "" {
		return nil, errors.New("it has no host; write redis://HOST:PORT?del={table}:{key}")
	}
	s := &server{
		address:       net.JoinHostPort(uri.Hostname(), cmp.Or(uri.Port(), defaultPort)),
		maxValueBytes: params.Size("max-value-bytes", 64<<20, 512<<20),
		user:          uri.User.Username(),
		password:      params.Secret("password"),
		enableTLS:     uri.Scheme == "rediss",
		tls:           params.TLS(),
	}
	var err error
	if s.database, err = strconv.Atoi(cmp.Or(strings.TrimPrefix(uri.Path, "/"), "0")); err != nil || s.database < 0 {
		return nil, errors.New("its path must be the number of a database")
	}
	del, set := params.Text("del"), params.Text("set")
	switch {
	case (del == "") == (set == ""):
		return nil, errors.New("it needs either del=PATTERN, to invalidate a cache, or set=PATTERN, to keep the rows; a pattern is like {table}:{key}")
	case !s.enableTLS && s.tls != destination.TLS{}:
		params.Failf("ca, cert and key need rediss://")
	case s.user != "" && s.password == "":
		params.Failf("a user needs password=secret:NAME")
	}
	if s.pattern, err = parsePattern(del+set, del != ""); err != nil {
		return nil, err
	}
	return keyed.New(s, params, 200*time.Millisecond), nil
}
