package sqlfront

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/fairfeed/fairfeed/lab/mysqlserver"
	"github.com/fairfeed/fairfeed/lab/sqlfront/binlog"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// replica is a MySQL that applies the log only as far as it is told to.
// Its first failure ends ctx, and after that its methods return nothing.
type replica struct {
	ctx    context.Context
	fail   context.CancelCauseFunc
	server *mysqlserver.Server
	// session and log are the bridge's alone. The replica's own log has only what session writes.
	session *sql.Conn
	log     *binlog.Reader

	// allowed is the end of the last transaction that the bridge is done with.
	allowed atomic.Pointer[binlog.Position]
	mu      sync.Mutex
	at      binlog.Position
}

func newReplica(ctx context.Context, fail context.CancelCauseFunc, server *mysqlserver.Server, source *net.TCPAddr) (_ *replica, err error) {
	r := &replica{ctx: ctx, fail: fail, server: server}
	r.allowed.Store(&binlog.Position{})
	if r.session, err = server.DB.Conn(ctx); err != nil {
		return nil, err
	}
	host := source.IP.String()
	if source.IP.IsUnspecified() {
		host = "127.0.0.1"
	}
	r.query("SET sql_mode = 'ALLOW_INVALID_DATES'")
	r.query("CHANGE REPLICATION SOURCE TO SOURCE_HOST = ?, SOURCE_PORT = ?, SOURCE_USER = 'root', SOURCE_CONNECT_RETRY = 1", host, source.Port)
	r.query("START REPLICA IO_THREAD")
	r.log, err = binlog.Open(server.DataDir, firstLog)
	return r, err
}

// advance applies the log up to a position, unless it is there already.
func (r *replica) advance(to binlog.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if to.File < r.at.File || to.File == r.at.File && to.Offset <= r.at.Offset {
		return
	}
	r.at = to
	db := r.server.DB
	r.ask(db, "START REPLICA SQL_THREAD UNTIL SOURCE_LOG_FILE = ?, SOURCE_LOG_POS = ?", to.File, to.Offset)
	r.ask(db, "DO SOURCE_POS_WAIT(?, ?)", to.File, to.Offset)
	r.ask(db, "STOP REPLICA SQL_THREAD")
	for _, status := range r.ask(db, "SHOW REPLICA STATUS") {
		if status["Relay_Source_Log_File"] != to.File || status["Exec_Source_Log_Pos"] != fmt.Sprint(to.Offset) {
			r.fail(fmt.Errorf("the replica stopped at %s, not at %v: %s", status["Exec_Source_Log_Pos"], to, status["Last_Error"]))
		}
	}
}

// result is a row of an answer, as text by the column's name. It lacks those that are NULL.
type result map[string]string

type querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

func (r *replica) query(query string, args ...any) []result { return r.ask(r.session, query, args...) }

func (r *replica) ask(q querier, query string, args ...any) []result {
	results, err := collect(q.QueryContext(r.ctx, query, args...))
	if errors.Is(err, mysql.ErrInvalidConn) { // It is crashing, and once it has, its log gives the better reason.
		select {
		case <-r.ctx.Done():
		case <-time.After(5 * time.Second):
		}
	}
	if err != nil {
		r.fail(fmt.Errorf("the replica failed at %.200q: %w", query, err))
	}
	return results
}

func collect(rows *sql.Rows, err error) (results []result, _ error) {
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	if err != nil {
		return nil, err
	}
	cells := make([]any, len(names))
	for i := range cells {
		cells[i] = new(sql.NullString)
	}
	for rows.Next() {
		if err := rows.Scan(cells...); err != nil {
			return nil, err
		}
		row := result{}
		for i, name := range names {
			if cell := cells[i].(*sql.NullString); cell.Valid {
				row[name] = cell.String
			}
		}
		results = append(results, row)
	}
	return results, rows.Err()
}

// one is query for an answer of one row.
func (r *replica) one(query string, args ...any) result {
	for _, row := range r.query(query, args...) {
		return row
	}
	return nil
}

// weigh is a tidbenc.Weigher.
func (r *replica) weigh(collation, text string) string {
	charset, _, _ := strings.Cut(collation, "_")
	return r.one(fmt.Sprintf("SELECT WEIGHT_STRING(CONVERT(? USING %s) COLLATE %s) AS weight", charset, collation), text)["weight"]
}

// rows returns a table's, whose visible columns and partitions are given. It passes them through the
// replica's own log, since the text of a SELECT rounds FLOAT and loses the types inside JSON.
func (r *replica) rows(n name, columns []tidbenc.Column, partitions []tidbenc.Partition) (images []binlog.Image) {
	var list []string
	keepNothing := "ALTER TABLE sys.passing ENGINE = BLACKHOLE"
	for _, c := range columns {
		if list = append(list, quote(c.Name.O)); c.DefaultIsExpr { // that engine has none
			keepNothing += ", ALTER " + quote(c.Name.O) + " DROP DEFAULT"
		}
	}
	all := fmt.Sprintf("SELECT %s FROM %s", strings.Join(list, ", "), n)
	r.query("DROP TABLE IF EXISTS sys.passing")
	r.query("CREATE TABLE sys.passing " + all + " LIMIT 0")
	r.query(keepNothing)
	for i := range max(len(partitions), 1) {
		from := all
		if len(partitions) > 0 {
			from += " PARTITION (" + quote(partitions[i].Name.O) + ")"
		}
		r.query("INSERT INTO sys.passing " + from)
		// This marks the end of the rows, of which there may be none.
		const last = "TRUNCATE sys.passing"
		r.query(last)
		for {
			txn, err := r.log.Next(r.ctx)
			if err != nil {
				r.fail(err)
				return nil
			}
			if txn.Statement != nil && txn.Statement.Text == last {
				break
			}
			for _, rows := range txn.Rows {
				changes, err := rows.Decode(columns)
				if err != nil {
					r.fail(err)
				}
				for _, c := range changes {
					images = append(images, binlog.Image{Row: c.After.Row, Partition: i})
				}
			}
		}
	}
	return images
}

// cascades returns, for each table, those whose rows change through a foreign key when its own do.
func (r *replica) cascades() map[name][]name {
	children := map[name][]name{}
	for _, key := range r.query(`SELECT * FROM information_schema.referential_constraints
		WHERE update_rule IN ('CASCADE', 'SET NULL') OR delete_rule IN ('CASCADE', 'SET NULL')`) {
		parent := name{key["UNIQUE_CONSTRAINT_SCHEMA"], key["REFERENCED_TABLE_NAME"]}
		children[parent] = append(children[parent], name{key["CONSTRAINT_SCHEMA"], key["TABLE_NAME"]})
	}
	return children
}
