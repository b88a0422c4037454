package tables

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	redigo "github.com/gomodule/redigo/redis"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

var (
	soak     = flag.Duration("soak", 0, "play TPC-C, DDLs and kills for so long, in four rounds, into Iceberg, OpenSearch and Redis")
	soakLake = flag.Bool("soak-lake", true, "include Iceberg, whose comparisons take the longest")
)

// soaked is a destination whose server gets killed.
type soaked struct {
	sinkTarget
	restart func()
}

// soakDDLs can be played over and over. # is a number that rises.
var soakDDLs = []string{
	"ALTER TABLE district ADD c INT DEFAULT #", "ALTER TABLE stock ADD extra INT", "UPDATE stock SET extra = # WHERE s_i_id % 50 = 0",
	"CREATE TABLE next LIKE copied; INSERT next SELECT i_id, i_price + # FROM item WHERE i_id % 9 = # % 9; RENAME TABLE copied TO old, next TO copied; DROP TABLE old",
	"ALTER TABLE district RENAME COLUMN c TO d", "TRUNCATE history", "ALTER TABLE copied MODIFY price DECIMAL(12,3)", "DELETE FROM copied WHERE id % 3 = 0",
	"ALTER TABLE stock DROP extra", "ALTER TABLE copied MODIFY price DECIMAL(10,2)", "ALTER TABLE district DROP d",
}

