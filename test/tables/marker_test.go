package tables

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

const planted = "PLANTED"

// plantedShop has a table whose secret column has a marker, as do the rows of every tenant but the first, and all of an excluded table.
type plantedShop struct {
	*session
	lab                     *lab
	dir                     string
	random                  *rand.Rand
	table, secret, excluded string
	// times has the ends of the rounds.
	times []uint64
	count int
}

func (p *plantedShop) next(prefix string) string {
	p.count++
	return fmt.Sprint(prefix, p.count)
}

func (p *plantedShop) write(note string) {
	p.run(fmt.Sprintf("REPLACE INTO %s (id, tenant, note, %s) VALUES (%d, 1, '%s', '%s'), (%d, 2, '%[5]s', '%[5]s')",
		p.table, p.secret, p.random.IntN(4), note, planted, 4+p.random.IntN(4)))
	p.run(fmt.Sprintf("REPLACE INTO %s (card, holder) VALUES (%d, '%s')", p.excluded, p.random.IntN(4), planted))
}

func (p *plantedShop) ddls() []func() {
	renameSecret := func(format string) func() {
		return func() {
			name := p.next("c")
			p.run("ALTER TABLE " + p.table + fmt.Sprintf(format, p.secret, name))
			p.secret = name
		}
	}
	rename := func(table *string) func() {
		return func() {
			name := p.next("t")
			p.run("RENAME TABLE " + *table + " TO " + name)
			*table = name
		}
	}
	return []func(){
		renameSecret(" RENAME COLUMN %s TO %s"),
		func() { renameSecret(fmt.Sprintf(" CHANGE %%s %%s CHAR(%d)", 200-p.count))() },
		rename(&p.table),
		rename(&p.excluded),
		func() { p.run(onlineAlter(p.excluded, "card, holder", "ADD "+p.next("x")+" INT")) },
		func() { // Online schema changes that are still copying, or were abandoned.
			for _, table := range []string{p.table, p.excluded} {
				p.run(fmt.Sprintf("CREATE TABLE %s LIKE %s; INSERT INTO %[1]s SELECT * FROM %[2]s", p.next("s"), table))
			}
		},
		func() { p.run(onlineAlter(p.table, "id, tenant, note, "+p.secret, "ADD "+p.next("x")+" INT")) },
		func() { p.run("TRUNCATE " + p.table + "; TRUNCATE " + p.excluded) },
		func() {
			p.run(fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, ssn TEXT, loud TEXT AS (UPPER(ssn)) STORED); INSERT INTO %[1]s (id, ssn) VALUES (1, '%s')", p.next("g"), planted))
		},
	}
}

// each runs a script for every subscription at once, and keeps what it prints.
func (p *plantedShop) each(script string) {
	p.t.Helper()
	p.lab.expect(p.t, `set -o pipefail; for n in stream files hook; do (`+script+`) 2>&1 | tee -a `+p.dir+`/$n.out & all="$all $!"; done; for pid in $all; do wait $pid; done`)
}

func (p *plantedShop) leaveOut(column string) {
	p.each("fairfeed subscription change $n --force --columns '!ssn, !" + column + "'")
}

func (p *plantedShop) commands() []func() {
	return []func(){
		func() { p.each("fairfeed subscription seek $n --force --snapshot --to now") },
		func() { p.each("fairfeed subscription seek $n --force --to now") },
		func() {
			p.each(fmt.Sprint("fairfeed subscription seek $n --force --snapshot --to ", p.times[p.random.IntN(len(p.times))]))
		},
		func() { p.leaveOut(p.secret) },
		func() {
			p.lab.expect(p.t, "fairfeed subscription export saved.json; fairfeed subscription delete stream --force; fairfeed subscription import saved.json")
		},
	}
}

// mustNotHaveLeaked looks at the consumer's output, the statuses, the sink's files, the dead letters and the logs.
func (p *plantedShop) mustNotHaveLeaked() {
	check(p.t, filepath.WalkDir(p.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(path, "/logs/") && !strings.HasSuffix(path, ".log") { // A puller's own data has whole rows.
			return nil //nolint:nilerr // A sink has removed a temporary file.
		}
		text, _ := os.ReadFile(path)
		var letter struct {
			Value    []byte
			Previous []byte `json:"previous_value"`
		}
		_ = json.Unmarshal(text, &letter) // Most files are none.
		for line := range strings.Lines(string(text) + string(letter.Value) + string(letter.Previous)) {
			if strings.Contains(line, planted) {
				return fmt.Errorf("with -seed %d, %s has %s", *seed, path, line)
			}
		}
		return nil
	}))
}

func TestAMarkerInWithheldColumnsAndRowsNeverGetsOut(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	dir := t.TempDir()
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), planted) {
			t.Errorf("with -seed %d, the webhook got %s", *seed, body)
		} else if strings.Contains(string(body), "unwelcome") {
			w.WriteHeader(http.StatusUnprocessableEntity)
		}
	}))
	t.Cleanup(hook.Close)
	f := startLab(t, "--keep", dir+"/logs", "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q]", dir)).addFront(t)
	p := &plantedShop{session: f.createDatabase(t, "shop"), lab: f.lab, dir: dir, random: rand.New(rand.NewPCG(*seed, 51)), table: "orders", secret: "ssn", excluded: "cards"}
	p.run("CREATE TABLE orders (id INT PRIMARY KEY, tenant INT, note TEXT, ssn VARCHAR(250)); CREATE TABLE cards (card INT PRIMARY KEY, holder TEXT)")
	p.write("first")
	p.times = append(p.times, p.landed())
	p.each(`declare -A sink=([files]='file:files?` + quick + `' [hook]='` + hook.URL + `/?flush-interval=200ms&dead-letter=file:letters')
		fairfeed subscription create $n --table 'shop.*' --table '!shop.cards' --columns '!ssn' --where 'shop.orders: tenant = 1' --previous-values --sink "${sink[$n]}"`)
	ddls, commands := p.ddls(), p.commands()
	order := append(p.random.Perm(len(ddls)), p.random.Perm(len(ddls))...) // So every seed plays each.
	for round, command := range p.random.Perm(len(commands)) {
		for _, ddl := range order[3*round:][:3] {
			ddls[ddl]()
			p.write(p.next("note"))
		}
		p.times = append(p.times, p.landed())
		commands[command]()
		// A rename may rightly have stopped the stream.
		p.each(`[ $n != stream ] || fairfeed consume $n --ack --take-over --until now || true; fairfeed subscription describe $n`)
		p.mustNotHaveLeaked()
	}

	p.leaveOut("c*")
	p.write("unwelcome")
	end := p.landed()
	f.expect(t, "fairfeed consume stream --ack --take-over --until now | tee -a "+dir+"/stream.out", "unwelcome")
	tableFolder(dir+"/files").await(t, end)
	await(t, "a dead letter", func() bool { return len(must(filepath.Glob(dir+"/letters/hook/*.json"))) > 0 })
	p.mustNotHaveLeaked()
}
