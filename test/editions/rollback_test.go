package editions

import (
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/front/admin"
)

// In other histories some data directory has seen all that PD's backup lacks, and puts it back. Here the one that is left only shows that something is missing.
func TestTwoClustersSurviveAWitnessThatMissedTheLastChanges(t *testing.T) {
	for seed := range uint64(max(*clusterSeeds/8, 8)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			d := newDeployment(catalog.Stepped(t.Context()), seed)
			defer d.close()
			d.report(t, play(func() {
				d.run(seed, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 40})
				d.rollBackPastTheWitness()
			}))
		})
	}
}

func (d *deployment) rollBackPastTheWitness() {
	defer d.withoutInterrupts()()
	d.backUp()
	d.recover()
	d.keepUp()
	witness, sub := d.anySubscription()
	if witness == nil {
		return
	}
	d.logf("%s: export, and a copy of its data directory", witness.name)
	export, dataDir := must(witness.catalog.ExportPage(d.ctx, nil)), copyOf(witness.dataDir)
	for range 3 {
		d.change()
		d.recover()
	}
	d.logf("every etcd is restored, and that copy is the only data directory")
	for _, m := range d.machines {
		d.kill(m)
		m.dataDir = new(disk)
	}
	for _, etcd := range d.etcds {
		etcd.restore(d.backups[len(d.backups)-1][etcd])
	}
	d.tick()
	witness.dataDir, d.pdIsUnmended, export.Claim = dataDir, true, true
	d.startAll()
	d.keepUp()
	_ = send(d, witness, "import that export", (*admin.Service).ImportSubscriptions, export)
	d.makeRun(witness, sub.Name, new(10))
}
