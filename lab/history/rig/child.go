package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"

	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/node"
	"github.com/fairfeed/fairfeed/lab/store/placement"
)

const childVariable = "HISTORY_CHECK_STORE_PROCESS"

// ServeIfChild must come first in main or TestMain: the store's processes are
// copies of the calling program, and in those it does not return.
func ServeIfChild() {
	text := os.Getenv(childVariable)
	if text == "" {
		return
	}
	var config store.Config
	err := json.Unmarshal([]byte(text), &config)
	if err == nil {
		run := node.Run
		if config.Placement == "" {
			run = placement.Run
		}
		err = run(context.Background(), config)
	}
	fmt.Fprintln(os.Stderr, "stopped:", err)
	os.Exit(1)
}

func storeCommand(config store.Config) (*exec.Cmd, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self)
	cmd.Env = []string{childVariable + "=" + string(text), "GOMAXPROCS=2"}
	return cmd, nil
}
