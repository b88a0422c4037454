package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// format is the version of the sink's own tables, a stored format that docs/internals/sinks.md describes.
// Progress is stored in format 1 while it has nothing that a reader of that would wrongly ignore.
const format = 2

// ownDatabase holds those tables, for all the replicas at a server.
const ownDatabase = "fairfeed"

// OwnTypes is what differs between servers in the sink's own tables.
type OwnTypes struct {
	// Name holds 128 characters and compares their bytes. Text has no limit.
	Name, Text string
	// Options follows each table's columns.
	Options string
	// Time converts the column watermark.
	Time string
	// Guarded is a condition that is false, or fails, for a snapshot that is older than fairfeed.snapshot_guard.
	Guarded string
}

var ownTables = []string{"parts", "owned_tables", "stale_rows", "snapshot_guard", "replicas", "waiting_rows"}

// lastOwnTable is the one that Setup creates last.
var lastOwnTable = Name{ownDatabase, "waiting_rows"}

// OwnTables returns the statements for Dialect.Setup.
func OwnTables(types OwnTypes) []string {
	table := func(text string) string {
		return fmt.Sprintf("CREATE TABLE IF NOT EXISTS "+text+" %[3]s", types.Name, types.Text, types.Options)
	}
	return []string{
		table(`fairfeed.parts (
			subscription_id bigint NOT NULL, part integer NOT NULL, subscription %[1]s NOT NULL, session bigint NOT NULL,
			resume_ts bigint NOT NULL, watermark bigint, progress %[2]s, format integer NOT NULL,
			PRIMARY KEY (subscription_id, part))`),
		table(`fairfeed.owned_tables (
			table_schema %[1]s NOT NULL, table_name %[1]s NOT NULL,
			subscription %[1]s NOT NULL, subscription_id bigint NOT NULL, definition %[2]s NOT NULL,
			PRIMARY KEY (table_schema, table_name))`),
		table(`fairfeed.stale_rows (_fairfeed_table %[1]s NOT NULL, _fairfeed_digest %[1]s NOT NULL, PRIMARY KEY (_fairfeed_table, _fairfeed_digest))`),
		table(`fairfeed.snapshot_guard (id integer PRIMARY KEY)`),
		`CREATE OR REPLACE VIEW fairfeed.replicas AS
			SELECT subscription, watermark, ` + types.Time + ` AS watermark_time, resume_ts, subscription_id FROM (
				SELECT subscription, subscription_id, min(resume_ts) AS resume_ts,
					CASE WHEN ` + types.Guarded + ` AND count(watermark) = count(*) AND min(watermark) = max(watermark) THEN min(watermark) END AS watermark
				FROM fairfeed.parts WHERE subscription <> '' GROUP BY subscription_id, subscription) AS whole`,
		table(`fairfeed.waiting_rows (
			subscription_id bigint NOT NULL, digest %[1]s NOT NULL, physical_id bigint NOT NULL, content %[2]s NOT NULL,
			PRIMARY KEY (subscription_id, digest))`),
	}
}

// ownTable returns as much of one as DeleteByKey needs to go by the first columns of its key. A plain delete may wait for other subscriptions' rows.
func ownTable(name string, key ...string) *Table {
	t := &Table{Name: Name{ownDatabase, name}, Indexes: make([]Index, 1)}
	for i, column := range key {
		t.Columns = append(t.Columns, Column{ID: int64(i + 1), Name: column})
		t.Indexes[0].Parts = append(t.Indexes[0].Parts, IndexPart{Column: int64(i + 1)})
	}
	return t
}

func listTables(conn Conn) (map[Name]bool, error) {
	rows, err := Query(conn, "SELECT table_schema, table_name FROM information_schema.tables")
	present := make(map[Name]bool)
	for _, r := range rows {
		present[Name{r[0], r[1]}] = true
	}
	return present, err
}

// isSetUp also reads the view, since a dump from before an upgrade puts the former one back beside the newer tables.
func isSetUp(conn Conn) (present map[Name]bool, done bool, err error) {
	view := Name{ownDatabase, "replicas"}
	if present, err = listTables(conn); err != nil || !present[lastOwnTable] || !present[view] {
		return present, false, err
	}
	rows, err := Query(conn, conn.ViewText(view))
	return present, len(rows) == 0 || strings.Contains(rows[0][0], "snapshot_guard"), err
}

// setUp creates the sink's own tables if it must, and returns the names of all that the server had.
func setUp(conn Conn) (map[Name]bool, error) {
	present, done, err := isSetUp(conn)
	if err != nil || done {
		return present, err
	}
	begin, end := conn.SetupTurn()
	if err = execAll(conn, begin...); err == nil {
		present, done, err = isSetUp(conn)
	}
	if err == nil && !done {
		if err = needDatabase(conn, ownDatabase); err == nil {
			err = execAll(conn, conn.Setup()...)
		}
	}
	return present, cmp.Or(err, execAll(conn, end...))
}

