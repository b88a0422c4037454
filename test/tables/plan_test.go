package tables

import (
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

var folderEdits = flag.Int("edits", 40, "of the folder that TestAPlanIsWhatThenHappens applies")

const plannedTables = 4

// feedFile is a subscription's file. Its sink is a topic or a folder.
type feedFile struct {
	// place names its destination. No place is used twice, but by mistake.
	place                       string
	isFolder, isOtherFormat     bool
	hasNoSnapshot, forEvents    bool
	isZstd, isUrgent, isArchive bool
	parts                       int
	// These have a bit for each table.
	tables, narrowed, routed uint
}

func (f feedFile) yaml(name, brokers string) string {
	either := func(is bool, yes, no string) string { return map[bool]string{true: yes, false: no}[is] }
	each := func(tables uint, rule string) string {
		rules := []string{}
		for i := range plannedTables {
			if f.tables&tables>>i&1 == 1 {
				rules = append(rules, fmt.Sprintf(rule, i))
			}
		}
		return string(must(json.Marshal(rules)))
	}
	sink := fmt.Sprintf("kafka://%s/%s?partition-num=1&protocol=%s&readers=%s&compression=%s", brokers, f.place,
		either(f.isOtherFormat, "debezium", "canal-json"), either(f.forEvents, "events", "copies"), either(f.isZstd, "zstd", "lz4"))
	if f.isFolder {
		sink = fmt.Sprintf("file:%s?flush-interval=100ms&format=%s", f.place, either(f.isOtherFormat, "ndjson", "parquet"))
	}
	return fmt.Sprintf("name: %s\ntables: %s\ncolumns: %s\nroutes: %s\nskip: [%s]\nsink: %s\nparts: %d\npriority: %s\nsnapshot: %s\n",
		name, each(f.tables, "shop.t%d"), each(f.narrowed, "shop.t%d: !m"), each(f.routed, "shop.t%d=shop.routed_t%[1]d"),
		either(f.isArchive, "delete", ""), sink, f.parts, either(f.isUrgent, "high", "normal"), either(f.hasNoSnapshot, "no", "rolling"))
}

// feedFolder is a folder of such files, over tables that nobody writes to. So whatever a destination gets is the work of an apply.
type feedFolder struct {
	topics
	t          *testing.T
	random     *rand.Rand
	dir, sinks string
	places     int
}

// edit makes one change to a file, which may be one that is refused.
func (d *feedFolder) edit(files map[string]feedFile, name string) {
	d.places++
	f, exists := files[name]
	place, table, coin := fmt.Sprint("place", d.places), uint(1)<<d.random.IntN(plannedTables), func() bool { return d.random.IntN(2) == 0 }
	switch n := d.random.IntN(21); {
	case !exists:
		f = feedFile{place: place, isFolder: d.random.IntN(3) == 0, forEvents: coin(), parts: 1, tables: table | d.random.UintN(1<<plannedTables)}
		f.hasNoSnapshot, f.isArchive = (f.forEvents || f.isFolder) && coin(), f.isFolder && coin()
	case n < 4 && f.tables&^f.routed&^table != 0 && f.routed&table == 0:
		f.tables ^= table
	case n < 6:
		f.narrowed ^= table
	case n < 8:
		f.routed ^= table & f.tables
	case n < 11:
		f.forEvents = !f.forEvents
	case n < 14:
		f.place, f.isOtherFormat = place, coin()
	case n == 14:
		f.isZstd = !f.isZstd
	case n == 15:
		f.isUrgent = !f.isUrgent
	case n == 16:
		f.parts = 3 - f.parts
	case n == 17:
		f.isOtherFormat = !f.isOtherFormat
	case n == 18:
		f.isArchive = false
	case n == 19 && coin():
		f.place = place
		files["twin"] = f
	default:
		delete(files, name)
		return
	}
	files[name] = f
}

type plannedChange struct {
	Name, Action string
	Details      []string
}

func (d *feedFolder) apply(flag string) (plans []plannedChange, refusal string) {
	cmd := exec.CommandContext(d.t.Context(), filepath.Join(bin, "fairfeed"), "apply", "--server", d.pullers[0], "--timeout=2m", "--json", "--prune", "-f", d.dir, flag)
	var log strings.Builder
	cmd.Stderr = &log
	output, err := cmd.Output()
	if err != nil {
		return nil, log.String()
	}
	var printed struct{ Plan []plannedChange }
	check(d.t, json.Unmarshal(output, &printed))
	return printed.Plan, ""
}

// named returns the tables that a plan lists under some labels.
func (p plannedChange) named(labels ...string) []string {
	tables, label := map[string]bool{}, ""
	for _, detail := range p.Details {
		if !strings.HasPrefix(detail, " ") {
			label, detail, _ = strings.Cut(detail, " ")
		}
		if slices.Contains(labels, label) {
			tables[strings.TrimPrefix(strings.TrimSpace(detail), "shop.")] = true
		}
	}
	return slices.Sorted(maps.Keys(tables))
}

// state has the subscriptions, and the names of the destinations.
func (d *feedFolder) state() (lines []string) {
	for _, sub := range must(d.api.ListSubscriptions(d.t.Context(), new(fairfeedv1.ListSubscriptionsRequest))).Subscriptions {
		lines = append(lines, fmt.Sprint(sub.Spec, sub.Generation, sub.Edition))
	}
	return slices.Concat(lines, d.topicsWith(d.t, ""), must(filepath.Glob(d.sinks+"/*")))
}

// received counts what a destination has had: its records or its files of rows, by table and by whether they delete.
func (d *feedFolder) received(f feedFile) (rows, deletes map[string]int) {
	rows, deletes = map[string]int{}, map[string]int{}
	if f.isFolder {
		root := filepath.Join(d.sinks, f.place, "tables", "shop")
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error { // It has no such folder until it has rows.
			if table, _, _ := strings.Cut(strings.TrimPrefix(path, root+"/"), "/"); err == nil && !entry.IsDir() {
				rows[strings.TrimPrefix(table, "routed_")]++
			}
			return nil
		})
		return rows, deletes
	}
	for _, record := range d.records(d.t, f.place) {
		var m canalMessage
		if record.Topic != f.place || record.Payload == "" {
			continue
		}
		if check(d.t, json.Unmarshal([]byte(record.Payload), &m)); m.Type == "" {
			m = fromDebezium(d.t, record)
		}
		map[bool]map[string]int{false: rows, true: deletes}[m.Type == "DELETE"][strings.TrimPrefix(m.Table, "routed_")]++
	}
	return rows, deletes
}

