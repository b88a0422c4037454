package test

import (
	"strings"
	"testing"
)

// Go's runtime exits with 2 on a panic or a fatal error, as the command line does for a mistake.
func TestSystemdUnitRestartsAPullerWhateverItsExitStatus(t *testing.T) {
	unit := readPage(t, "deploy/fairfeed.service")
	if !strings.Contains(unit, "\nRestart=on-failure\n") || strings.Contains(unit, "RestartPreventExitStatus") {
		t.Errorf("a puller that crashes may stay down:\n%s", unit)
	}
}
