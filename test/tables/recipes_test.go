package tables

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/test/manual"
)

// The page's blocks run as one script, as they do in its reader's terminal.
func TestRecipesWork(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"mysql", "mysqld", "psql", "curl", "jq", "redis-cli"} {
		testtool.Find(t, tool)
	}
	files := t.TempDir()
	f := startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q]", files)).addFront(t)
	places := strings.NewReplacer(
		"-h 127.0.0.1 -P 4000", "--no-defaults -h "+f.host+" -P "+f.port,
		"127.0.0.1:9200", startSearch(t).address,
		"127.0.0.1:6379", startRedis(t).address,
		"127.0.0.1:5433", startDatabase(t, postgreSQL, "fsync=off").address,
		"bin/files", files,
		"python3 score.py", testtool.Find(t, "fairfeed-python")+" -B score.py",
		"python3 report.py", testtool.Find(t, "pyiceberg-python")+" -B report.py")
	var all manual.Block
	for _, block := range manual.Blocks(string(must(os.ReadFile("../../docs/recipes.md")))) {
		all.Script, all.Output = all.Script+places.Replace(block.Script), all.Output+block.Output
	}

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-e", "-c", all.Script)
	cmd.Dir = t.TempDir()
	cmd.Env = []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "FAIRFEED_SERVER=" + f.pullers[0], "PYTHONPATH=" + must(filepath.Abs("../../python"))}
	printed, err := cmd.CombinedOutput()
	if err != nil || all.Output == "" || !all.Agrees(string(printed)) {
		t.Fatalf("the recipes printed (error: %v):\n%s\nwant among it:\n%s", err, printed, all.Output)
	}
}
