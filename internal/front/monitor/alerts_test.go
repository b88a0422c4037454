package monitor

import (
	"os/exec"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestAlertRules(t *testing.T) {
	for _, args := range [][]string{
		{"check", "rules", "../../../deploy/alerts.yml"},
		{"test", "rules", "testdata/alerts_test.yml", "testdata/exact_snapshot_test.yml", "testdata/starting_sink_test.yml", "testdata/incomplete_test.yml"},
	} {
		if output, err := exec.CommandContext(t.Context(), testtool.Find(t, "promtool"), args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, output)
		}
	}
}
