// Package vet asks a server who it is before anything else is said to it.
//
// An address proves nothing, since a member of another cluster may have taken it over. This is for
// protocols whose requests cannot name the cluster that they are meant for, such as etcd's.
package vet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// findTimeout is how long Find waits for a server that neither answers nor refuses.
const findTimeout = 2 * time.Second

// ErrStranger means that a server has answered for another cluster.
var ErrStranger = errors.New("belongs to another cluster")

// Servers is the members of one cluster, which name it with an ID.
type Servers[ID any] struct {
	Credentials credentials.TransportCredentials
	// Ask returns the cluster of the server on conn.
	Ask  func(ctx context.Context, conn *grpc.ClientConn) (ID, error)
	Same func(a, b ID) bool
}

// Dial connects to address, if its server is of the cluster own.
//
// It asks on a second connection, made after the first. So the first is to the same server, or to one that has gone.
func (s Servers[ID]) Dial(ctx context.Context, address string, own ID) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	id, err := s.ask(ctx, conn.RemoteAddr().String(), address)
	if err == nil && !s.Same(id, own) {
		err = fmt.Errorf("the server at %s %w", address, ErrStranger)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func (s Servers[ID]) ask(ctx context.Context, address, name string) (id ID, _ error) {
	conn, err := grpc.NewClient("passthrough:///"+name, grpc.WithTransportCredentials(s.Credentials),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}))
	if err != nil {
		return id, err
	}
	defer conn.Close()
	return s.Ask(ctx, conn)
}

// Known is a cluster and where its members are.
type Known[ID any] struct {
	ID      ID       `json:"id"`
	Members []string `json:"members"`
}

type answer[ID any] struct {
	endpoint string
	id       ID
	err      error
}

// Find returns the cluster that the given endpoints stand for, and some members of it that answer.
//
// last is where the same endpoints led before, or has no members. That cluster is chosen if any of it answers, even if all
// the given members have been replaced. Another is taken for its replacement only if it answers at most of the given endpoints.
func (s Servers[ID]) Find(ctx context.Context, given []string, last Known[ID]) (found Known[ID], _ error) {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	endpoints := Union(given, last.Members)
	answers := make(chan answer[ID], len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			id, err := s.ask(ctx, AddressOf(endpoint), AddressOf(endpoint))
			answers <- answer[ID]{endpoint, id, err}
		}()
	}
	var silence, disagreement error
	for range endpoints {
		switch a := <-answers; {
		case a.err == nil && len(last.Members) > 0 && s.Same(a.id, last.ID):
			return Known[ID]{a.id, []string{a.endpoint}}, nil
		case !slices.Contains(given, a.endpoint):
		case a.err != nil:
			silence = a.err
		case len(found.Members) > 0 && !s.Same(a.id, found.ID):
			disagreement = fmt.Errorf("%s and %s belong to different clusters", found.Members[0], a.endpoint)
		default:
			found = Known[ID]{a.id, append(found.Members, a.endpoint)}
		}
	}
	switch {
	case len(found.Members) == 0:
		return found, fmt.Errorf("no member answers: %w", silence)
	case len(last.Members) > 0 && 2*len(found.Members) <= len(Union(given)):
		return found, fmt.Errorf("the server at %s %w than before, and the others do not answer for that one", found.Members[0], ErrStranger)
	}
	return found, disagreement
}

// Union returns the first endpoint for each address.
func Union(lists ...[]string) (all []string) {
	for _, endpoint := range slices.Concat(lists...) {
		if !slices.ContainsFunc(all, func(other string) bool { return AddressOf(other) == AddressOf(endpoint) }) {
			all = append(all, endpoint)
		}
	}
	return all
}

// AddressOf returns the HOST:PORT of an endpoint, which may be a URL.
func AddressOf(endpoint string) string {
	if _, rest, isURL := strings.Cut(endpoint, "://"); isURL {
		endpoint, _, _ = strings.Cut(rest, "/")
	}
	return endpoint
}
