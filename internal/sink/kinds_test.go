package sink

import (
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

func TestEverySinkDeclaresWhatItsCopyCanDo(t *testing.T) {
	for scheme := range Kinds {
		uri := scheme + "://user@host:1/"
		isKeyed := strings.HasPrefix(scheme, "redis")
		if isKeyed {
			uri += "?password=secret:p&set=a:{key}"
		} else if scheme != "mysql" {
			uri += "name"
		}
		kind := sinkkind.Of(uri)
		if kind == (sinkkind.Kind{}) {
			t.Errorf("package sinkkind lacks %s", scheme)
		}
		if isWhole := new(Host).OwnParts(uri) > 0; isWhole != (kind.Mirrors || isKeyed) || isWhole && !kind.KeepsPositions {
			t.Errorf("%s is declared as %+v", scheme, kind)
		}
	}
}
