package rig

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
)

// DisturbLogs drains one puller after another, so that slices and their logs keep moving, and damages the files of those logs.
func (r *Rig) DisturbLogs(ctx, faults context.Context, note func(kind string, args ...any)) {
	var playing sync.WaitGroup
	defer playing.Wait()
	playing.Go(func() { r.playInTurn(ctx, faults, "damaged logs", r.damageLog, note) })
	random := chance.New(r.config.Seed, "drains")
	for chance.Sleep(faults, chance.Between(random, time.Second, 4*time.Second)) {
		if f := r.terminate(chance.Pick(random, r.pullers...)); f.member.faulty.TryLock() {
			note(f.kind, "target", f.target)
			f.play(ctx, time.Second)
			f.member.faulty.Unlock()
		}
	}
}

// damageLog overwrites some bytes of a puller's files, or cuts them short. A file that has gone meanwhile is no mishap.
func (r *Rig) damageLog(random *rand.Rand) fault {
	m, how, at := chance.Pick(random, r.pullers...), chance.Pick(random, "overwrite", "truncate"), random.Float64()
	return fault{how + " log", m.name, nil, func(context.Context, time.Duration) {
		names, _ := filepath.Glob(filepath.Join(m.dir, "*.scratch"))
		for i := 0; i < len(names); i += 2 {
			file, err := os.OpenFile(names[i], os.O_RDWR, 0)
			if err != nil {
				continue
			}
			if info, err := file.Stat(); err == nil && how == "truncate" {
				_ = file.Truncate(int64(at * float64(info.Size())))
			} else if err == nil {
				_, _ = file.WriteAt([]byte("damage"), int64(at*float64(info.Size())))
			}
			_ = file.Close()
		}
	}}
}
