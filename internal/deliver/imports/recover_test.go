package imports

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

func TestALostOrDamagedRecordHasItsTablesScannedAgain(t *testing.T) {
	s := newSite(t)
	key := s.put(restorePrefix+"a", "")
	s.fill(target, backupTS)
	r := s.ends(key, target)
	returns := func(firstID int64, filled ...int64) {
		t.Helper()
		if r = s.record(key, r.Until+1); !slices.Equal(r.Filled.ids(), filled) || r.Import().FirstID != firstID {
			t.Errorf("the record is now %+v", r)
		}
	}
	s.put(ownPrefix+r.Name(), `{"source":`)
	returns(9, target)

	s.await("the copy", func() bool {
		text, _ := s.config.Copy.Load()
		return strings.Contains(string(text), fmt.Sprint(r.Until))
	})
	s.stop()
	s.remove(ownPrefix)
	response, err := s.etcd.Put(t.Context(), "later", "")
	s.check(err)
	s.put(cursorKey, fmt.Sprintf(`{"format":1,"revision":%d,"ts":"1"}`, response.Header.Revision))
	s.start()
	returns(9, target)

	s.stop()
	s.dataDir = t.TempDir()
	for _, damaged := range []string{ownPrefix + r.Name(), ownPrefix + "1" + aLabel, ownPrefix + "stranger", cursorKey} {
		s.put(damaged, "{")
	}
	s.start()
	returns(leastID+1, busy, target)
	if got := s.record(aLabel, 1).Import().Keys; !slices.Equal(got, keys.Set{schema.TableKeys}) {
		t.Errorf("a damaged label holds %v", got)
	}
}

func TestTheRecordsOfTheFirstReleaseOpen(t *testing.T) {
	s := newSite(t)
	s.stop()
	s.fill(target, backupTS)
	for source, rest := range map[string]string{
		restorePrefix + "running": `"last_id":8,"surveyed":true,"occupied":[5]`,
		lightningPrefix + "begun": `"last_id":8`,
		taskPrefix + "unseen":     `"last_id":8,"surveyed":true,"filled":[6,1],"ended":true,"until":"99"`,
	} {
		s.put(ownPrefix+"1"+source, fmt.Sprintf(`{"source":%q,"revision":1,"from":"7",%s}`, source, rest))
	}
	s.start()
	s.ends(restorePrefix+"running", target)
	s.ends(lightningPrefix+"begun", busy, target)
	if r := s.ends(taskPrefix+"unseen", 6, 7); r.Until != 99 || !r.MayDefine() || r.Import() != nil {
		t.Errorf("got %+v", r)
	}
}
