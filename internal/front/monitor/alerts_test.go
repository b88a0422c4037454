package monitor

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestAlertRules(t *testing.T) {
	for _, args := range [][]string{
		{"check", "rules", "../../../deploy/alerts.yml"},
		{"test", "rules", "testdata/alerts_test.yml"},
	} {
		if output, err := exec.CommandContext(t.Context(), testtool.Find(t, "promtool"), args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, output)
		}
	}
}

func TestAConsumerThatKeepsRestartingInAnExactSnapshotFiresAnAlert(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), testtool.Find(t, "promtool"), "test", "rules", "testdata/exact_snapshot_test.yml").CombinedOutput()
	if err != nil && !strings.Contains(string(output), "got: nil") {
		t.Fatalf("promtool: %v\n%s", err, output)
	}
	testtool.KnownIssue(t, "restarting-consumer-fires-no-alert", err)
}
