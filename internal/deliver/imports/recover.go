package imports

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// keptCopy is the records as a puller last had them. It lets that put back those which a restore of PD's etcd takes away.
type keptCopy struct {
	Format    int       `json:"format"`
	ClusterID uint64    `json:"cluster_id,string"`
	Records   []*Record `json:"records"`
}

// loadCopy fills known.
func (w *Watcher) loadCopy() {
	var kept keptCopy
	text, err := w.config.Copy.Load()
	if err == nil {
		err = json.Unmarshal(text, &kept)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.config.Logger.Warn("cannot read the data directory's copy of the records of imports", "error", err)
	}
	if err != nil || kept.Format != formatVersion || kept.ClusterID != w.config.Placement.ClusterID() {
		return
	}
	for _, r := range kept.Records {
		if r != nil {
			w.known[r.Name()] = r
		}
	}
}

// keepCopy stores the records whenever they change, until ctx ends. No watermark waits for it.
func (w *Watcher) keepCopy(ctx context.Context) {
	var stored []*Record
	for failing := false; ctx.Err() == nil; {
		v := w.view.Load()
		if v.knownTo != 0 && !slices.Equal(v.records, stored) {
			text, _ := json.Marshal(keptCopy{formatVersion, w.config.Placement.ClusterID(), v.records}) // It cannot fail.
			err := w.config.Copy.Store(text)
			if err == nil {
				stored = v.records
			} else if !failing {
				w.config.Logger.Warn("cannot keep a copy of the records of imports in the data directory", "error", err)
			}
			failing = err != nil
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
		}
	}
}

// recoverLost has the known records stored again that etcd lacks, unless they may have expired.
// Each that a stream may need gets a new end, since one may have passed the old at a puller that never knew of it.
func (s *session) recoverLost(ctx context.Context) error {
	var lost []*Record
	for name, r := range s.known {
		if s.records[name] == nil && s.unsaved[name] == nil {
			lost = append(lost, r)
		}
	}
	if len(lost) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	safepoint, err := s.config.Placement.Safepoint(ctx)
	if err != nil {
		return err
	}
	for _, r := range lost {
		switch {
		case max(r.From, r.Until) >= safepoint || r.Until == 0 && r.From >= s.stored.TS:
			s.config.Logger.Warn("PD's etcd has lost the record of an import, so its tables are scanned again", "record", r.Name())
			s.storeAgain(*r)
		case r.Until != 0 && r.expiry() >= safepoint: // No stream needs its end, but a tool may yet resume its tables.
			s.unsaved[r.Name()] = r
		default:
			delete(s.known, r.Name())
		}
	}
	return nil
}

func (s *session) storeAgain(r Record) {
	r.Until = 0
	s.unsaved[r.Name()] = &r
}

// recoverDamaged has a record stored in place of one that cannot be read. Unless this puller knows better, that concerns every table.
func (s *session) recoverDamaged(name string, damage error) {
	delete(s.records, name)
	digits, _, _ := strings.Cut(name, "/")
	revision, _ := strconv.ParseInt(digits, 10, 64) // The name is compared below.
	r := &Record{Source: name[len(digits):], Revision: revision, Found: true}
	switch {
	case r.Name() != name: // It is no record.
		return
	case s.known[name] != nil:
		r = s.known[name]
	case r.IsTask():
		r.Surveyed, r.LastID = true, leastID
	default:
		r.Ranges = ranges{{[]byte(schema.TableKeys.Start), []byte(schema.TableKeys.End)}}
	}
	s.config.Logger.Warn("the record of an import in PD's etcd is damaged, so the tables that it may concern are scanned again", "record", name, "error", damage)
	s.storeAgain(*r)
}
