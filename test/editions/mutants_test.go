package editions

import (
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
)

var mutates = flag.Bool("mutants", false, "switch off each rule of ownership in turn, and expect the model to notice")

// mutants has a statement for each rule. Put first in that function of the catalog, it switches the rule off.
var mutants = []struct{ rule, function, statement string }{
	{"another cluster's name needs a claim", "authorize", "force = true"},
	{"another cluster's keys need a claim", "checkPlace", "force = true"},
	{"only the owner serves", "CheckServed", "return nil"},
	{"a new owner waits for the former", "mayStillServe", "return nil"},
	{"a backward acknowledgement gets a stamp", "Restamp", "if next.AcceptTs == previous.Head.AcceptTs { return nil }"},
	{"only equal stamps prove a record current", "Recall", "in.Stamp = known.Claim.GetStamp()"},
	{"changes are replayed from where later stamps began", "rewind", "return"},
	{"a restored catalog is another", "isBehind", "return false"},
	{"the data directory shows that the ledger went back", "readLocalCopy", "o.config.Notebook = nil"},
	{"a puller lets its peers look before it believes the ledger", "delays", "return false"},
	{"no stamp proves anything after that", "rollbackTS", "return 0"},
	{"each key at a place has one writer", "judgePlace", `return nil, pending, ""`},
	{"any two URLs may lead to one receiver", "ReceiverOf", `return ""`},
	{"another sink's writes outdate a record", "touchedAfter", "return false"},
	{"a first snapshot clears", "unbegun", "return nil"},
}

var verdictOfModel = regexp.MustCompile(`--- FAIL: \S+/(seed_\d+) .*\n\s+history_test.go:\d+: (.*)`)

func TestTheModelFailsWithoutAnyOneRule(t *testing.T) {
	if !*mutates {
		for _, m := range mutants {
			mutate(t, m.function, m.statement)
		}
		return
	}
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", mutate(t, m.function, m.statement), "-vet=off", "-failfast", "-timeout=30m",
				"-parallel", fmt.Sprint(2*runtime.NumCPU()), "-run", "TestTwoClusters", "-cluster-seeds", fmt.Sprint(*clusterSeeds)).CombinedOutput()
			verdict := verdictOfModel.FindSubmatch(output)
			if verdict == nil {
				t.Fatalf("no history failed:\n%s", output)
			}
			t.Logf("%s: %s", verdict[1], verdict[2])
		})
	}
}

// mutate returns a file for go's -overlay. It fails unless the catalog has exactly one function of that name.
func mutate(t *testing.T, function, statement string) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, path := range must(filepath.Glob(must(filepath.Abs("../../internal/control/catalog/*/*.go")))) {
		source := must(os.ReadFile(path))
		if strings.HasSuffix(path, "_test.go") || !strings.Contains(string(source), function) {
			continue
		}
		for _, declaration := range must(parser.ParseFile(token.NewFileSet(), path, source, 0)).Decls {
			if f, isFunction := declaration.(*ast.FuncDecl); isFunction && f.Name.Name == function {
				replaced[path] = filepath.Join(dir, filepath.Base(path))
				must(0, os.WriteFile(replaced[path], slices.Insert(source, int(f.Body.Lbrace), []byte(statement+";")...), 0o600))
			}
		}
	}
	if len(replaced) != 1 {
		t.Fatalf("%d files of the catalog have a function %s", len(replaced), function)
	}
	overlay := filepath.Join(dir, "overlay.json")
	must(0, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	return overlay
}
