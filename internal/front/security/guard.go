// Package security decides who may call a puller: TLS, bearer tokens with
// roles, and the checks that keep other web sites out. Certificates and tokens
// are read again while the puller runs.
package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const reloadInterval = time.Second

// Files names a puller's credentials. Each is optional.
type Files struct {
	// Cert and Key turn on TLS, for callers and between pullers.
	Cert, Key string
	// CA verifies other pullers. By default, the system's roots do.
	CA string
	// Access lists the tokens. Without it, every caller may do everything.
	Access string
	// NoPeers is for a gateway, which calls the pullers with its callers' tokens. Its access file needs no peer line.
	NoPeers bool
}

// Guard enforces what the files currently say.
type Guard struct {
	// Each is nil if its files are not named.
	certificate *watched[*tls.Certificate]
	roots       *watched[*x509.CertPool]
	access      *watched[*accessList]

	reloaders []reloader
	noPeers   bool

	// presented is the certificate in force. It is older than the files' while that one is refused.
	presented          atomic.Pointer[tls.Certificate]
	certificateRefused atomic.Bool
}

// Load reads the files. Call Run to follow their changes.
func Load(files Files) (*Guard, error) {
	if (files.Cert == "") != (files.Key == "") {
		return nil, errors.New("--tls-cert and --tls-key go together")
	}
	if files.CA != "" && files.Cert == "" {
		return nil, errors.New("--tls-ca needs --tls-cert and --tls-key")
	}
	g := &Guard{noPeers: files.NoPeers}
	if files.Cert != "" {
		g.certificate = watch(g, parseCertificate, files.Cert, files.Key)
	}
	if files.CA != "" {
		g.roots = watch(g, parseRoots, files.CA)
	}
	if files.Access != "" {
		parse := parseAccessList
		if files.NoPeers {
			parse = parseGrants
		}
		g.access = watch(g, parse, files.Access)
		g.access.salvage = salvageGrants
	}
	for _, r := range g.reloaders {
		if _, err := r.reload(); err != nil {
			return nil, err
		}
	}
	if g.Encrypts() {
		g.presented.Store(g.certificate.get())
	}
	return g, nil
}

// Encrypts reports whether TLS is on.
func (g *Guard) Encrypts() bool { return g.certificate != nil }

// Authenticates reports whether callers need a token.
func (g *Guard) Authenticates() bool { return g.access != nil }

// Run applies changes to the files until ctx ends. A file that turns bad leaves its last good contents in force, but see salvageGrants.
// The address is the one that other pullers connect to, which the certificate must name.
func (g *Guard) Run(ctx context.Context, address string, logger *slog.Logger) {
	for wait.Sleep(ctx, reloadInterval) {
		for _, r := range g.reloaders {
			wasStale := r.stale()
			switch changed, err := r.reload(); {
			case err != nil && (changed || !wasStale):
				logger.Error("cannot use credentials; an access file grants only what it still says, and a certificate stays as it was", "error", err)
			case err == nil && changed:
				logger.Info("reloaded credentials", "files", r.String())
			}
		}
		if g.Encrypts() {
			g.reviewCertificate(address, logger)
		}
	}
}
