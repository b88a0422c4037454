package replicas

import (
	"cmp"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/mysql/expression"
)

var (
	expressionSeed  = flag.Uint64("expression-seed", 1, "the seed of the random expressions")
	expressionCount = flag.Int("expressions", 400, "how many random expressions to compare")
)

type operand struct {
	sqlType string
	column  *fairfeedv1.Column
	values  string
}

var operands = []operand{
	{"bigint", number("i"), "0|1|-1|7|-25|255|20240229|3000000000|NULL|3|15"},
	{"int", typed("n", fairfeedv1.Column_INT), "0|1|2|-1|3|5|NULL"},
	{"int unsigned", &fairfeedv1.Column{Name: "u", Type: fairfeedv1.Column_INT, Unsigned: true}, "30|4294967295|256|NULL"},
	{"decimal(12,4)", scaled("d", fairfeedv1.Column_DECIMAL, 12, 4), "0|1.5|-2.5|12345678.1234|0.0001|NULL|2.5|99.995"},
	{"decimal(40,20)", scaled("w", fairfeedv1.Column_DECIMAL, 40, 20), "1.23456789012345678901|-0.00000000000000000001|3"},
	{"decimal(65,30)", scaled("x", fairfeedv1.Column_DECIMAL, 65, 30), "0.123456789012345678901234567895|7"},
	{"double", typed("f", fairfeedv1.Column_DOUBLE), "0|1.5|-2.5|1e20|1e-7|0.1|123456789.123|NULL|2.5"},
	{"varchar(200)", text("s", "utf8mb4_bin"), `''|'abc'|'Abc '|'straße'|'İıſ'|'😀x'|'12abc'|' 1e3'|'2024-02-30'|'a,b,c'|'1.2.3.4'|NULL|'2.5'`},
	{"varchar(200) COLLATE utf8mb4_general_ci", text("c", "utf8mb4_general_ci"), "'abc'|'ABC'|'é'|'b '|NULL"},
	{"enum('z','b')", choice(fairfeedv1.Column_ENUM, "z", "b"), "'z'|'b'|NULL"},
	{"date", typed("day", fairfeedv1.Column_DATE), "'2024-02-29'|'0000-00-00'|'1000-01-01'|'9999-12-31'|'2023-01-01'|NULL|'2021-01-31'"},
	{"datetime", typed("at", fairfeedv1.Column_DATETIME), "'2024-02-29 23:59:59'|'0000-00-00'|'2040-05-06 07:08:09'|NULL|'1960-01-01'"},
	{"datetime(6)", scaled("exactly", fairfeedv1.Column_DATETIME, 26, 6), "'2024-02-29 23:59:59.999999'|'2040-05-06 07:08:09.5'|NULL|'2023-01-01'"},
	{"json", typed("j", fairfeedv1.Column_JSON), `'{"a": 10}'|'{"a": "10"}'|'{"a": "x"}'|'{"a": true}'|'{"a": false}'|'{"a": null}'|'{"a": 1.5}'|` +
		`'{"a": [1, "x", {"b": 2}]}'|'{"a": {"a": 1, "cc": [1]}}'|'{"a": "é\\"\\n😀"}'|'{"a": ""}'|'{"a": -3}'|'{"a": "B"}'|'{}'|'[1, 2]'|NULL|'"s"'`},
}

// The functions that TiDB allows in a generated column and that take plain arguments.
const functions = `abs ceil floor round sign sqrt exp ln log2 sin crc32 hex bin oct bit_count isnull truncate pow mod format greatest least
	coalesce ifnull nullif if upper lower length char_length bit_length trim ltrim rtrim reverse ascii md5 sha1 sha2 quote to_base64 unhex
	inet_aton is_ipv4 left right substr concat concat_ws strcmp instr locate find_in_set field regexp_like regexp_substr regexp_replace lpad rpad
	substring_index replace conv elt from_days from_unixtime unix_timestamp sec_to_time date time year quarter month week weekofyear yearweek
	dayofmonth dayofweek dayofyear weekday last_day to_days to_seconds hour minute second microsecond datediff timediff date_format str_to_date
	json_extract json_unquote json_type json_length json_depth json_keys json_pretty json_contains json_object json_merge_patch`

// Each ? is an operand.
var forms = []string{
	"(? + ?)", "(? - ?)", "(? * ?)", "(? / ?)", "(? DIV ?)", "(? % ?)", "(? & ?)", "(? >> ?)", "-(?)", "(? + ? * ? = ?)",
	"(? = ?)", "(? < ?)", "(? <=> ?)", "(? AND ?)", "(NOT ?)", "(? IS NULL)", "(? IS NOT NULL)", "(? LIKE ?)", "(? REGEXP ?)", "(? IN (?,?))", "(? BETWEEN ? AND ?)",
	"(CASE WHEN ? THEN ? ELSE ? END)", "(CASE ? WHEN ? THEN ? END)",
	"CAST(? AS SIGNED)", "CAST(? AS UNSIGNED)", "CAST(? AS DECIMAL(10, 2))", "CAST(? AS DOUBLE)", "cast(? as char charset utf8mb4)", "CAST(? AS DATE)", "CAST(? AS DATETIME)",
	"DATE_ADD(?, INTERVAL ? MONTH)", "(? - interval ? second)", "timestampdiff(MONTH, ?, ?)", "timestampdiff(SECOND, ?, ?)",
	"date_format(?, '%Y-%m %j %v %T %f')", "json_extract(?, '$.a')", "json_extract(?, '$.a[0]')", "json_extract(?, '$.a[last]')", "sha2(?, 256)",
}

