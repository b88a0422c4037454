package editions

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// faults is what may befall a deployment. One that is listed twice is twice as likely.
var faults = []func(*deployment){
	(*deployment).backUp, (*deployment).backUp, (*deployment).backUp, (*deployment).restoreEtcds, (*deployment).restoreEtcds, (*deployment).loseEtcds,
	(*deployment).restartPuller, (*deployment).stopCluster, (*deployment).wait, (*deployment).wait, (*deployment).restoreCopy, (*deployment).tryBackupOut,
}

// backup has the volume of every etcd.
type backup map[*etcdServer]volume

func (d *deployment) backUp() {
	d.logf("backup %d of every etcd", len(d.backups))
	volumes := backup{}
	for _, etcd := range d.etcds {
		volumes[etcd] = etcd.backUp()
	}
	d.backups = append(d.backups, volumes)
}

func (d *deployment) restoreEtcds() {
	if len(d.backups) > 0 {
		number := max(d.random.IntN(len(d.backups)), d.random.IntN(len(d.backups)))
		d.logf("restore from backup %d:", number)
		d.replaceEtcds(d.backups[number])
	}
}

// tryBackupOut starts the second cluster on a backup of the first, which runs on.
func (d *deployment) tryBackupOut() {
	first, second := d.machines[0], d.machines[len(d.machines)-1]
	if len(d.backups) == 0 || first.cluster == second.cluster || d.anyIsFrozen() {
		return
	}
	d.startAll()
	d.kill(second)
	d.logf("%s gets the last backup of %s", second.cluster.name, first.cluster.name)
	second.cluster.restore(d.backups[len(d.backups)-1][first.cluster])
	d.start(second)
}

func (d *deployment) anyIsFrozen() bool {
	return slices.ContainsFunc(d.machines, func(m *machine) bool { return m.frozen })
}

func (d *deployment) loseEtcds() {
	d.logf("lose:")
	d.replaceEtcds(nil)
}

// replaceEtcds gives one or more of them another volume. The pullers run on, or start again with any data directory.
//
// If PD's etcd goes back, only a puller that has seen more can tell. So then one that has seen everything keeps its data directory.
func (d *deployment) replaceEtcds(volumes backup) {
	replaced := []*etcdServer{pick(d.history, d.etcds)}
	if d.oneIn(3) {
		replaced = d.etcds
	}
	rollsPDBack := volumes != nil && slices.Contains(replaced, d.pd)
	restarts := d.oneIn(2)
	losesDisks := restarts && d.oneIn(2)
	var witness *machine
	if losesDisks && (rollsPDBack || d.pdIsUnmended) {
		if d.anyIsFrozen() {
			return
		}
		d.startAll()
		d.keepUp()
	}
	if rollsPDBack {
		witness = pick(d.history, d.machines)
	} else if losesDisks && slices.Contains(replaced, d.pd) {
		d.backups = nil // Nobody could tell that they are old.
	}
	for _, m := range d.machines {
		if restarts && !m.frozen {
			d.kill(m)
			if losesDisks && m != witness {
				d.replaceDisk(m)
			}
		}
	}
	for _, etcd := range replaced {
		d.logf("  %s", etcd.name)
		etcd.restore(volumes[etcd])
	}
	if now := d.tick(); !d.pdIsUnmended {
		d.unmendedTS = now
	}
	d.pdIsUnmended = d.pdIsUnmended || slices.Contains(replaced, d.pd)
	for _, m := range d.machines {
		if m.puller != nil {
			m.reconnect()
		}
	}
	if d.start(pick(d.history, d.machines)); d.oneIn(2) && !d.stragglers {
		d.startAll()
	} else if d.absenceLeft() > 0 {
		d.wait()
	}
}

func (d *deployment) replaceDisk(m *machine) {
	from := pick(d.history, []*disk{nil, m.oldDataDir})
	d.logf("%s gets another data directory; empty: %t", m.name, from == nil)
	m.dataDir = copyOf(from)
}

func (d *deployment) restartPuller() {
	m := pick(d.history, d.machines)
	if m.frozen {
		return
	}
	if d.kill(m); d.oneIn(2) || d.pdIsUnmended {
		m.oldDataDir = copyOf(m.dataDir)
	} else {
		d.replaceDisk(m)
	}
	d.start(m)
}

func (d *deployment) stopCluster() {
	cluster := pick(d.history, d.machines).cluster
	for _, m := range d.machines {
		if m.cluster != cluster {
			d.start(m)
		} else if m.answers() {
			if d.oneIn(2) {
				d.logf("%s is asked to stop", m.name)
				m.stop()
			}
			d.kill(m)
		}
	}
}

