package check

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/vet"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	dialTimeout = 5 * time.Second
	// A certificate that expires within renewWithin gets a warning.
	renewWithin = 30 * 24 * time.Hour
)

// connect checks TLS and the placement servers, and reports whether c.store is set.
func (c *checker) connect() bool {
	config := c.reader.StoreConfig()
	if c.Dial != nil {
		config.Dial = c.Dial
	}
	certificate, err := loadCertificate(config.TLS)
	if err != nil {
		c.say(Failed, "TLS", "Give the PEM files that TiKV's own clients use.", "%v", err)
		return false
	}
	if c.store, err = tikv.Connect(c.ctx, config); err != nil {
		c.explainNoConnection(err)
		return false
	}
	switch {
	case certificate == nil:
		c.pass("TLS", "the store takes plain text")
	case time.Until(certificate.Leaf.NotAfter) < renewWithin:
		c.say(Warned, "TLS", "Renew the file of --store-cert. Pullers read it again for each connection.",
			"the certificate is accepted, but expires on %s", certificate.Leaf.NotAfter.Format(time.DateOnly))
	default:
		c.pass("TLS", "the certificate is accepted, and lasts until %s", certificate.Leaf.NotAfter.Format(time.DateOnly))
	}
	c.checkPlacement()
	return true
}

// loadCertificate returns nil for plain text.
func loadCertificate(files tikv.TLSFiles) (*tls.Certificate, error) {
	if config, err := files.Load(); err != nil || config == nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	return &certificate, err
}

// explainNoConnection tells an address where nothing listens from a server that will not talk to us.
func (c *checker) explainNoConnection(err error) {
	_, refusals := c.dialEach(c.Store.PD, func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	switch {
	case status.Code(err) == codes.FailedPrecondition:
		c.say(Failed, "PD", "Install release "+tikv.AdvisedRelease+" or later.", "%s", status.Convert(err).Message())
	case len(refusals) == len(c.Store.PD):
		c.say(Failed, "PD", "Give --pd the address of PD's client port, usually 2379, and let this machine reach it.",
			"no connection can be made: %s", listed(refusals))
	case c.Store.StoreTLS.CA == "":
		c.say(Failed, "TLS", "If the store uses TLS, give --store-ca, --store-cert and --store-key. "+
			"If not, give --pd the client ports of one cluster's PD, and let this machine reach the addresses that PD advertises.",
			"a server listens, but does not answer as PD in plain text: %v", err)
	default:
		c.say(Failed, "TLS", "Give the files that TiKV's own clients use, and a host name that is in PD's certificate. "+
			"If the store has no TLS, leave out --store-ca, --store-cert and --store-key.",
			"a server listens, but does not answer as PD over TLS: %v", err)
	}
}

// dialEach returns how many of the endpoints can be reached, and the errors of the others.
func (c *checker) dialEach(endpoints []string, dial func(context.Context, string) (net.Conn, error)) (reached int, failures []string) {
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	failures = make([]string, len(endpoints))
	var dials sync.WaitGroup
	for i, endpoint := range endpoints {
		dials.Go(func() {
			if conn, err := dial(ctx, vet.AddressOf(endpoint)); err != nil {
				failures[i] = err.Error()
			} else {
				_ = conn.Close()
			}
		})
	}
	dials.Wait()
	failures = slices.DeleteFunc(failures, func(failure string) bool { return failure == "" })
	return len(endpoints) - len(failures), failures
}

func (c *checker) checkPlacement() {
	ctx, cancel := c.briefly()
	defer cancel()
	members := c.store.PlacementMembers()
	reached, failures := c.dialEach(members, c.store.DialPlacement)
	shards, err := c.store.Count(ctx, keys.Everything)
	switch {
	case err != nil:
		c.say(Failed, "PD", "Let this machine reach PD's HTTP API, which is on the same port as its gRPC.", "%v", err)
	case len(failures) > 0:
		c.say(Warned, "PD", "Let this machine reach every member, or pullers stop when one of the others leads.",
			"only %d of %d members answer: %s", reached, len(members), listed(failures))
	default:
		c.pass("PD", "reached %s; the store has %s", counted(reached, "member"), counted(shards, "shard"))
	}
}

// checkReleases returns the storage nodes, and whether all of them may be followed.
func (c *checker) checkReleases() (_ []tikv.Node, fit bool) {
	ctx, cancel := c.briefly()
	defer cancel()
	nodes, nodesErr := c.store.Nodes(ctx)
	placement, err := c.store.PlacementReleases(ctx)
	if err = errors.Join(nodesErr, err); err != nil {
		c.say(Failed, "versions", findLeader, "%v", err)
		return nil, false
	}
	if len(nodes) == 0 {
		c.say(Failed, "versions", "Start TiKV.", "PD lists no storage node")
		return nil, false
	}
	var releases []string
	for _, node := range nodes {
		releases = append(releases, node.Release)
	}
	versions := fmt.Sprintf("TiKV %s, PD %s", distinct(releases), distinct(placement))
	upgrade := "Install TiKV " + tikv.AdvisedRelease + " or later."
	switch refusal, refused := errors.AsType[*tikv.ReleaseError](c.store.CheckReleases(nodes...)); {
	case refused:
		c.say(Failed, "versions", refusal.Remedy(), "%s: %s", versions, refusal.Problem())
		return nodes, false
	case slices.ContainsFunc(nodes, tikv.Node.CanCrash):
		c.say(Warned, "versions", upgrade, "%s: followed only because of --allow-tikv-release", versions)
	case slices.ContainsFunc(nodes, tikv.Node.HasCostlyCatchUps):
		c.say(Warned, "versions", upgrade, "%s: a catch-up beside a large insert costs this TiKV much CPU", versions)
	default:
		c.pass("versions", "%s", versions)
	}
	return nodes, true
}

func distinct(releases []string) string {
	if len(releases) == 0 {
		return "of an unknown release"
	}
	return english.WordSeries(slices.Compact(slices.Sorted(slices.Values(releases))), "and")
}

func counted[N int | uint64](count N, noun string) string {
	return english.Plural(int(count), noun, "")
}
