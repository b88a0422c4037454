package security

import (
	"fmt"
	"testing"
)

func TestAWrongLineGrantsNothingThatItWasTakingAway(t *testing.T) {
	for _, c := range []struct{ before, after, want string }{
		{"admin %s", "consumer %s orders, refunds", "nothing"},
		{"admin %s", "admin %s orders", "nothing"},
		{"admin %s", "moniter %s", "nothing"},
		{"admin %s", "// admin %s", "nothing"},
		{"admin %s", "admin %s\nconsumer %[1]s orders", "nothing"},
		{"admin %s", "admin %s\nadmin %[1]s", "admin []"},
		{"admin %s", `admin "%s"`, "admin []"},
		{"peer %s", "monitor %s,", "nothing"},
		{"peer %s", "monitor %s", "monitor []"},
		{"consumer %s orders salaries", "consumer %s orders, refunds", "consumer [orders]"},
		{"consumer %s orders", "consumer %s", "consumer []"},
		{"consumer %s eu-*", "consumer %s eu-* !eu-secret", "consumer []"},
	} {
		// A gateway's file needs no other line.
		for _, others := range []string{"", "\npeer other" + secret} {
			previous, err := parseGrants([][]byte{fmt.Appendf(nil, c.before+others, secret)})
			if err != nil {
				t.Fatal(err)
			}
			got := "nothing"
			if grant, err := salvageGrants([][]byte{fmt.Appendf(nil, c.after+others, secret)}, previous).admit("Bearer "+secret, AnyRole, "a call"); err == nil {
				got = fmt.Sprint(grant.roleName, " ", grant.patterns)
			}
			if got != c.want {
				t.Errorf("from %q to %q: the token has %s, want %s", c.before, c.after+others, got, c.want)
			}
		}
	}
}
