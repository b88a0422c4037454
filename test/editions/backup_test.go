package editions

import "github.com/fairfeed/fairfeed/internal/control/catalog"

func (w *world) export() {
	w.takeExport()
	if w.oneIn(2) {
		w.importLastExport()
	}
}

func (w *world) takeExport() {
	w.logf("export")
	w.exported, w.exportIsStale, w.movedSinceExport, w.restoredSinceExport = must(w.catalog.ExportPage(w.ctx, nil)), false, false, false
	if w.exportHadSnapshot = w.hadSnapshot; w.restoresEtcd {
		w.exportedVolume = w.cluster.backUp()
	}
}

// importLastExport is the recovery from a delete, or from a lost etcd.
func (w *world) importLastExport() {
	if w.exported == nil {
		return
	}
	if w.isSink {
		w.importSink()
		return
	}
	sub := w.returnToExport()
	w.dropBackups()
	switch {
	case w.restoredSinceExport || w.exportIsStale && !w.exportHadSnapshot && !w.hadSnapshot:
		// Nothing says that the copies want rows, or that they are behind. The manual says to empty them, and seek with a snapshot.
		w.followed, w.remembered = sub.Ranges, w.tick()
		w.emptyCopies()
		w.seekWithSnapshot(w.tick())
	case w.exportIsStale:
		w.promised.shared.set(w.followed, absent)
		w.promiseRefill()
	default: // A refill is a change that the export does not know of.
		w.exportIsStale = w.wasRefilled(sub)
	}
}

// returnToExport takes the subscription away, and brings it back as the last export has it.
func (w *world) returnToExport() *catalog.Subscription {
	switch {
	case w.restoresEtcd:
		w.replaceEtcd(w.exportedVolume)
		must(w.catalog.Claim(w.ctx, nil, w.census))
		return w.subscription()
	case w.oneIn(4):
		w.replaceEtcd(nil)
	default:
		w.delete()
	}
	w.logf("import")
	return must(w.catalog.Import(w.ctx, w.exported, w.census))[0]
}

// replaceEtcd restores a volume, or loses it if that is nil, while the puller is down.
func (w *world) replaceEtcd(backup volume) {
	w.logf("etcd is replaced; by an empty one: %t", backup == nil)
	w.kill()
	w.running.Wait()
	for _, c := range w.consumers {
		w.crash(c)
	}
	w.cluster.restore(backup)
	w.startPuller()
}

// loseEverything leaves only the store's rows, and the copies.
func (w *world) loseEverything() {
	w.logf("PD's etcd and the data directory are lost")
	w.kill()
	w.pd.restore(nil)
	w.dataDir = new(disk)
	w.replaceEtcd(nil)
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

func (w *world) backUpEtcd() {
	w.logf("back etcd up")
	w.backup, w.backupEpoch = w.cluster.backUp(), w.subscription().Epoch
}

// restoreEtcd takes the catalog back behind some operation, and imports a current export over it.
func (w *world) restoreEtcd() {
	if w.backup == nil || w.backupEpoch == w.subscription().Epoch || w.restoresEtcd {
		return
	}
	w.takeExport()
	w.replaceEtcd(w.backup)
	w.logf("import")
	sub := must(w.catalog.Import(w.ctx, w.exported, w.census))[0]
	w.exportIsStale = w.wasRefilled(sub)
	w.dropBackups()
}

// wasRefilled allows for a backup so young that it passes for the original, and gets no epoch at all.
func (w *world) wasRefilled(sub *catalog.Subscription) bool {
	return sub.Edition > w.exported.Subscriptions[0].Epoch
}
