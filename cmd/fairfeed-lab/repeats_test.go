package main

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestOnlyAListMayBeGivenTwice(t *testing.T) {
	for flag, allowed := range map[string]bool{"--set": true, "--report": false} {
		root, run := new(cobra.Command), newRunCommand()
		root.AddCommand(run)
		refuseRepeats(root)
		if err := run.ParseFlags([]string{flag, "a", flag, "b"}); (err == nil) != allowed {
			t.Errorf("%s twice gives %v", flag, err)
		}
	}
}
