package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// etcdConfig describes an etcd that the pullers have to themselves.
type etcdConfig struct{ Dir, Address string }

func (c etcdConfig) serve() error {
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.TickMs, config.ElectionMs = c.Dir, "error", 50, 500
	config.ListenClientUrls, config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: c.Address}}, nil
	config.AdvertiseClientUrls = config.ListenClientUrls
	server, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	return <-server.Err()
}

func (r *Rig) startEtcd(context.Context) error {
	if r.config.OwnEtcd {
		config := etcdConfig{filepath.Join(r.config.Dir, "etcd"), proc.NewAddress()}
		r.etcd = &member{name: "etcd", dir: config.Dir, command: func() (*exec.Cmd, error) { return childCommand(child{Etcd: &config}) }}
		r.etcdAddress = config.Address
		r.start(r.etcd)
	}
	return nil
}

// etcds returns the processes that have one, with that of the subscriptions last.
func (r *Rig) etcds() []*member {
	if r.etcd == nil {
		return []*member{r.placement}
	}
	return []*member{r.placement, r.etcd}
}

// BackUpEtcd copies the volume of each.
func (r *Rig) BackUpEtcd() {
	for _, m := range r.etcds() {
		m.faulty.Lock()
		r.outage(fault{play: func(context.Context, time.Duration) { r.saveDisk(m) }}).play(context.Background(), 0)
		m.faulty.Unlock()
	}
}

// Loss says what has become of the etcd that has the subscriptions.
type Loss string

// The losses. With Spared, it was only PD's etcd that was lost or restored. With Forgotten, a process whose
// data directory was empty too has started first. It began a new lineage, which clients take for another cluster's.
const (
	Lost      Loss = "lost"
	Restored  Loss = "restored"
	Forgotten Loss = "forgotten"
	Spared    Loss = "spared"
)

// LoseEtcd empties the pullers' etcd, PD's or both, or puts their backups in their place. That happens while every process of fairfeed
// is down, or else under them, and they are restarted a little later. It returns once each has been ready again.
func (r *Rig) LoseEtcd(ctx context.Context, note func(kind string, args ...any)) (Loss, error) {
	random := chance.New(r.config.Seed, "loss of etcd")
	all, loss := r.etcds(), chance.Pick(random, Lost, Restored, Restored)
	victims := chance.Pick(random, all, all[:1], all[len(all)-1:], all[len(all)-1:])
	unnoticedFor, losesDisks := chance.Pick(random, 0, chance.Between(random, time.Millisecond, 8*time.Second)), random.IntN(3) == 0
	processes := slices.Concat(r.pullers, r.sinkRunners)
	isEmptied, isForgotten := loss == Lost && slices.Contains(victims, all[len(all)-1]), false
	var witness *member // If PD's etcd goes back, only a data directory can tell.
	if loss == Restored && victims[0] == r.placement {
		witness = chance.Pick(random, r.pullers...)
	}

	r.outage(fault{play: func(ctx context.Context, _ time.Duration) {
		defer seize(slices.Concat(processes, victims))()
		if witness != nil && losesDisks { // It may just have been given an empty one.
			r.mishap(r.awaitReady(ctx, r.Uncut[slices.Index(r.pullers, witness)]))
		}
		var lineage string
		if isEmptied {
			lineage = r.lineage(ctx)
		}
		for _, m := range processes {
			if m.mayExit.Store(m.process.Load()); unnoticedFor == 0 {
				m.process.Load().Kill()
			}
		}
		for _, m := range victims {
			note(fmt.Sprintf("%s's volume %s", m.name, loss), "pullers run on for", unnoticedFor.Round(time.Millisecond), "disks lost", losesDisks)
			m.process.Load().Kill()
			r.replaceDisk(m, map[Loss]string{Lost: emptyDisk, Restored: oldDisk}[loss])
		}
		someIsBlank := losesDisks || slices.ContainsFunc(r.pullers, (*member).knowsNoCluster)
		r.disksKept = !someIsBlank
		for _, m := range victims {
			r.start(m)
		}
		chance.Sleep(ctx, unnoticedFor)
		for _, m := range processes {
			if m.process.Load().Kill(); losesDisks && m != witness {
				r.replaceDisk(m, emptyDisk)
			}
			r.start(m)
		}
		r.mishap(r.awaitPullers(ctx))
		isForgotten = isEmptied && someIsBlank && r.lineage(ctx) != lineage
	}}).play(ctx, 0)
	r.ledgerKept = victims[0] != r.placement
	if !slices.Contains(victims, all[len(all)-1]) {
		loss = Spared
	}
	if isForgotten {
		if loss = Forgotten; r.gateway != nil {
			defer seize([]*member{r.gateway})()
			r.kill("restart gateway", r.gateway).play(ctx, 0)
		}
	}
	return loss, ctx.Err()
}

// lineage reads the cluster's, as docs/internals/cluster.md has it.
func (r *Rig) lineage(ctx context.Context) string {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{cmp.Or(r.etcdAddress, r.Placement)}, Logger: zap.NewNop()})
	if r.mishap(err); err != nil {
		return ""
	}
	defer etcd.Close()
	found, err := etcd.Get(ctx, "/fairfeed/lineage")
	if err != nil || len(found.Kvs) == 0 {
		r.mishap(cmp.Or(err, errors.New("etcd has no lineage")))
		return ""
	}
	return string(found.Kvs[0].Value)
}

func (m *member) knowsNoCluster() bool {
	_, err := os.Stat(filepath.Join(m.dir, "cluster.json"))
	return err != nil
}

// LedgerKept reports whether LoseEtcd has left PD's etcd alone.
func (r *Rig) LedgerKept() bool { return r.ledgerKept }

// StampsKept reports whether something still knows each subscription's last change: PD's etcd, or else all the pullers' disks.
// A single disk shows that etcd went back, but its puller may have been cut off from that change.
func (r *Rig) StampsKept() bool { return r.ledgerKept || r.disksKept }

// seize waits for the members' faults to end, and lets none begin until release.
func seize(members []*member) (release func()) {
	var waiting sync.WaitGroup
	for _, m := range members {
		waiting.Go(m.faulty.Lock)
	}
	waiting.Wait()
	return func() {
		for _, m := range members {
			m.faulty.Unlock()
		}
	}
}
