package destination

import (
	"reflect"
	"testing"
)

// The rule is called by itself, so nothing is dialled.
func TestLinkLocalAddressesAreRefused(t *testing.T) {
	for address, refused := range map[string]bool{
		"169.254.0.1:80": true, "169.254.255.254:443": true, "[::ffff:169.254.0.1]:80": true,
		"[fe80::1]:80": true, "[fe80::1%eth0]:80": true, "[ff02::1]:80": true, "[" + awsMetadata.String() + "]:80": true,
		"127.0.0.1:80": false, "10.0.0.1:80": false, "169.255.0.1:80": false, "[::1]:80": false, "[2001:db8::1]:443": false,
	} {
		if err := refuseLinkLocal("tcp", address, nil); (err != nil) != refused {
			t.Errorf("%s: got %v", address, err)
		}
	}
	if reflect.ValueOf(Dialer().Control).Pointer() != reflect.ValueOf(refuseLinkLocal).Pointer() {
		t.Error("the dialer does not apply the rule")
	}
}
