package test

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/pgserver"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
	"github.com/fairfeed/fairfeed/test/manual"
)

var (
	goBlock   = regexp.MustCompile("(?s)```go\n(.*?)```")
	localLink = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading   = regexp.MustCompile(`(?m)^#+ (.*)`)
	// What a heading loses when it becomes an anchor.
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func readPage(t *testing.T, page string) string {
	text, err := os.ReadFile(filepath.Join(repository, page))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// firstBlock returns the first commands of a page.
func firstBlock(t *testing.T, page string) string { return manual.Blocks(readPage(t, page))[0].Script }

// playPage runs a page's commands against the demo, in one directory. Addresses are pairs of the page's and the test's.
func playPage(t *testing.T, page string, addresses ...string) {
	places := strings.NewReplacer(append(addresses, "127.0.0.1:7480", demo.server, ".read examples/", ".read $REPOSITORY/examples/", "bin/files", demo.files, "bin/", "")...)
	sh := demo.shell(t)
	for _, block := range manual.Blocks(readPage(t, page)) {
		t.Run(filepath.Base(page), func(t *testing.T) {
			for _, tool := range []string{"grpcurl", "curl", "jq", "duckdb", "kcat"} {
				if strings.Contains(block.Script, tool+" ") {
					testtool.Find(t, tool)
				}
			}
			sh.t = t
			if printed := sh.ok(places.Replace(block.Script)); !block.Agrees(printed) {
				t.Fatalf("%s\nprinted:\n%.3000s\nwant among it:\n%s", block.Script, printed, block.Output)
			}
		})
	}
}

// It runs alone, because the manual changes the whole cluster's settings.
func TestManualCommandsWork(t *testing.T) {
	for _, page := range []string{"README.md", "docs/quick-start.md", "docs/consuming.md", "docs/changing.md", "docs/tables.md", "docs/sinks.md", "docs/reference.md", "docs/operating.md", "docs/backups.md", "docs/troubleshooting.md", "docs/http.md", "docs/monitoring.md"} {
		playPage(t, page)
	}
}

func TestCommandsForKafkaAndRawKeysWork(t *testing.T) {
	t.Parallel()
	kafka := kafkaserver.StartFor(t, kafkaserver.Config{})
	testtool.Find(t, "psql")
	database, err := pgserver.New(t.Context(), "fsync=off")
	if errors.Is(err, pgserver.ErrNotInstalled) {
		testtool.Find(t, "initdb")
	}
	check(t, err)
	defer database.Close()
	playPage(t, "docs/kafka.md", "127.0.0.1:9092", kafka.Addrs[0])
	playPage(t, "docs/raw-keys.md", "127.0.0.1:5433", database.Address, "127.0.0.1:8080", proc.NewAddress())
}

func TestFirstTrialWorks(t *testing.T) {
	t.Parallel()
	playPage(t, "docs/from-ticdc.md")
	playPage(t, "docs/first-trial.md", "127.0.0.1:2379", demo.pd+" --for 2s")
}

func TestManualGoCodeCompiles(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "manual.go")
	source := `package manual; import ("context"; "fmt"; "` + module + `client"); func _(ctx context.Context) error {` +
		goBlock.FindStringSubmatch(readPage(t, "docs/consuming.md"))[1] + "}"
	if err := os.WriteFile(program, []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	shell{t: t, dir: repository}.ok("go build " + program)
}

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range strings.Fields(shell{t: t, dir: repository}.ok(`ls *.md docs/*.md docs/internals/*.md journal/*.md journal/bugs/*.md`)) {
		for _, link := range localLink.FindAllStringSubmatch(readPage(t, page), -1) {
			target := filepath.Join(filepath.Dir(page), cmp.Or(link[1], filepath.Base(page)))
			if _, err := os.Stat(filepath.Join(repository, target)); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link[1])
			} else if link[2] != "" && !hasAnchor(readPage(t, target), link[2]) {
				t.Errorf("%s links to %s#%s, which is no heading", page, link[1], link[2])
			}
		}
	}
}

func hasAnchor(text, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(text, -1), func(title []string) bool {
		return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-") == anchor
	})
}
