package tables

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestAnArchiveHasJustTheRowsThatItMustKeep(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	f, dir := startLab(t, "--set", "pullers.flags=[--sinks, none]").addFront(t), t.TempDir()
	f.runSinksHere(t, dir)
	// try has an archive keep a deleted row of one table, and returns what is wrong with that row after play.
	try := func(t *testing.T, target, table string, mustStay bool, play func(*purges)) error {
		r := &trial{refillCase: refillCase{topics{front: f}, f.createDatabase(t, target+"_losses")}, tripwire: new(tripwire), dir: dir, chapter: "purges"}
		r.sinkTarget = targets[target](t)(r)
		r.begin()
		p := r.beginPurges()
		p.purge(table)
		p.judge("a delete")
		play(p)
		for _, wrong := range r.wrong {
			t.Error(wrong)
		}
		ts := r.now()
		await(t, "the archive has a watermark", func() bool { return r.watermark() >= ts })
		if stays := slices.Contains(r.rows(), p.byTable[table][0]); stays != mustStay {
			return fmt.Errorf("the archive has the deleted row: %t, want %t", stays, mustStay)
		}
		return nil
	}
	each := sideBySide{t: t}
	defer each.Wait()
	each.run("a swap by hand", func(t *testing.T) {
		testtool.KnownIssue(t, "swap-by-hand-empties-archive", try(t, "webhook", "a", true, func(p *purges) {
			p.run("CREATE TABLE next LIKE a; INSERT next SELECT * FROM a; RENAME TABLE a TO former, next TO a; DROP TABLE former")
		}))
	})
	each.run("a repartitioning", func(t *testing.T) {
		testtool.KnownIssue(t, "former-partitions-outlast-truncate", try(t, "files", "p", false, func(p *purges) {
			p.step("ALTER TABLE p PARTITION BY HASH (id) PARTITIONS 2")
			p.run("TRUNCATE p")
		}))
	})
	each.run("a rotation", func(t *testing.T) {
		testtool.KnownIssue(t, "rotated-table-overwrites-kept-rows", try(t, "redis", "a", true, func(p *purges) {
			p.run("RENAME TABLE a TO former; CREATE TABLE a LIKE former; INSERT a (id, n) VALUES (501, 1)")
		}))
	})
	each.run("a rename to a withheld name", func(t *testing.T) {
		testtool.KnownIssue(t, "withheld-rename-destroys-archived-values", try(t, "postgres", "a", true, func(p *purges) {
			p.ask("change", fmt.Sprintf("--force --columns '%s.a: *, !secret*'", p.database))
			p.judge("a rule that withholds nothing yet")
			p.run("ALTER TABLE a RENAME COLUMN n TO secret_n")
			await(p.t, "the stream stops", func() bool { return strings.Contains(p.describe().String(), "secret_n") })
			p.ask("change", fmt.Sprintf("--force --columns '%s.a: *, !secret*, !secret_n'", p.database))
		}))
	})
}