func TestDestinationsOutlastTPCCAndKills(t *testing.T) {
	if *soak == 0 {
		t.Skip("it runs only with -soak")
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	var kills []string
	for at := 30; at < 3*int(soak.Seconds()); at += 40 {
		kills = append(kills, fmt.Sprintf("{at_s: %d, do: kill_puller, pullers: [%d]}, {at_s: %d, do: restart_puller, pullers: [%[2]d]}", at, random.IntN(3), at+8))
	}
	f := startLab(t, "--set", "pullers.count=3", "--set", "duration_s=86400", "--set", "store.history_retention_s=3600", "--set", "timeline=["+strings.Join(kills, ", ")+"]",
		"--set", fmt.Sprintf("pullers.flags=[--sink-secrets, %q]", writeS3Secrets(t))).addFront(t)
	s := f.createDatabase(t, "tpcc")
	all := startSoaked(t)
	if *soakLake {
		all["lake"] = startSoakedLake(t, s)
	}
	s.run("CREATE TABLE copied (id INT PRIMARY KEY, price DECIMAL(10,2))")
	s.landed()
	for name, to := range all {
		f.expect(t, fmt.Sprintf("until fairfeed subscription create %s --timeout 2m --table 'tpcc.*' --sink '%s'; do sleep 1; done", name, to.uri))
	}
	tpcc := func(arguments string) {
		arguments = fmt.Sprintf("tpcc --host %s --port %s --db tpcc --warehouses 1 %s", f.host, f.port, arguments)
		output, err := exec.Command(testtool.Find(t, "go-tpc"), strings.Fields(arguments)...).CombinedOutput()
		t.Logf("%v: %s", err, output[max(len(output)-100, 0):])
	}
	tpcc("prepare --no-check")
	prepared := s.landed()
	await(t, "Redis has the rows", func() bool { return min(all["redis"].watermark(), all["with-del"].watermark()) >= prepared })
	all["with-del"].rows()
	for round, ddls := 0, 0; round < 4; round++ {
		ctx, cancel := context.WithTimeout(t.Context(), *soak/4)
		var work sync.WaitGroup
		work.Go(func() { tpcc(fmt.Sprintf("run --threads 1 --ignore-error --time %s", *soak/4)) })
		for name, to := range all {
			work.Go(func() {
				for wait.Sleep(ctx, 30*time.Second+rand.N(50*time.Second)) {
					t.Log("killing the server of", name)
					to.restart()
				}
			})
		}
		for ; wait.Sleep(ctx, 15*time.Second); ddls++ {
			s.run(strings.ReplaceAll(soakDDLs[ddls%len(soakDDLs)], "#", fmt.Sprint(ddls)))
		}
		work.Wait()
		cancel()
		ts, want := s.landed(), slices.Sorted(slices.Values(s.lines()))
		for _, name := range slices.Sorted(maps.Keys(all)) {
			await(t, name+" has a watermark", func() bool { return all[name].watermark() >= ts })
			got := slices.Sorted(slices.Values(all[name].rows()))
			if t.Logf("after round %d and %d DDLs, %s has %d rows of %d", round, ddls, name, len(got), len(want)); !slices.Equal(got, want) {
				i := 0
				for i < min(len(got), len(want))-1 && got[i] == want[i] {
					i++
				}
				t.Errorf("%s has\n%s, want\n%s", name, got[i], want[i])
			}
		}
	}
}

func startSoakedLake(t *testing.T, s *session) soaked {
	seaweed := startSeaweed(t)
	lake := startSpark(t).inSeaweed(t, seaweed)
	return soaked{sinkTarget{
		uri:       seaweed.uri("tpcc", seaweed.s3, seaweed.catalog) + "format=iceberg&flush-interval=2s&compact-interval=30s&retain=2m",
		watermark: func() uint64 { return lake.watermark("lake") }, rows: func() []string { return lake.lines(s.database) },
	}, func() { seaweed.kill(); seaweed.start() }}
}

func startSoaked(t *testing.T) map[string]soaked {
	search, redis, cache := startSearch(t), startRedis(t, "--appendonly", "yes"), startRedis(t, "--appendonly", "yes")
	return map[string]soaked{
		"search": {sinkTarget{
			uri:       "opensearch://" + search.address + "/tpcc-{table}?parts=2",
			watermark: func() uint64 { return search.watermark("tpcc-{table}") }, rows: func() []string { return search.lines("tpcc-") },
		}, func() { search.kill(); search.start() }},
		"redis": {sinkTarget{
			uri:       "redis://" + redis.address + "?set=row:{table}:{key}",
			watermark: func() uint64 { return redis.watermark("redis") },
			rows:      func() []string { return slices.Collect(maps.Values(keptRows(redis))) },
		}, func() { redis.kill(); redis.start() }},
		"with-del": {sinkTarget{
			uri:       "redis://" + cache.address + "?del=row:{table}:{key}",
			watermark: func() uint64 { return cache.watermark("with-del") },
			rows:      func() []string { return readThrough(t, cache, keptRows(redis)) },
		}, func() { cache.kill(); cache.start() }},
	}
}

// eachValue visits the keys under row:, which are too many for one request.
func (s *redisServer) eachValue(visit func(key string, value []byte)) {
	for some := range slices.Chunk(s.keys("row:*"), 10_000) {
		for i, value := range must(redigo.ByteSlices(s.try("MGET", redigo.Args{}.AddFlat(some)...))) {
			visit(some[i], value)
		}
	}
}

func keptRows(s *redisServer) map[string]string {
	lines := map[string]string{}
	s.eachValue(func(key string, row []byte) { lines[key] = lineOfJSON(strings.Split(key, ":")[1], row) })
	return lines
}

// readThrough returns what a reader of every row would get, and fills the cache. rows has been compared with the source.
// It leaves out of the cache the tables whose columns come and go, since those DDLs need no invalidation.
func readThrough(t *testing.T, cache *redisServer, rows map[string]string) []string {
	read, hits := maps.Clone(rows), 0
	cache.eachValue(func(key string, line []byte) { read[key], hits = string(line), hits+1 })
	t.Logf("the cache had kept %d rows", hits)
	var fill redigo.Args
	for key, line := range rows {
		if !strings.HasPrefix(key, "row:stock:") && !strings.HasPrefix(key, "row:district:") {
			fill = fill.Add(key, line)
		}
	}
	for some := range slices.Chunk(fill, 10_000) {
		cache.do("MSET", some...)
	}
	return slices.Collect(maps.Values(read))
}