// needDatabase looks first. MySQL locks all of a database to find that it exists, which can deadlock its readers with another session's DDL.
func needDatabase(conn Conn, name string) error {
	rows, err := Query(conn, "SELECT 1 FROM information_schema.schemata WHERE schema_name = "+conn.Text(name))
	if err != nil || len(rows) > 0 {
		return err
	}
	return execAll(conn, "CREATE SCHEMA IF NOT EXISTS "+conn.Quote(name))
}

// progress is what part 0 stores with each commit, as JSON.
type progress struct {
	// Step rises before and after each DDL, to no less than its timestamp. It comes first, where a commit looks for it.
	Step                uint64
	Position            []byte
	ResumeTS, Watermark uint64
	// AheadTS is how far some rows or definitions may have come. The replica is not whole until its stream is there too.
	AheadTS   uint64    `json:",omitempty"`
	HeadStart headStart `json:",omitzero"`
	LeftOut   [][]byte  `json:",omitempty"`
	// Adopted is the generation in which the tables are whole with no snapshot, because they were all adopted.
	Adopted uint64  `json:",omitempty"`
	Intent  *intent `json:",omitempty"`
	// Stale has the serials of the tables that may have stale rows.
	Stale map[string]bool `json:",omitempty"`
	// Lacking has the physical ids whose rows are not all there, nor owed. Filled has the ids of tables that are known to have rows.
	Lacking, Filled idSet `json:",omitempty"`
	// Cleared has the physical ids of a clear that Position has yet to pass. Unless that comes again, they lack rows.
	Cleared idSet `json:",omitempty"`
	// Samples has some rows of those that are filled. Spent is all that each other part stores, in case it commits and the lead does not.
	Samples samples            `json:",omitempty"`
	Spent   map[int64][]string `json:",omitempty"`
	// RewoundTS, unless 0, is where a seek has taken the tables back to, although Position is still the one from before it.
	RewoundTS uint64 `json:",omitempty"`
	// RestoredTS, unless 0, is how far the sink had come when this progress was restored. It stays until the stream reaches AheadTS, and the leftovers are gone.
	RestoredTS uint64 `json:",omitempty"`
	// Doubted has those of Lacking for which the sink asks, until their clear comes.
	Doubted idSet `json:",omitempty"`
	// Waiting says that fairfeed.waiting_rows may have some.
	Waiting bool `json:",omitempty"`
	// Doubts counts the times that the writer has added to Lacking. A comparison from before the last cannot disprove it.
	Doubts uint64 `json:",omitempty"`
	Audit  audit
	// StoreID is the cluster id of the source's store, and Skips has the words of an archive's.
	StoreID uint64   `json:",omitempty"`
	Skips   []string `json:",omitempty"`

	// parts counts the rows that there were.
	parts int
}

func (p progress) format() int {
	if len(p.Lacking) > 0 || p.RewoundTS != 0 || p.RestoredTS != 0 || p.Waiting {
		return format
	}
	return 1
}

func (p progress) holdings() destination.Holdings {
	return destination.Holdings{Positions: map[int][]byte{0: p.Position}, Together: true}
}

func readProgress(conn Conn, subscriptionID uint64) (progress, error) {
	p := progress{Stale: map[string]bool{}, Lacking: idSet{}, Filled: idSet{}, Doubted: idSet{}, Cleared: idSet{}, Samples: samples{}}
	p.Audit.Mending, p.Audit.Unequal = map[int64]destination.Differences{}, map[int64]destination.Differences{}
	rows, err := Query(conn, fmt.Sprintf("SELECT format, resume_ts, progress, part FROM fairfeed.parts WHERE subscription_id = %d ORDER BY part", subscriptionID))
	for _, r := range rows {
		if stored, err := strconv.Atoi(r[0]); err != nil || stored > format {
			return p, destination.Permanentf("fairfeed.parts has format %s, and this fairfeed reads formats up to %d", r[0], format)
		}
		reached, err := strconv.ParseUint(r[1], 10, 64)
		if err = cmp.Or(err, p.merge(r[2])); err != nil {
			return p, err
		}
		if !strings.HasPrefix(r[3], "-") { // A trigger has added the others.
			p.AheadTS, p.parts = max(p.AheadTS, reached), p.parts+1
		}
		p.spend(p.Spent)
	}
	maps.Copy(p.Lacking, p.Cleared)
	return p, err
}

// merge adds what a part has stored.
func (p *progress) merge(stored string) error {
	if err := json.Unmarshal([]byte(cmp.Or(stored, "{}")), p); err != nil {
		return destination.Permanentf("fairfeed.parts cannot be read: %w; delete the subscription's rows from it, and seek with a snapshot", err)
	}
	return nil
}

func asJSON(d Dialect, value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return d.Text(string(text))
}

