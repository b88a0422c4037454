package security

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Admit checks that an HTTP request's token has one of the roles. Like the
// other checks, it fails with a gRPC status.
func (g *Guard) Admit(r *http.Request, roles Role) error {
	if !g.Authenticates() {
		return nil
	}
	_, err := g.access.get().admit(r.Header.Get("Authorization"), roles, r.URL.Path)
	return err
}

// CheckHost stops DNS rebinding, where another site points its own name at this
// puller. Tokens stop it by themselves: a browser keeps a password per name.
func (g *Guard) CheckHost(r *http.Request, ownNames []string) error {
	host := strings.TrimSuffix((&url.URL{Host: r.Host}).Hostname(), ".")
	isHost := func(name string) bool { return strings.EqualFold(name, host) }
	if _, err := netip.ParseAddr(host); err == nil || g.Authenticates() || isHost("localhost") || slices.ContainsFunc(ownNames, isHost) {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "this puller is not known as %.200q: use its IP address, or start it with --allow-host", host)
}

// CheckOrigin refuses what a browser sends on behalf of another site. Unlike
// http.CrossOriginProtection it covers GET, since streams and profiles are costly.
func CheckOrigin(r *http.Request) error {
	switch r.Header.Get("Sec-Fetch-Site") {
	case "same-origin", "none":
		return nil
	case "":
		// Not a browser, or one that is on plain HTTP and sends only Origin.
		origin := r.Header.Get("Origin")
		if u, err := url.Parse(origin); origin == "" || err == nil && u.Host == r.Host {
			return nil
		}
	}
	return status.Error(codes.PermissionDenied, "requests from another web site are refused")
}
