package tables

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/tidb/condition"
)

const words = `''|'a'|'A'|'a '|'á'|'Ä'|'ab'|'a b'|'b'|'ß'|'ss'|'s'|'it''s'|'it\'s'|'a\\'|'Ж'|'ж'|'й'|'и'|'日本'|'10'|'9'|'a-b'|'a_b'|'Ł'|'l'|'ø'|'o'|'ї'|'і'|'😀'|'😁'|'й'`

// families has types whose columns can be compared, the values that they hold, and further constants.
var families = []struct{ types, values, constants string }{
	{"BIGINT|DECIMAL(30,2)", "0|1|-1|10|-10|9|9223372036854775807|-9223372036854775808", "-0|0.5|-.5|9.999|+1.00|'10'|1e1|TRUE|9223372036854775808|18446744073709551616"},
	{"BIGINT UNSIGNED|BIT(64)", "0|1|255|18446744073709551615", "18446744073709551614|256"},
	{"DECIMAL(10,3)|DOUBLE|FLOAT", "0|0.1|-0.1|0.5|-0.125|-0.12|100|-100", "1e-1|-1E2|0.1000"},
	{"DATE|DATETIME(3)", "'2024-02-29'|'1999-12-31'", "'2024-02-29 00:00:00.001'|'2024-2-29 00:00:00'|'1999-12-30 23:59:59'"},
	{"TIME(2)", "'00:00:00'|'-01:00:00.5'|'100:00:00'", "'-01:00:00'|'99:59:59.99'"},
	{"YEAR", "1999|2024", "2000|'2024'"},
	{"VARBINARY(9)", words, "0x61|x'6120'"},
	{"VARCHAR(9) COLLATE utf8mb4_bin|TEXT COLLATE utf8mb4_bin", words, `"a"`},
	{"VARCHAR(9) COLLATE utf8mb4_0900_bin", words, "'c'"},
	{"VARCHAR(9) COLLATE utf8mb4_general_ci", words, "'c'"},
	{"VARCHAR(9) COLLATE utf8mb4_unicode_ci", words, "'c'"},
	{"VARCHAR(9) COLLATE utf8mb4_0900_ai_ci", words, "'c'"},
	{"ENUM('z','a') COLLATE utf8mb4_bin|SET('z','a') COLLATE utf8mb4_bin", "'z'|'a'", "'m'|'A'"},
}

func TestConditionsPickTheRowsThatMySQLDoes(t *testing.T) {
	t.Parallel()
	const rows = 60
	f, random := startFront(t), rand.New(rand.NewPCG(*seed, 2))
	pick := func(choices ...string) string {
		all := strings.Split(strings.Join(choices, "|"), "|")
		return all[random.IntN(len(all))]
	}
	definition, tuples, columns := "id INT AUTO_INCREMENT PRIMARY KEY", slices.Repeat([]string{"NULL"}, rows), make([][]string, len(families))
	for i, family := range families {
		for j, sqlType := range strings.Split(family.types, "|") {
			columns[i] = append(columns[i], fmt.Sprintf("c%d_%d", i, j))
			definition += ", " + columns[i][j] + " " + sqlType
			for row := range tuples {
				tuples[row] += ", " + pick(family.values, "NULL")
			}
		}
	}
	s := f.createDatabase(t, "shop")
	s.run("CREATE TABLE t (" + definition + "); INSERT INTO t VALUES (" + strings.Join(tuples, "), (") + ")")
	s.landed()
	f.subscribe(t, "all", "shop")
	var events []client.Event
	for stream := f.openCopy(t, "all", client.Options{Peek: true}).stream; len(events) == 0 || events[len(events)-1].Watermark == 0; {
		events = append(events, must(stream.Next(t.Context())))
	}

	var generate func(depth int) string
	generate = func(depth int) string {
		i := random.IntN(len(families))
		column, constant := pick(columns[i]...), func() string { return pick(families[i].values, families[i].constants, "NULL") }
		listed := families[i].values + "|NULL"
		if families[i].types == "TIME(2)" { // MySQL finds no time in a list that has NULL.
			listed = families[i].values
		}
		return []func() string{
			func() string {
				return column + pick(" = |<>|!=|<|<=|>|>=|<=>") + pick(constant(), constant(), pick(columns[i]...))
			},
			func() string { return constant() + pick(" = | < | >= ") + column },
			func() string {
				return column + pick(" IN (| not in (") + pick(families[i].values) + "," + pick(listed) + ")"
			},
			func() string { return column + pick(" IS NULL| is not null") },
			func() string {
				return column + pick(" BETWEEN | not between ") + pick(listed) + " AND " + pick(listed)
			},
			func() string {
				if families[i].values != words {
					return generate(depth)
				}
				piece := func() string {
					return strings.Trim(pick(`'%'|'%'|'_'|'\_'|''|''`, strings.ReplaceAll(words, `|'a\\'`, "")), "'")
				}
				return column + pick(" LIKE '| not like '") + piece() + piece() + piece() + "'"
			},
			func() string { return "(" + generate(depth+1) + pick(") IS TRUE|) is not true") },
			func() string { return "NOT " + generate(depth+1) },
			func() string { return "(" + generate(depth+1) + ")" },
			func() string { return generate(depth+1) + pick(" AND | or ") + generate(depth+1) },
		}[random.IntN(max(10-depth, 6))]()
	}
	var texts []string
	for n := range 3000 {
		if texts = append(texts, generate(0)); n%2 == 0 {
			texts[n] += pick(" AND | OR ") + generate(0)
		}
	}
	for i, family := range families {
		if family.values == words {
			texts = append(texts, columns[i][0]+" LIKE '😀%'", columns[i][0]+" LIKE '😁%'")
		}
	}
	for failures, n := 0, 0; n < len(texts) && failures < 20; n++ {
		text := texts[n]
		got := map[string]bool{}
		for _, event := range events {
			var matches func([]client.Value) bool
			for row, err := range event.Rows() {
				if check(t, err); matches == nil {
					matches = must(new(condition.Binder).Bind(must(condition.Parse(text)), row.Table.Columns))
				}
				if matches(row.Values) {
					got[row.Values[0].String()] = true
				}
			}
		}
		want := s.query("SELECT id FROM t WHERE " + text)
		if len(got) != len(want) || slices.ContainsFunc(want, func(id []string) bool { return !got[id[0]] }) {
			failures++
			t.Errorf("%s picks %d rows, and in MySQL %d", text, len(got), len(want))
		}
	}
}