func partLock(subscriptionID uint64, number int) string {
	return fmt.Sprintf("fairfeed %d/%d", subscriptionID, number)
}

// fence ends the session of whoever wrote as a part before. A server frees its lock only once its last statement is over.
func (w *writer) fence(conn Conn, number int) error {
	// Without confirm, a former owner that has just woken up would cut off its successor.
	confirm := func() error { return w.turn.Confirm(w.ctx) }
	if err := conn.Lock(partLock(w.turn.ID, number), confirm); err != nil {
		return err
	}
	return confirm()
}

// claim finds out what the former owners have left, and stores the session. The parts have fenced them.
func (w *writer) claim() error {
	present, err := setUp(w.conn)
	if err == nil {
		w.progress, err = readProgress(w.conn, w.turn.ID)
	}
	for number := len(w.parts); err == nil && number < w.progress.parts; number++ {
		if err = w.fence(w.conn, number); err == nil {
			w.progress, err = readProgress(w.conn, w.turn.ID)
		}
	}
	if err == nil {
		err = w.turn.CheckSkips(w.progress.Skips)
	}
	if err != nil {
		return err
	}
	if w.progress.StoreID, w.progress.Skips = w.env.StoreID, w.turn.Skips.Words(); w.progress.Step == 0 {
		w.progress.Step = max(w.turn.Ceiling, 1)
	}
	w.found, w.storedStep = w.progress, w.progress.Step
	for _, key := range w.progress.LeftOut {
		w.mu.leftOut.Add(key)
	}
	waiting, err := Query(w.conn, "SELECT 1"+w.ownWaiting()+" LIMIT 1")
	if w.waiting.Store(len(waiting) > 0); err == nil {
		err = execAll(w.conn, w.claimStatements()...)
	}
	if err == nil {
		err = w.resolveIntent()
	}
	if err == nil {
		err = w.loadTables(present)
	}
	if err != nil {
		return err
	}
	w.dropEarlyMarks()
	return w.loadMarks()
}

// claimStatements give the parts the watermark that readers see, so that none is shown anew.
// Readers ask by name, so that is taken from any deleted subscription which had it.
func (w *writer) claimStatements() []string {
	mine := fmt.Sprintf("subscription_id = %d", w.turn.ID)
	statements := []string{"BEGIN", fmt.Sprintf("UPDATE fairfeed.parts SET subscription = '' WHERE subscription = %s AND NOT %s", w.conn.Text(w.turn.Name), mine)}
	for number := w.progress.parts; number < len(w.parts); number++ {
		statements = append(statements, fmt.Sprintf("INSERT INTO fairfeed.parts (subscription_id, part, subscription, session, resume_ts, format) VALUES (%d, %d, %s, 0, 0, %d)",
			w.turn.ID, number, w.conn.Text(w.turn.Name), format))
	}
	if w.progress.parts > len(w.parts) {
		statements = append(statements, fmt.Sprintf("DELETE FROM fairfeed.parts WHERE %s AND part >= %d", mine, len(w.parts)),
			"UPDATE fairfeed.parts SET watermark = NULL WHERE "+mine)
	}
	return append(statements,
		fmt.Sprintf("UPDATE fairfeed.parts SET session = %d, resume_ts = %d, progress = CASE part WHEN 0 THEN %s END WHERE %s AND part >= 0",
			w.turn.Session, w.progress.ResumeTS, asJSON(w.conn, w.progress), mine),
		"COMMIT")
}

// errDisplaced ends an attempt. The next one finds out what has happened.
var errDisplaced = errors.New("the replica was restored, or another subscription has adopted its tables")

// commit ends a part's transaction. Only part 0 stores next.
func (p *part) commit(next progress, watermark uint64) error {
	stored, sameStep := "NULL", ""
	if p.number == 0 {
		stored, sameStep = asJSON(p.conn, next), fmt.Sprintf(` AND progress LIKE '{"Step":%d,%%'`, p.storedStep)
	} else if len(p.spent) > 0 {
		stored = asJSON(p.conn, map[string]any{"Spent": p.spent})
	}
	if err := cmp.Or(p.checkOutgrown(), p.begin()); err != nil {
		return err
	}
	owned, err := p.conn.Exec(fmt.Sprintf(`UPDATE fairfeed.parts SET resume_ts = %d, watermark = nullif(%d, 0), progress = %s, format = %d, subscription = %s
		WHERE subscription_id = %d AND part = %d AND session = %d AND resume_ts = %d%s`,
		next.ResumeTS, watermark, stored, next.format(), p.conn.Text(p.turn.Name), p.turn.ID, p.number, p.turn.Session, p.progress.ResumeTS, sameStep))
	if err != nil || owned == 0 {
		return cmp.Or(err, errDisplaced)
	}
	if p.inTransaction = false; p.number == 0 {
		p.storedStep = next.Step
	}
	return execAll(p.conn, "COMMIT")
}
