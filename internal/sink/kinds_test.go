package sink

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

func TestEverySinkDeclaresWhatItsCopyCanDo(t *testing.T) {
	for scheme := range kinds {
		uri := scheme + "://user@host:1/"
		if scheme != "mysql" {
			uri += "name"
		}
		kind := sinkkind.Of(uri)
		if kind == (sinkkind.Kind{}) {
			t.Errorf("package sinkkind lacks %s", scheme)
		}
		if isReplica := new(Host).OwnParts(uri) > 0; isReplica != kind.Mirrors || isReplica && !kind.KeepsPositions {
			t.Errorf("%s is declared as %+v", scheme, kind)
		}
	}
}