func (d *deployment) kill(m *machine) {
	if m.puller == nil {
		return
	}
	d.logf("%s stops", m.name)
	if m.kill(); !m.frozen {
		m.running.Wait()
	}
	for _, r := range d.readers {
		if r.via == m {
			r.stream = nil
		}
	}
	m.puller = nil
}

func (d *deployment) start(m *machine) {
	if m.puller != nil {
		return
	}
	d.logf("%s starts", m.name)
	var err error
	if m.puller, err = startPuller(d.history, m, d.pd, d.shards); status.Code(err) == codes.Unavailable { // A real one tries for a minute.
		m.puller, err = startPuller(d.history, m, d.pd, d.shards)
	}
	d.check(err)
}

func (d *deployment) startAll() {
	for _, i := range d.random.Perm(len(d.machines)) {
		d.start(d.machines[i])
	}
}

// restartExited does what systemd would.
func (d *deployment) restartExited() {
	for _, m := range d.machines {
		if m.answers() && m.catalog.Owner.Err() != nil {
			d.logf("%s exits: %v", m.name, m.catalog.Owner.Err())
			d.kill(m)
			d.start(m)
		}
	}
}

// keepUp lets every puller hear what any other has to say.
func (d *deployment) keepUp() {
	d.pdIsUnmended = d.pdIsUnmended && slices.ContainsFunc(d.machines, func(m *machine) bool { return !m.answers() })
	for range 2 {
		for _, m := range d.machines {
			if d.tick(); m.answers() {
				if err := m.keepUp(); err != nil {
					d.logf("%s cannot beat: %v", m.name, err)
					if strings.Contains(err.Error(), "restart the pullers") {
						d.restartCluster(m.cluster)
					}
				}
			}
		}
		d.restartExited()
	}
}

// longestAbsence is just under the time for which pullers wait for one that may show that PD's etcd went back.
const longestAbsence = 74 * time.Second

// absenceLeft is for how much longer a puller may stay away.
func (d *deployment) absenceLeft() time.Duration {
	if !d.stragglers || !d.pdIsUnmended {
		return 0
	}
	return longestAbsence - tso.Sub(d.clock.Advance(0), d.unmendedTS)
}

func (d *deployment) wait() {
	if left := d.absenceLeft(); left > 10*time.Second {
		d.pass(pick(d.history, []time.Duration{5 * time.Second, left / 2, left - 5*time.Second}))
		return
	}
	d.pass(pick(d.history, []time.Duration{5 * time.Second, 2 * time.Minute}))
}

func (d *deployment) pass(duration time.Duration) {
	if d.pdIsUnmended && duration > d.absenceLeft() { // A data directory that stays away for longer counts as lost.
		if d.anyIsFrozen() {
			return
		}
		d.startAll()
	}
	d.logf("%s pass", duration)
	d.clock.Advance(duration)
	d.keepUp()
}

// call sends a request to m's puller, which may crash between its writes, or freeze there while much else happens.
func (d *deployment) call(m *machine, what string, request func(context.Context, *puller) error) (err error) {
	d.logf("%s at %s: %s", m.name, d.time(d.tick()), what)
	defer func() {
		if err != nil {
			d.logf("  %s answers: %v", m.name, err)
			d.awaitRollCall(err)
		}
	}()
	p := m.puller
	if !d.interrupts || !d.oneIn(3) {
		return request(p.life, p)
	}
	t, done := &trap{reached: make(chan struct{}), release: make(chan struct{})}, make(chan error, 1)
	t.left.Store(1 + d.random.Int32N(10))
	go func() { done <- request(context.WithValue(p.life, trapKey{}, t), p) }()
	select {
	case err := <-done:
		return err
	case <-t.reached:
	}
	d.interrupt(m, t)
	return <-done
}

// awaitRollCall sometimes lets the time pass for which a real puller would have kept a request waiting.
func (d *deployment) awaitRollCall(refusal error) {
	if strings.Contains(refusal.Error(), "waiting up to 3s") && d.oneIn(2) {
		d.pass(3 * time.Second)
	}
}

func (d *deployment) withoutInterrupts() (undo func()) {
	interrupts := d.interrupts
	d.interrupts = false
	return func() { d.interrupts = interrupts }
}

func (d *deployment) interrupt(m *machine, t *trap) {
	d.logf("%s freezes at a write", m.name)
	m.frozen = true
	defer d.withoutInterrupts()()
	defer func() {
		m.frozen = false
		close(t.release)
	}()
	if d.oneIn(2) {
		d.kill(m)
		return
	}
	for range d.random.IntN(30) {
		d.step()
	}
	d.logf("%s wakes", m.name)
}
