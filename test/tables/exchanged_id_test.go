package tables

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

const onePartition = " PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN MAXVALUE)"

// lacks returns an error unless the stream has some text, whether or not it stops.
func (n narrowed) lacks(text string) error {
	n.t.Helper()
	stream := filepath.Join(n.t.TempDir(), "stream")
	n.expect(`(consume) >` + stream + ` || true`)
	if got := string(must(os.ReadFile(stream))); !strings.Contains(got, text) {
		return errors.New("the stream has only " + got)
	}
	return nil
}

func TestRowsThatWereSentBringNoHoldToTheirNextTable(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	const shape = " (id INT PRIMARY KEY, note TEXT)"
	n.commit("CREATE TABLE events" + shape + onePartition + "; CREATE TABLE recent" + shape + "; CREATE TABLE stage" + shape)
	n.expect(`create --table "!$n.stage"; consume`)
	n.commit("INSERT INTO stage VALUES (1, 'loaded'); ALTER TABLE events EXCHANGE PARTITION p WITH TABLE stage")
	n.expect(`consume`, "loaded")
	n.commit("ALTER TABLE events EXCHANGE PARTITION p WITH TABLE recent; INSERT INTO recent VALUES (2, 'later')")
	testtool.KnownIssue(t, "loaded-partition-revives-exclusion", n.lacks("later"))
	n.expect(`sub change --add-table $n.recent; consume`, "loaded", "later")
}

func TestTheRemedyForAnExchangeWorksForATableWithNoPartitions(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	n := narrowed{f.createDatabase(t, "shop"), f.lab}
	const shape = " (id INT PRIMARY KEY, card TEXT)"
	n.commit("CREATE TABLE orders" + shape + "; CREATE TABLE report" + shape + "; CREATE TABLE history" + shape + onePartition + "; INSERT INTO orders VALUES (1, 'open')")
	const rules = ` --columns "$n.orders: !card"`
	n.expect(`sub create --table $n.orders --table $n.report` + rules + `; consume`)
	n.commit("ALTER TABLE history EXCHANGE PARTITION p WITH TABLE orders")
	n.expect(`consume`)
	n.commit("ALTER TABLE history EXCHANGE PARTITION p WITH TABLE report; INSERT INTO report VALUES (2, 'later')")
	n.expect(`! consume`, "it may have got withheld rows")
	n.expect(`sub change --force` + rules + ` --columns "$n.report: *" --where "$n.report: TRUE"`)
	testtool.KnownIssue(t, "remedy-stops-again-at-unpartitioned-table", n.lacks("later"))
	n.expect(`sub change --force`+rules+` --columns "$n.report: *, card" --where "$n.report: TRUE"; consume`, "later")
}
