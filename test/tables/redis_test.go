package tables

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// The conformance suite has the rest.
func TestRedis(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	secrets := t.TempDir()
	check(t, os.WriteFile(filepath.Join(secrets, "redis"), []byte("hunter2\n"), 0o600))
	f := startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-secrets, %q, --sink-dir, %q, --memory-limit, 8GiB]", secrets, t.TempDir())).addFront(t)
	each := sideBySide{t: t}
	defer each.Wait()
	for name, play := range map[string]func(redisCase){
		"invalidates": redisCase.invalidate, "outage": redisCase.outlastAnOutage, "owners": redisCase.keepOneOwner,
		"settings": redisCase.refuseSettings, "withholds": redisCase.withholdAtOnce, "verified": redisCase.verifyAndRepair,
		"back": redisCase.goBackUnseen, "namesake": redisCase.shareANameWithAnotherStore, "deletes": redisCase.keepDeletesBehindAnOpenTransaction,
		"ahead": redisCase.sendARowAheadOfItsRename, "rekeyed": redisCase.replaceAKey, "widened": redisCase.widenOneTableAndNarrowAnother,
		"passed": redisCase.sweepWhereChangesHavePassedBy, "crammed": redisCase.invalidateWhileFull, "respelled": redisCase.spellThePatternOtherwise,
		"refusals": redisCase.mendManyRefusedRows, "large": redisCase.verifyLargeRowsAfterDDLs, "archived": redisCase.stayAnArchive,
		"rerouted": redisCase.routeInASnapshot, "narrowed": redisCase.narrowDuringASwap, "orphaned": redisCase.dieBetweenARowAndItsRename,
		"stale": redisCase.followAnOwnerThatKeptNoHoldings, "skipped": redisCase.skipARotation, "keyless": redisCase.repartitionWithNoKey,
		"twins": redisCase.respellAnArchivesKey, "replayed": redisCase.replayNarrowerColumns, "missed": redisCase.missARotation,
		"encrypted": func(c redisCase) { c.speakTLS(secrets) },
	} {
		each.run(name, func(t *testing.T) {
			c := redisCase{refillCase{topics{front: f}, f.createDatabase(t, name)}, startRedis(t)}
			c.run("CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a" + thirtyRows + "CREATE TABLE b LIKE a; INSERT b VALUES (1, 1)")
			play(c)
		})
	}
}

type redisCase struct {
	refillCase
	redis *redisServer
}

func (c redisCase) sink(params string) string {
	return fmt.Sprintf(" --sink 'redis://%s?%s'", c.redis.address, params)
}

// holds waits for the watermark, and compares the keys that have a prefix.
func (c redisCase) holds(prefix, want string) {
	c.t.Helper()
	ts := max(c.landed(), must(c.store.GetTimestamp(c.t.Context())))
	await(c.t, "Redis has a watermark", func() bool { return c.redis.watermark(c.database) >= ts })
	if got := strings.Join(slices.Sorted(maps.Keys(c.redis.values(prefix))), " "); got != want {
		c.t.Errorf("Redis has %q under %s, want %q", got, prefix, want)
	}
}

func (c redisCase) invalidate() {
	fill := func() {
		c.redis.do("MSET", "k:a:1", 1, "k:a:2", 1, "k:a:3", 1, "k:a:77", 1, "k:a:1:sessions", 1, "k:b:1", 1)
	}
	fill()
	c.ask("create", "--table 'invalidates.*' --snapshot=no"+c.sink("del=k:{table}:{n}"))
	c.holds("k:", "a:1:sessions") // Nobody knows which changes those entries have missed.
	fill()
	c.holds("k:", "a:1 a:1:sessions a:2 a:3 a:77 b:1")
	c.run("UPDATE a SET n = 77 WHERE id = 1; UPDATE a SET n = NULL WHERE id = 2")
	c.holds("k:", "a:1:sessions a:3 b:1")
	c.run("TRUNCATE a")
	c.holds("k:", "a:1:sessions b:1")
}

// The server comes back with a backup that is older than some deletes which it has confirmed, and then with nothing.
func (c redisCase) outlastAnOutage() {
	c.ask("create", "--table outage.a --keys-only --snapshot=no"+c.sink("del=k:{key}"))
	c.holds("k:", "")
	c.redis.do("MSET", "k:1", 1, "k:2", 1, "k:3", 1)
	c.redis.do("SAVE")
	c.run("DELETE FROM a WHERE id = 1")
	c.holds("k:", "2 3")
	c.redis.kill()
	c.run("UPDATE a SET n = 0 WHERE id = 2")
	c.redis.start()
	c.holds("k:", "3")

	c.ask("delete", "--force")
	c.ask("create", "--table outage.b"+c.sink("set=row:{id}"))
	c.holds("row:", "1")
	c.redis.do("FLUSHALL")
	c.run("INSERT b VALUES (2, 2)")
	c.holds("row:", "1 2")
}

