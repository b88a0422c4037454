package replica

import (
	"os/exec"
	"testing"

	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

func TestARemedyNamesJustItsTableThroughAShell(t *testing.T) {
	for _, table := range []string{"orders", "a.b", "*", `it's "$HOME"; `} {
		rule, err := exec.CommandContext(t.Context(), "sh", "-c", "printf %s "+asRule(Name{"shop", table})).Output()
		if err != nil {
			t.Fatal(err)
		}
		if f, err := filter.Parse([]string{string(rule)}); err != nil || !f.Matches("shop", table) || f.Matches("shop", "other") {
			t.Errorf("the rule for %q is %s: %v", table, rule, err)
		}
	}
}
