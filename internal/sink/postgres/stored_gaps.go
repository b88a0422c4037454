package postgres

import (
	"context"
	"encoding/json"
	"time"
)

// This file has the statements for gaps.go.

// storedGaps is a part's gaps as the progress has them. A list that is nil is not written.
type storedGaps struct {
	LeftOut [][]byte
	Waiting []storedWaiter
	AheadTS uint64
	Marks   int64
}

// storedWaiter is an element of the column waiting. The value of a delete is null.
type storedWaiter struct {
	Key      []byte    `json:"key"`
	Value    []byte    `json:"value"`
	CommitTS uint64    `json:"commit_ts"`
	Since    time.Time `json:"since"`
	// Refused says that it deletes the old row of a put that was refused, so that the key stays left out.
	Refused bool `json:"refused,omitempty"`
}

// readGaps also reports whether any part has stale rows.
func (t table) readGaps(ctx context.Context, conn *link, part int) (s storedGaps, marked bool, err error) {
	err = conn.QueryRow(ctx, "SELECT left_out, waiting, ahead_ts, marks, EXISTS (TABLE "+t.marks()+") FROM "+t.progress()+" WHERE part = $1", part).
		Scan(&s.LeftOut, &s.Waiting, &s.AheadTS, &s.Marks, &marked)
	return s, marked, err
}

// writeGaps notes the position too, if the part has a row that shows the table not to be empty.
func (t table) writeGaps(conn *link, part int, s storedGaps, partialWatermark uint64, hadRowsAt []byte) {
	conn.later("UPDATE "+t.progress()+` SET left_out = coalesce($2, left_out), waiting = coalesce(nullif($3, 'null')::json, waiting), ahead_ts = $4, marks = $5,
		partial_watermark = nullif($6::bigint, 0), had_rows_at = sha256($7) WHERE part = $1`, part, s.LeftOut, s.waitingJSON(), s.AheadTS, s.Marks, partialWatermark, hadRowsAt)
}

func (s storedGaps) waitingJSON() string {
	text, _ := json.Marshal(s.Waiting) // Every field has a JSON form.
	return string(text)
}

// carryGaps runs divide, which replaces the progress, and gives each new part the gaps of all the old.
// A waiting change stays with its part's number alone, and only if that part has had an owner, since another may have overwritten the key.
// The keys of those that are dropped are still listed as left out.
func (t table) carryGaps(ctx context.Context, conn *link, divide func() error) error {
	var (
		all     storedGaps
		waiting []byte
	)
	err := conn.QueryRow(ctx, "WITH old AS (SELECT * FROM "+t.progress()+` FOR UPDATE)
		SELECT ARRAY(SELECT DISTINCT unnest(left_out) FROM old), json_object_agg(part, waiting) FILTER (WHERE session <> 0),
			coalesce(max(greatest(ahead_ts, resume_ts)), 0), coalesce(sum(marks), 0)::bigint FROM old`).Scan(&all.LeftOut, &waiting, &all.AheadTS, &all.Marks)
	if err == nil {
		err = divide()
	}
	if err == nil {
		_, err = conn.Exec(ctx, "UPDATE "+t.progress()+` SET left_out = $1, waiting = coalesce($2::json->part::text, '[]'), ahead_ts = $3,
			marks = CASE part WHEN 0 THEN $4::bigint ELSE 0 END`, all.LeftOut, waiting, all.AheadTS, all.Marks)
	}
	return err
}

// othersReached returns the lowest of a part's watermark and the other parts', whole or partial.
func (t table) othersReached(ctx context.Context, conn *link, part int, watermark uint64) (reached uint64, _ error) {
	err := conn.QueryRow(ctx, "SELECT least($2, min(coalesce(watermark, partial_watermark, 0))) FROM "+t.progress()+" WHERE part <> $1", part, watermark).Scan(&reached)
	return reached, err
}