func (c redisCase) keepOneOwner() {
	c.ask("create", "--table owners.b"+c.sink("set=k:{table}:{key}"))
	c.holds("k:", "b:1")
	for name, test := range map[string][2]string{
		"same":    {"--table owners.b" + c.sink("set=k:{table}:{key}"), "which still exists"},
		"other":   {"--table owners.b" + c.sink("set=k:b:{id}"), "another pattern has written the same keys"},
		"collide": {"--table 'owners.*'" + c.sink("set=both:{key}"), "would both be written"},
	} {
		c.expect(c.t, fmt.Sprintf("fairfeed subscription create %s --timeout 2m %s; until fairfeed subscription describe %[1]s | grep -q %[3]q; do sleep 0.2; done", name, test[0], test[1]))
		c.expect(c.t, "fairfeed subscription delete --timeout 2m --force "+name)
	}
	c.holds("k:", "b:1")

	c.ask("delete", "--force")
	c.run("UPDATE b SET id = 2")
	c.database = "successor"
	c.ask("create", "--table owners.b"+c.sink("set=k:{table}:{key}"))
	c.holds("k:", "b:2")
}

func (c redisCase) refuseSettings() {
	create := "fairfeed subscription create settings --timeout 2m --table settings.b"
	c.landed()
	c.redis.do("CONFIG", "SET", "maxmemory-policy", "allkeys-lru")
	c.expect(c.t, "! "+create+c.sink("set=k:{key}"), "would evict rows")
	c.redis.do("ACL", "SETUSER", "feed", "on", ">hunter2", "~*", "+@all", "-@admin")
	c.expect(c.t, fmt.Sprintf("! %s --sink 'redis://other@%s?del=k:{key}&password=secret:redis'", create, c.redis.address), "WRONGPASS")
	c.expect(c.t, fmt.Sprintf("%s --sink 'redis://feed@%s?del=k:{key}&password=secret:redis'", create, c.redis.address))
	c.holds("k:", "")
	node := startRedis(c.t, "--cluster-enabled", "yes")
	c.expect(c.t, fmt.Sprintf("! fairfeed subscription update settings --timeout 2m --sink 'redis://%s?del=k:{key}'", node.address), "node of a cluster")
}

func (c redisCase) withholdAtOnce() {
	c.ask("create", "--table withholds.a --table withholds.b"+c.sink("set=k:{table}:{key}"))
	c.holds("k:b:", "1")
	c.ask("change", "--force --where 'id < 3' --columns '!n'")
	c.holds("k:", "a:1 a:2 b:1")
	if got := c.redis.values("k:a:")["1"]; got != `{"id":1}` {
		c.t.Errorf("the row is %s", got)
	}
	c.ask("change", "--force --remove-table withholds.a")
	c.holds("k:", "b:1")
	if own := c.redis.keys("fairfeed:versions:*"); len(own) != 1 {
		c.t.Errorf("it keeps %q", own)
	}
}

func (c redisCase) verifyAndRepair() {
	c.run("DROP TABLE a, b; " + rowsToVerify)
	c.ask("create", "--table 'verified.*'"+c.sink("set=k:{table}:{key}"))
	c.verifyWhileWriting(func() {
		c.redis.do("SET", "k:a:1", "{}")
		c.redis.do("DEL", "k:a:2")
	})
	c.ask("update", c.sink("del=k:{table}:{key}"))
	c.expect(c.t, "! fairfeed subscription verify verified "+patiently, "keeps no rows")
}

// The server demands a client's certificate.
func (c redisCase) speakTLS(secrets string) {
	testtool.Find(c.t, "openssl")
	address := proc.NewAddress()
	host, port, _ := net.SplitHostPort(address)
	c.expect(c.t, fmt.Sprintf(`cd %q; for name in own other; do
		openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=$name -addext subjectAltName=IP:%s -keyout $name.key -out $name.pem; done`, secrets, host))
	own := filepath.Join(secrets, "own")
	c.redis = startRedis(c.t, "--tls-port", port, "--tls-cert-file", own+".pem", "--tls-key-file", own+".key", "--tls-ca-cert-file", own+".pem")
	c.landed()
	create := "fairfeed subscription create encrypted --timeout 2m --table encrypted.b --sink 'rediss://" + address + "?set=k:{key}&"
	c.expect(c.t, "! "+create+"ca=secret:other.pem&cert=secret:own.pem&key=secret:own.key'", "unknown authority")
	c.expect(c.t, "! "+create+"ca=secret:own.pem'", "the Redis at")
	c.expect(c.t, create+"ca=secret:own.pem&cert=secret:own.pem&key=secret:own.key'")
	c.holds("k:", "1")
}
