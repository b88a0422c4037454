package puller

import (
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// The catalog raises its format once no process is older, and none starts beside one from before the last release.
func TestAnOldProcessThatRunsOnlySinksCountsAsOlder(t *testing.T) {
	p := &Puller{etcd: catalogtest.Etcd(t)}
	register := func(records map[string]string) {
		for key, record := range records {
			catalogtest.Must(p.etcd.Put(t.Context(), key, record))
		}
	}
	register(map[string]string{
		"/fairfeed/cluster/members/last-puller:7480": `{"format":1,"protocol":8}`,
		"/fairfeed/sinks/runners/last-puller:7480":   `{"capacity":8,"judges":true}`,
		"/fairfeed/sinks/runners/last-sinks:7480":    `{"capacity":8,"judges":true}`,
		"/fairfeed/sinks/runners/new-sinks:7480":     `{"capacity":8,"protocol":9,"judges":true}`,
	})
	if older, err := p.olderProcesses(t.Context()); err != nil || !slices.Equal(older, []string{"last-puller:7480", "last-sinks:7480"}) {
		t.Errorf("older are %v, with the error %v", older, err)
	}
	if err := p.checkNoneIsTooOld(t.Context()); err != nil {
		t.Errorf("beside the last release, a start fails: %v", err)
	}
	register(map[string]string{
		"/fairfeed/cluster/members/old-puller:7480": `{"format":1,"protocol":7}`,
		"/fairfeed/sinks/runners/old-sinks:7480":    `{"capacity":8}`,
	})
	if err := p.checkNoneIsTooOld(t.Context()); err == nil || !strings.Contains(err.Error(), "as at old-puller:7480, old-sinks:7480: stop") {
		t.Errorf("beside an earlier release, a start gets %v", err)
	}
}