func TestMariaDBGetsOnlyTheExpressionsThatItComputesAsMySQLDoes(t *testing.T) {
	t.Parallel()
	source, servers := &fairfeedv1.Table{}, [2]*sql.Conn{fillOperands(t, mySQL), fillOperands(t, mariaDB)}
	atoms := []string{"2", "-1", "0.5", "NULL", "'b'", "'B%'", "''", "'2024-02-29'"}
	for _, o := range operands {
		source.Columns, atoms = append(source.Columns, o.column), append(atoms, "`"+o.column.Name+"`")
	}
	// compare reports whether MariaDB would get it, and MySQL can compute it.
	compare := func(target operand, text string) bool {
		c := proto.CloneOf(target.column)
		c.GeneratedExpression, source.VirtualColumns = text, []*fairfeedv1.Column{c}
		rewritten, ok := expression.ForMariaDB(source, c)
		if !ok {
			return false
		}
		want, err := computeColumn(t, servers[0], target.sqlType, text)
		if err != nil {
			return false
		}
		got, err := computeColumn(t, servers[1], typeIn(mariaDB, target), expression.WithoutCharsets(rewritten))
		for i := range want {
			if err != nil || got[i] != want[i] {
				t.Errorf("%s AS (%s): row %d is %v in MySQL, and %v in MariaDB (%v)", target.sqlType, text, i, want[i], got[min(i, len(got)):min(i+1, len(got))], err)
				return false
			}
		}
		return true
	}
	for _, usual := range []string{
		"d `d` * `n` / 100", "i json_extract(`j`, _utf8mb4'$.a')", "i json_unquote(json_extract(`j`, _utf8mb4'$.a'))", "j json_extract(`j`, _utf8mb4'$.a')",
		"s json_unquote(json_extract(`j`, _utf8mb4'$.a'))", "c lower(concat(`s`, _utf8mb4' isn''t ', `i`))", "day date(`exactly`)", "s md5(`c`)",
		"at DATE_ADD(`at`, INTERVAL -30 DAY)", "i if(`at` IS NULL AND `e` IN (_utf8mb4'z',_utf8mb4'y'), `i` % 16, NULL)", "n `day` > _utf8mb4'2024-01-01'",
	} {
		like, text, _ := strings.Cut(usual, " ")
		if !compare(operands[slices.IndexFunc(operands, func(o operand) bool { return o.column.Name == like })], text) {
			t.Errorf("MariaDB must get %s", text)
		}
	}
	random, all, pool := rand.New(rand.NewPCG(*expressionSeed, 0)), slices.Clone(forms), slices.Clone(atoms)
	for function := range strings.FieldsSeq(functions) {
		all = append(all, function+"(?)", function+"(?, ?)", function+"(?, ?, ?)")
	}
	for compared := 0; compared < *expressionCount; {
		text := all[random.IntN(len(all))]
		for strings.Contains(text, "?") {
			from := [][]string{atoms, atoms, pool}[random.IntN(3)]
			text = strings.Replace(text, "?", from[random.IntN(len(from))], 1)
		}
		if len(text) < 120 && compare(operands[random.IntN(len(operands))], text) {
			compared, pool = compared+1, append(pool, text)
		}
	}
}

func typeIn(kind string, o operand) string {
	if kind == mariaDB && o.sqlType == "json" {
		return "longtext"
	}
	return o.sqlType
}

func fillOperands(t *testing.T, kind string) *sql.Conn {
	columns, rows := []string{"id int PRIMARY KEY"}, make([]string, 120)
	for _, o := range operands {
		columns = append(columns, o.column.Name+" "+typeIn(kind, o))
	}
	for i := range rows {
		row := []string{fmt.Sprint(i)}
		for _, o := range operands {
			values := strings.Split(o.values, "|")
			row = append(row, values[i%len(values)])
		}
		rows[i] = "(" + strings.Join(row, ", ") + ")"
	}
	conn := must(startServer(t, kind).db.Conn(t.Context()))
	t.Cleanup(func() { _ = conn.Close() })
	must(conn.ExecContext(t.Context(), "SET NAMES utf8mb4, sql_mode = ''; CREATE DATABASE operands COLLATE utf8mb4_bin; USE operands;"+
		"CREATE TABLE t ("+strings.Join(columns, ", ")+"); INSERT t VALUES "+strings.Join(rows, ", ")))
	return conn
}

func computeColumn(t *testing.T, conn *sql.Conn, sqlType, text string) (values []sql.NullString, _ error) {
	if _, err := conn.ExecContext(t.Context(), "ALTER TABLE t ADD v "+sqlType+" AS ("+text+") VIRTUAL"); err != nil {
		return nil, err
	}
	defer func() { must(conn.ExecContext(t.Context(), "ALTER TABLE t DROP v")) }()
	rows, err := conn.QueryContext(t.Context(), "SELECT cast(v AS binary) FROM t ORDER BY id")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var value sql.NullString
		must(0, rows.Scan(&value))
		if n, err := strconv.ParseFloat(value.String, 64); sqlType == "double" && err == nil { // Each server prints them in its own way.
			value.String = fmt.Sprint(cmp.Or(n, 0))
		}
		values = append(values, value)
	}
	return values, rows.Err()
}
