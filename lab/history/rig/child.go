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

// child is an etcd, or else a process of the store.
type child struct {
	Etcd  *etcdConfig
	Store store.Config
}

// ServeIfChild must come first in main or TestMain: the store's processes and etcd are
// copies of the calling program, and in those it does not return.
func ServeIfChild() {
	text := os.Getenv(childVariable)
	if text == "" {
		return
	}
	var config child
	err := json.Unmarshal([]byte(text), &config)
	switch {
	case err != nil:
	case config.Etcd != nil:
		err = config.Etcd.serve()
	case config.Store.Placement == "":
		err = placement.Run(context.Background(), config.Store)
	default:
		err = node.Run(context.Background(), config.Store)
	}
	fmt.Fprintln(os.Stderr, "stopped:", err)
	os.Exit(1)
}

func childCommand(config child) (*exec.Cmd, error) {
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
