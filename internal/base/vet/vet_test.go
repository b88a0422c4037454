package vet

import (
	"context"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// Each server's cluster is the first letter of its address, and those that begin with x are down. Nothing is dialed.
func TestFind(t *testing.T) {
	servers := Servers[string]{
		Credentials: insecure.NewCredentials(), Same: func(a, b string) bool { return a == b },
		Ask: func(_ context.Context, conn *grpc.ClientConn) (string, error) {
			if id := strings.TrimPrefix(conn.Target(), "passthrough:///")[:1]; id != "x" {
				return id, nil
			}
			return "", errors.New("down")
		},
	}
	for name, c := range map[string]struct{ given, membersOfA, want string }{
		"first start":                          {"x1 b1", "", "b"},
		"first start between two clusters":     {"a1 b1", "", "different clusters"},
		"nobody answers":                       {"x1", "x2", "no member answers"},
		"every given member was replaced":      {"x1 b1 b2", "a1", "a"},
		"a stranger at a remembered address":   {"x1", "b1", "no member answers"},
		"a stranger while the cluster is down": {"x1 x2 b1", "x1", "another cluster"},
		"the cluster was built again":          {"x1 b1 b2", "x1 b1 b2", "b"},
	} {
		found, err := servers.Find(t.Context(), strings.Fields(c.given), Known[string]{"a", strings.Fields(c.membersOfA)})
		if fails := len(c.want) > 1; fails != (err != nil) || fails && !strings.Contains(err.Error(), c.want) || !fails && found.ID != c.want {
			t.Errorf("%s: found %v, with error %v; want %s", name, found, err, c.want)
		}
	}
}
