package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

var (
	// A comment just above a block says why it is not run here.
	shellBlock = regexp.MustCompile("(?s)(<!-- not run: [^\n]*-->\n)?```sh\n(.*?)```")
	goBlock    = regexp.MustCompile("(?s)```go\n(.*?)```")
	localLink  = regexp.MustCompile(`\]\(([^):#]+)[)#]`)
)

func readPage(t *testing.T, page string) string {
	text, err := os.ReadFile(filepath.Join(repository, page))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// It runs alone, because the manual changes the whole cluster's settings.
func TestManualCommandsWork(t *testing.T) {
	for _, page := range []string{"README.md", "docs/quick-start.md", "docs/consuming.md", "docs/sinks.md", "docs/reference.md", "docs/operating.md", "docs/http.md", "docs/monitoring.md"} {
		for _, block := range shellBlock.FindAllStringSubmatch(readPage(t, page), -1) {
			if block[1] != "" {
				continue
			}
			t.Run(filepath.Base(page), func(t *testing.T) {
				for _, tool := range []string{"grpcurl", "curl", "jq", "duckdb"} {
					if strings.Contains(block[2], tool+" ") {
						testtool.Find(t, tool)
					}
				}
				demo.shell(t).ok(strings.NewReplacer("127.0.0.1:7480", demo.server, "bin/fairfeed", "fairfeed", "bin/files", demo.files).Replace(block[2]))
			})
		}
	}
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
	for _, page := range strings.Fields(shell{t: t, dir: repository}.ok(`ls *.md docs/*.md journal/*.md`)) {
		for _, link := range localLink.FindAllStringSubmatch(readPage(t, page), -1) {
			if _, err := os.Stat(filepath.Join(repository, filepath.Dir(page), link[1])); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link[1])
			}
		}
	}
}
