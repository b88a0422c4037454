package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
)

// ServerTLS returns a configuration that always presents the certificate in force. It needs Encrypts.
func (g *Guard) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return g.presented.Load(), nil },
	}
}

// CheckCertificate refuses to start at an address at which the other pullers would refuse the certificate.
func (g *Guard) CheckCertificate(address string) error {
	if !g.Encrypts() || g.noPeers {
		return nil
	}
	if err := g.verifyAsPeer(g.presented.Load(), address); err != nil {
		return fmt.Errorf("pullers would refuse --tls-cert at %s: %w; it must name the host of --advertise-addr, and --tls-ca must have its authority", address, err)
	}
	return nil
}

// reviewCertificate puts the files' certificate in force, unless the other pullers would refuse it and
// accept the present one. It is called again and again, since the answer changes with the time and with --tls-ca.
func (g *Guard) reviewCertificate(address string, logger *slog.Logger) {
	newest := g.certificate.get()
	if g.noPeers {
		g.presented.Store(newest) // A gateway knows neither its callers' authorities nor the name that they call it by.
		return
	}
	err := g.verifyAsPeer(newest, address)
	keep := err != nil && g.verifyAsPeer(g.presented.Load(), address) == nil
	if !keep {
		g.presented.Store(newest)
	}
	if wasRefused := g.certificateRefused.Swap(err != nil); err != nil && !wasRefused {
		logger.Error("other pullers would refuse this certificate", "files", g.certificate.String(), "error", err, "keeping_the_previous", keep)
	}
}

// verifyAsPeer judges a certificate as a puller does that has the same authorities, and connects to address.
func (g *Guard) verifyAsPeer(certificate *tls.Certificate, address string) error {
	options := x509.VerifyOptions{DNSName: (&url.URL{Host: address}).Hostname(), Roots: g.authorities(), Intermediates: x509.NewCertPool()}
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return err
		}
		options.Intermediates.AddCert(intermediate)
	}
	_, err := certificate.Leaf.Verify(options)
	return err
}

// authorities returns those that verify pullers. Nil stands for the system's.
func (g *Guard) authorities() *x509.CertPool {
	if g.roots == nil {
		return nil
	}
	return g.roots.get()
}

func parseCertificate(contents [][]byte) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(contents[0], contents[1])
	return &certificate, err
}

func parseRoots(contents [][]byte) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(contents[0]) {
		return nil, errors.New("no PEM certificate found")
	}
	return roots, nil
}
