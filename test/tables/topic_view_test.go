package tables

import (
	"strings"
	"testing"
)

func TestATopicGoesByWhatItsReadersSee(t *testing.T) {
	t.Parallel()
	k := startTopics(t)
	for name, c := range map[string]struct {
		key, flags, ddl string
		// narrow makes MySQL's table what the readers should hold.
		narrow  string
		deletes int
	}{
		"indexed":   {"(a) /*T![clustered_index] NONCLUSTERED */", "--columns '!a'", "ADD UNIQUE (id)", "ALTER TABLE t DROP a", 3},
		"unseen":    {"(id)", "--columns 'id, a, b'", "ADD c INT NOT NULL DEFAULT 1", "ALTER TABLE t DROP c", 0},
		"converted": {"(id)", "--columns 'id, a'", "MODIFY b TEXT", "ALTER TABLE t DROP b", 0},
		"added":     {"(id)", "--columns '!b'", "ADD c INT DEFAULT 1", "ALTER TABLE t DROP b", 0},
		"replaced":  {"(id)", "--where 'a < 3'", "RENAME COLUMN a TO c, RENAME COLUMN b TO a", "DELETE FROM t WHERE a >= 3", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := k.createDatabase(t, name)
			s.run("CREATE TABLE t (id INT NOT NULL, a INT, b INT, PRIMARY KEY " + c.key + "); INSERT t VALUES (1, 1, 3), (2, 2, 2), (3, 3, 1)")
			s.landed()
			k.create(s, name, "all"+map[string]string{"indexed": "?replaced-key=broadcast"}[name], c.flags)
			k.awaitSink(t, name, s.landed())
			if s.run("ALTER TABLE t " + c.ddl); name == "replaced" {
				s.landed()
				k.expect(t, `until fairfeed subscription describe replaced | grep 'a name that --where tests'; do sleep 0.1; done
					fairfeed subscription change replaced --add-table replaced.t`)
			}
			k.awaitSink(t, name, s.landed())
			records, deletes := k.records(t, name+"."), 0
			for _, record := range records {
				deletes += strings.Count(record.Payload, `"type":"DELETE"`)
			}
			s.run(c.narrow)
			if compareLines(t, name, canalCopy(t, records), s.canalRows()); deletes != c.deletes {
				t.Errorf("the topic has %d deletes, want %d", deletes, c.deletes)
			}
		})
	}
}
