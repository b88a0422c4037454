package editions

import (
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

func (w *world) export() {
	w.takeExport()
	if w.oneIn(2) {
		w.importLastExport()
	}
}

func (w *world) takeExport() {
	w.logf("export")
	w.exported, w.exportIsStale, w.movedSinceExport, w.restoredSinceExport = must(w.catalog.Export(w.ctx)), false, false, false
	w.exportHadSnapshot, w.exportedRecords = w.hadSnapshot, w.records()
}

// importLastExport is the recovery from a delete, or from a lost etcd.
func (w *world) importLastExport() {
	if w.exported == nil {
		return
	}
	w.delete()
	etcdIsLost := w.oneIn(2) || w.restoresEtcd
	if etcdIsLost {
		w.loseTombstone()
	}
	if w.isSink {
		w.importSink()
		return
	}
	sub := w.returnToExport()
	w.dropBackups()
	switch {
	case w.restoredSinceExport || w.exportIsStale && !w.exportHadSnapshot && (etcdIsLost || !w.hadSnapshot):
		// Nothing says that the copies want rows, or that they are behind. The manual says to empty them, and seek with a snapshot.
		w.followed, w.remembered = sub.Ranges, w.tick()
		w.emptyCopies()
		w.seekWithSnapshot(w.tick())
	case w.exportIsStale && etcdIsLost:
		w.promised.shared.set(everything, anything)
		w.promiseRefill()
	case w.exportIsStale:
		w.promised.shared.set(w.followed, absent)
		w.promiseRefill()
	default: // A refill is a change that the export does not know of.
		w.exportIsStale = sub.Edition == sub.Epoch
	}
}

// returnToExport brings the deleted subscription back as the last export has it.
func (w *world) returnToExport() *catalog.Subscription {
	if !w.restoresEtcd {
		w.exported.Current = !w.exportIsStale && w.oneIn(2)
		w.logf("import; said to be current: %t", w.exported.Current)
		return must(w.catalog.Import(w.ctx, w.exported, w.census))[0]
	}
	w.logf("restore etcd, and start the puller again")
	w.stopPuller()
	w.putRecords(w.exportedRecords)
	// The puller that noticed the restore has noted its time.
	const metaKey = "/fairfeed/catalog/meta"
	meta := new(catalogv1.Meta)
	w.check(proto.Unmarshal(must(w.etcd.Get(w.ctx, metaKey)).Kvs[0].Value, meta))
	meta.RestoredTs = w.tick()
	must(w.etcd.Put(w.ctx, metaKey, string(must(proto.Marshal(meta)))))
	w.tick()
	w.startPuller()
	return w.subscription()
}

// dropBackups follows an import. They may now be ahead of the shared copy, which no backup covers.
func (w *world) dropBackups() {
	for _, c := range w.consumers {
		c.backup, c.backupResumes = savepoint{}, false
	}
}

// promiseRefill follows an import that must mend the copies by itself. What came after the export is forgotten.
func (w *world) promiseRefill() {
	w.followed, w.remembered, w.exportIsStale = w.subscription().Ranges, w.tick(), true
	w.promised.own.set(everything, absent)
	w.promise(w.followed, wholeRow)
}

// etcdBackup is the subscription's records, as of an epoch.
type etcdBackup struct {
	records []*mvccpb.KeyValue
	epoch   uint64
}

var backedUp = []string{"/fairfeed/catalog/shapes/", "/fairfeed/catalog/live/subscriptions/"}

func (w *world) backUpEtcd() {
	w.logf("back etcd up")
	w.etcdBackup = &etcdBackup{epoch: w.subscription().Epoch, records: w.records()}
}

func (w *world) records() (records []*mvccpb.KeyValue) {
	for _, prefix := range backedUp {
		records = append(records, must(w.etcd.Get(w.ctx, prefix, clientv3.WithPrefix())).Kvs...)
	}
	return records
}

func (w *world) putRecords(records []*mvccpb.KeyValue) {
	var puts []clientv3.Op
	for _, record := range records {
		puts = append(puts, clientv3.OpPut(string(record.Key), string(record.Value)))
	}
	must(w.etcd.Txn(w.ctx).Then(puts...).Commit())
}

// restoreEtcd takes the catalog back behind some operation, and imports a current export over it.
func (w *world) restoreEtcd() {
	if w.etcdBackup == nil || w.etcdBackup.epoch == w.subscription().Epoch || !w.hadSnapshot || w.restoresEtcd {
		return
	}
	w.takeExport()
	w.delete()
	w.loseTombstone()
	w.logf("restore etcd, and import")
	w.putRecords(w.etcdBackup.records)
	must(w.catalog.Import(w.ctx, w.exported, w.census))
	w.dropBackups()
	w.promiseRefill()
}
