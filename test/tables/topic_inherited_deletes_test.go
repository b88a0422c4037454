package tables

import (
	"regexp"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestWhatTheDeleteOfAnInheritedRowCarries(t *testing.T) {
	t.Parallel()
	const (
		rows    = "; INSERT t VALUES (1, 'first'), (2, 'second')"
		keyless = "CREATE TABLE t (n INT NOT NULL, s VARCHAR(20) NOT NULL)" + rows
		keyed   = "CREATE TABLE t (n INT, s VARCHAR(20), PRIMARY KEY (s) /*T![clustered_index] "
		dated   = "SET sql_mode = ''; CREATE TABLE t (n INT, d DATE, s TEXT, PRIMARY KEY (n, d))"
		dates   = "; INSERT t VALUES (1, '0000-00-00', 'first'), (2, '2020-01-01', 'second')"
		ranges  = " PARTITION BY RANGE (n) (PARTITION p0 VALUES LESS THAN (9), PARTITION p1 VALUES LESS THAN (99))"
		byDate  = " PARTITION BY RANGE COLUMNS (d) (PARTITION p0 VALUES LESS THAN ('1900-01-01'), PARTITION p1 VALUES LESS THAN (MAXVALUE))"
	)
	k := startTopics(t)
	for name, test := range map[string]struct {
		before, since, change string
		// want is how many records have each text.
		want map[string]int
		// stop is what the sink says if it cannot delete them.
		stop string
	}{
		"removed":   {keyless, "INSERT t VALUES (3, 'third')", "--columns '!s' --remove-table removed.t", map[string]int{"first": 0, "second": 0, "third": 2}, ""},
		"narrowed":  {keyless, "", "--where 'n < 2'", map[string]int{"first": 2, "second": 0}, ""},
		"unkeyed":   {keyed + "NONCLUSTERED */)" + rows, "", "--columns '!s'", map[string]int{"first": 0, "second": 0}, "withholds the key"},
		"clustered": {keyed + "CLUSTERED */)" + rows, "", "--columns '!s' --remove-table clustered.t", map[string]int{"first": 0, "second": 0}, "withholds the key"},
		"dropped":   {dated + dates, "DROP TABLE t", "", map[string]int{"first": 1, "second": 1}, ""},
		"halved":    {dated + ranges + dates, "ALTER TABLE t DROP PARTITION p0", "", map[string]int{"first": 1, "second": 1}, ""},
		"colliding": {dated + byDate + dates + ", (1, '1970-01-01', 'stays')", "ALTER TABLE t DROP PARTITION p0", "", map[string]int{"first": 0, "stays": 0}, "calendar"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := refillCase{k, k.createDatabase(t, name)}
			c.run("CREATE TABLE other (n INT PRIMARY KEY, s INT, x INT, y INT, z INT); " + test.before)
			c.landed()
			k.create(c.session, name, "{table}?protocol=debezium", "--snapshot=no")
			k.awaitSink(t, name, must(k.store.GetTimestamp(t.Context())))
			if test.since != "" {
				c.run(test.since)
			}
			if test.change != "" {
				k.awaitSink(t, name, c.landed())
				c.ask("change", "--force "+test.change)
			}
			if c.landed(); test.stop != "" {
				await(t, "the sink stops", func() bool { return strings.Contains(c.sinkError(), test.stop) })
				if test.change == "" {
					c.ask("pass", `'`+regexp.MustCompile(`key "(.*)" at`).FindStringSubmatch(c.sinkError())[1]+`'`)
				} else {
					c.ask("pause", "")
					c.ask("update", "--sink "+k.uri(name+".new.{table}?protocol=debezium"))
					c.ask("seek", "--force --to now --snapshot")
					c.ask("resume", "")
				}
				await(t, "the sink starts again", func() bool { return c.sinkError() == "" })
			}
			k.awaitSink(t, name, must(k.store.GetTimestamp(t.Context())))
			records := k.records(t, name+".")
			for text, want := range test.want {
				got := 0
				for _, record := range records {
					if strings.Contains(record.Key+record.Payload, `"`+text+`"`) {
						got++
					}
				}
				if got != want {
					t.Errorf("%d records have %q, want %d", got, text, want)
				}
			}
		})
	}
}

func (c refillCase) sinkError() string {
	sink := must(c.api.DescribeSubscription(c.t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: c.database})).Parts[0].Sink
	if sink.GetState() != fairfeedv1.SinkStatus_STOPPED {
		return ""
	}
	return sink.LastError
}
