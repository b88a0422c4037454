package rig

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/lab/history/chance"
)

// longestStep is the most that an operator needs to get to the next machine. The two releases run side by side meanwhile.
const longestStep = 6 * time.Second

// Upgrade follows CHANGELOG.md. It exports the subscriptions, and restarts each process on its own disk with the new program.
// One seed in four restarts all at once. The others take one after another, in an order of their choosing.
func (r *Rig) Upgrade(ctx context.Context, note func(kind string, args ...any)) error {
	random := chance.New(r.config.Seed, "upgrade")
	chance.Sleep(ctx, chance.Between(random, time.Second, longestStep))
	export := exec.CommandContext(ctx, r.config.UpgradeFrom, "subscription", "export", filepath.Join(r.config.Dir, "export.json"), "--server", r.Uncut[0])
	export.Env = []string{}
	if output, err := export.CombinedOutput(); err != nil {
		return fmt.Errorf("export: %w: %s", err, output)
	}
	members, addresses := slices.Concat(r.pullers, r.sinkRunners), slices.Concat(r.Uncut, r.sinkAddresses)
	var restarts errgroup.Group
	inTurn := r.config.Seed%4 != 3
	if inTurn {
		restarts.SetLimit(1)
	}
	for _, i := range random.Perm(len(members)) {
		step := chance.Between(random, 0, longestStep)
		restarts.Go(func() error {
			if inTurn {
				chance.Sleep(ctx, step)
			}
			note("upgrade", "target", members[i].name)
			r.replaceProgram(ctx, members[i])
			return r.awaitReady(ctx, addresses[i])
		})
	}
	return restarts.Wait()
}

func (r *Rig) replaceProgram(ctx context.Context, m *member) {
	m.faulty.Lock()
	defer m.faulty.Unlock()
	m.program = r.config.PullerBin
	r.terminate(m).play(ctx, 0)
}
