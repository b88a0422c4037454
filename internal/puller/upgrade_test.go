package puller

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// The catalog raises its format once no process is older.
func TestAnOldProcessThatRunsOnlySinksCountsAsOlder(t *testing.T) {
	p := &Puller{etcd: catalogtest.Etcd(t)}
	for key, record := range map[string]string{
		"/fairfeed/cluster/members/old-puller:7480": `{"format":1,"protocol":7}`,
		"/fairfeed/sinks/runners/old-puller:7480":   `{"capacity":8}`,
		"/fairfeed/sinks/runners/old-sinks:7480":    `{"capacity":8}`,
		"/fairfeed/sinks/runners/new-sinks:7480":    `{"capacity":8,"judges":true}`,
	} {
		if _, err := p.etcd.Put(t.Context(), key, record); err != nil {
			t.Fatal(err)
		}
	}
	if older, err := p.olderProcesses(t.Context()); err != nil || !slices.Equal(older, []string{"old-puller:7480", "old-sinks:7480"}) {
		t.Errorf("older are %v, with the error %v", older, err)
	}
}