func grown(before, after map[string]int) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(after)), func(table string) bool { return after[table] == before[table] })
}

func TestAPlanIsWhatThenHappens(t *testing.T) {
	t.Parallel()
	d := &feedFolder{t: t, random: rand.New(rand.NewPCG(*seed, 78)), dir: t.TempDir(), sinks: t.TempDir()}
	d.topics = topics{startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q, --memory-limit, 8GiB]", d.sinks)).addFront(t), startFakeBrokers(t)}
	s := d.createDatabase(t, "shop")
	for i := range plannedTables {
		s.run(fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY, n INT, m INT);", i) + numbered(fmt.Sprint("t", i), 1, 20, "i, i"))
	}
	s.landed()
	check(t, os.WriteFile(d.dir+"/anchor.yaml", []byte("name: anchor\nprefixes: [anchor/]\n"), 0o600)) // An empty folder is refused.
	d.apply("--force")
	applied, rows, deletes, refusals := map[string]feedFile{}, map[string]map[string]int{}, map[string]map[string]int{}, 0
	for edits := 0; edits < *folderEdits && !t.Failed(); {
		files := maps.Clone(applied)
		for _, i := range d.random.Perm(6)[:4] {
			d.edit(files, fmt.Sprint("feed", i))
			edits++
		}
		for _, path := range must(filepath.Glob(d.dir + "/[ft]*")) {
			check(t, os.Remove(path))
		}
		for name, f := range files {
			check(t, os.WriteFile(filepath.Join(d.dir, name+".yaml"), []byte(f.yaml(name, d.addresses)), 0o600))
		}
		before := d.state()
		plans, refusal := d.apply("--dry-run")
		compareLines(t, "the state after a dry run", d.state(), before)
		done, failure := d.apply("--force")
		if t.Log(plans, refusal); fmt.Sprint(done, failure) != fmt.Sprint(plans, refusal) {
			t.Fatalf("the real run says %v %s", done, failure)
		}
		if refusal != "" {
			compareLines(t, "the state after a refusal", d.state(), before)
			refusals++
			continue
		}
		now := must(d.store.GetTimestamp(t.Context()))
		for name, f := range files {
			var plan plannedChange
			if i := slices.IndexFunc(plans, func(p plannedChange) bool { return p.Name == name }); i >= 0 {
				plan = plans[i]
			}
			d.awaitSink(t, name, now)
			nowRows, nowDeletes := d.received(f)
			compareLines(t, name+"'s tables that were sent", grown(rows[f.place], nowRows), plan.named("Loaded:", "Reloaded:"))
			lost := grown(deletes[f.place], nowDeletes)
			isReloaded := func(table string) bool {
				return plan.named("Emptied:") != nil || slices.Contains(plan.named("Reloaded:"), table)
			}
			if !f.isFolder { // Its markers clear keys, and name no table.
				compareLines(t, name+"'s tables that were deleted", slices.DeleteFunc(lost, isReloaded), plan.named("Deleted:"))
			}
			if former, existed := applied[name]; (existed && former.place != f.place) != (plan.named("Moves:") != nil) {
				t.Errorf("%s went from %q to %q, after the plan %v", name, former.place, f.place, plan)
			}
			if plan.named("Loaded:") != nil && strings.Contains(fmt.Sprint(plan.named("Moves:")), "position") {
				t.Errorf("%s is said both to be loaded and to start at its position: %v", name, plan)
			}
			rows[f.place], deletes[f.place] = nowRows, nowDeletes
		}
		if again, refusal := d.apply("--dry-run"); len(again) > 0 || refusal != "" {
			t.Fatalf("a second run would say %v %s", again, refusal)
		}
		applied = files
	}
	t.Logf("%d runs were refused", refusals)
}

func TestAPlanLoadsNoTableThatWaits(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE users (id INT PRIMARY KEY, ssn INT)")
	s.landed()
	const file = `printf 'name: shop\ntables: [shop.*]\ncolumns: ["shop.users: !ssn"]\nparts: %d\n' >shop.yaml; `
	f.expect(t, fmt.Sprintf(file, 1)+"fairfeed apply -f shop.yaml --force")
	s.run("CREATE TABLE waiting LIKE users")
	s.landed()
	f.expect(t, fmt.Sprintf(file, 8)+"fairfeed apply -f shop.yaml --dry-run >plan; cat plan; ! grep waiting plan", "shop.users")
}

func TestADescribedFileCreatesAWideSubscriptionAgain(t *testing.T) {
	t.Parallel()
	f := startFront(t)
	f.expect(t, "fairfeed subscription create all --range .. --sql-keys-only")
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE users (id INT PRIMARY KEY)")
	s.landed()
	f.expect(t, `until fairfeed subscription describe all | grep 'SQL keys only'; do sleep 0.2; done
		fairfeed subscription describe all --yaml >all.yaml; fairfeed subscription delete all --force; fairfeed apply -f all.yaml --force`, "Applied")
}
