package merge

import (
	"cmp"
	"slices"
	"sort"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// bytesPerPositionByte keeps a snapshot's positions to a hundredth of its stream.
const bytesPerPositionByte = 100

// scannedPages is one message of a snapshot. A position counts it only from ts on, so
// that it never rests on a row or a change which its consumer may still forget.
type scannedPages struct {
	ranges      []keys.Range
	ts          uint64
	rows, bytes uint64
}

func (m *merger) noteScanned(p *piece, message *pullerv1.ReadResponse) {
	pages := scannedPages{rows: uint64(message.Rows), bytes: uint64(len(message.Changes))}
	for _, page := range message.Pages {
		pages.ranges, pages.ts = append(pages.ranges, keys.FromProto(page.Range)), max(pages.ts, page.Ts)
	}
	if len(m.exact) > 0 { // A leg's last page covers its whole span.
		pages.ranges = keys.NewSet(pages.ranges...).Intersect(m.exact)
	}
	if !p.merged.scanning { // its last page stands for all that came before
		pages.ts = max(pages.ts, m.snapshotTS)
	}
	m.snapshotTS = max(m.snapshotTS, pages.ts)
	m.scanned = slices.Insert(m.scanned, m.countedAt(pages.ts), pages)
}

// countedAt returns how many of the scanned pages a position at ts counts.
func (m *merger) countedAt(ts uint64) int {
	return sort.Search(len(m.scanned), func(i int) bool { return m.scanned[i].ts > ts })
}

// moved reports whether a checkpoint would say anything new.
func (m *merger) moved() bool {
	ts := m.reached()
	return ts > m.at.TS || m.countedAt(ts) > 0 || m.inSnapshot && len(m.at.Unscanned) == 0
}

func (m *merger) reached() uint64 { return min(m.slowest().merged.ts, m.limit) }

// affordsCheckpoint reports whether enough has been delivered since the last checkpoint to be worth a snapshot's position, which can be large.
// Checkpoints are not spaced by time alone, since a consumer whose connections are shorter than that would never get one.
func (m *merger) affordsCheckpoint() bool {
	return m.unpaidBytes <= 0 || !slices.ContainsFunc(m.pieces, func(p *piece) bool { return p.merged.scanning })
}

// checkpoint reports the position. It is the same for every piece, however far
// ahead some are, so that it promises a consumer no more than its watermark does.
func (m *merger) checkpoint() error {
	awaitedTables := m.awaitsTables()
	m.at.TS = m.reached()
	counted := m.countedAt(m.at.TS)
	var scanned []keys.Range
	for _, pages := range m.scanned[:counted] {
		scanned, m.at.Rows, m.at.Bytes = append(scanned, pages.ranges...), m.at.Rows+pages.rows, m.at.Bytes+pages.bytes
	}
	m.scanned = m.scanned[counted:]
	if (len(scanned) > 0 || awaitedTables != m.awaitsTables()) && len(m.at.Unscanned) > 0 {
		m.at.Unscanned = m.outline(m.at.Unscanned.Subtract(keys.NewSet(scanned...)))
		m.at.OwedSince = m.at.OwedSince.Only(m.at.Unscanned)
	}
	if m.inSnapshot && len(m.at.Unscanned) == 0 {
		m.inSnapshot = false
		finished := &fairfeedv1.SnapshotFinished{SnapshotTs: min(cmp.Or(m.snapshotTS, m.at.TS), m.at.TS)}
		if err := m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_SnapshotFinished{SnapshotFinished: finished}}); err != nil {
			return err
		}
	}

	at := m.at
	if m.Plain {
		at.Unscanned = m.ranges.EventCover(at.Unscanned)
	}
	// A peek has no acknowledged position to disagree with.
	at.Widened = (at.Widened || len(at.Unscanned) < len(m.at.Unscanned)) && len(at.Unscanned) > 0 && m.Plan.Reader.GetSession() != 0
	if at.Widened {
		at = at.WidenedIn(m.Plan)
	}
	token, err := position.Encode(m.Plan.Reader, at)
	if err != nil {
		return err
	}
	m.unpaidBytes = bytesPerPositionByte * len(token)
	checkpoint := &fairfeedv1.Checkpoint{Position: token, ResumeTs: m.at.TS}
	if len(m.at.Unscanned) == 0 && m.at.TS >= m.Plan.WatermarkFloor {
		checkpoint.Watermark = m.at.TS
	}
	err = m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: checkpoint}})
	if err == nil && m.Plan.ReplanTs != 0 && m.at.TS >= m.Plan.ReplanTs {
		return position.Changed()
	}
	return err
}
