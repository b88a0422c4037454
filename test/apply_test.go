package test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestThirtySubscriptionsAreCreatedEditedAndPrunedFromAFolder(t *testing.T) {
	testtool.Find(t, "jq")
	sh := newLab(t).shell(t)
	const apply, settings = `fairfeed apply -f feeds `, `fairfeed subscription export | jq -c '.subscriptions[] | [.spec.name, .epoch, .update_unix_ms]'`
	sh.ok(`mkdir -p feeds/team feeds/.git; echo junk >feeds/.git/x.yaml; echo junk >feeds/README.md
		for i in $(seq 10 39); do printf 'name: s%s\nprefixes: [k%s/a/, k%s/b/]\n' $i $i $i >feeds/s$i.yaml; done; mv feeds/s3*.yaml feeds/team
		put k10/a/1 a; put k10/b/1 b; put k10/c/1 c; fairfeed subscription create manual --prefix m/`)
	sh.prints(apply+`--dry-run`, "s39: create", "+ prefixes: k39/b/", "Loaded:     k39/a/..k39/a0", "30 to create, 0 to change, 0 to delete")
	sh.fails(apply+`</dev/null`, "not confirmed")
	sh.equals(`fairfeed subscription list | grep -c '^s[0-9]' || true`, "0")
	sh.ok(`echo y | ` + apply + `; fairfeed consume s10 --ack --until now; put k10/a/2 unread`)
	before := sh.ok(settings)
	sh.prints(apply+`</dev/null`, "0 to create, 0 to change, 0 to delete, 30 unchanged")

	sh.ok(`printf 'name: s10\nprefixes: [k10/a/, k10/c/]\n' >feeds/s10.yaml; echo 'parts: 2' >>feeds/s11.yaml; rm feeds/team/s3[5-9].yaml
		for i in $(seq 12 29); do printf 'priority: high\nscan_rate: 0100\n' >>feeds/s$i.yaml; done`)
	for bad, cause := range map[string]string{
		`name: s50\nprefixes: [a/]\nprority: low`:                   "feeds/z.yaml: line 3: unknown field",
		`name: s50\nranges:\n  - a..b\n  - z..a`:                    "feeds/z.yaml: line 4: ranges: range 1 is inverted",
		`name: s50\nprefixes: [a/]\nsink: kafak://broker/topic`:     "feeds/z.yaml: line 3: sink:",
		`name: s50\nprefixes: [a/]\nstart: "2001-01-01T00:00:00Z"`:  "is gone",
		`prefixes: [a/]\nname: s10`:                                 "feeds/z.yaml: line 2: feeds/s10.yaml has the name",
		`name: manual\nprefixes: [m/]\nkeys_only: true`:             "feeds/z.yaml: line 3: subscription \"manual\" was created with another keys_only",
		`name: manual\nprefixes: [n/]\nsink: http://127.0.0.1:1/in`: "feeds/z.yaml: line 3: change the sink in one run",
	} {
		sh.fails(`printf '`+bad+`\n' >feeds/z.yaml; `+apply+`--prune --force`, cause)
	}
	sh.fails(`rm feeds/z.yaml; mkdir none; fairfeed apply -f none --prune --force`, "none has no .yaml")
	sh.prints(apply+`--prune --dry-run`, "- prefixes: k10/b/", "Loaded:     k10/c/..k10/c0", "Deleted:    k10/b/..k10/b0", "Reloaded:   k11/", "+ scan_rate: 100",
		"manual: delete", "0 to create, 20 to change, 6 to delete, 5 unchanged")
	if after := sh.ok(settings); after != before {
		t.Fatalf("the subscriptions were\n%s\nand are now\n%s", before, after)
	}

	sh.prints(`fairfeed apply -f feeds/s12.yaml </dev/null`, "1 to change") // Settings lose nothing, so it does not ask.
	sh.ok(apply + `--prune --force`)
	sh.prints(apply+`--prune </dev/null`, "0 to create, 0 to change, 0 to delete, 25 unchanged")
	sh.equals(`fairfeed consume s10 --ack --until now | cut -f3- | grep -v opened | sort -u`,
		"clear\tk10/b/\tk10/b0", "clear\tk10/c/\tk10/c0", "put\tk10/a/2\tunread", "snapshot\tk10/c/1\tc")
	sh.prints(`mkdir back; for i in $(seq 10 34); do fairfeed subscription describe s$i --yaml >back/$i.yml; done
		fairfeed apply -f back --prune </dev/null; cat back/11.yml back/12.yml`, "0 to delete, 25 unchanged", "parts: 2", "priority: high")
}

func TestAPlanThatIsOutdatedByTheTimeOfItsAnswerIsNotApplied(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create outdated --prefix outdated/a/ --prefix outdated/b/; printf 'name: outdated\nprefixes: [outdated/a/]\n' >s.yaml`)
	sh.fails(`(until grep -qs Apply asked; do sleep 0.1; done; fairfeed subscription change outdated --add-prefix outdated/c/ >&2; echo y) |
		fairfeed apply -f s.yaml 2>asked || { cat asked >&2; false; }`, "changed since the plan was made")
	sh.prints(`fairfeed subscription describe outdated --yaml`, "outdated/b/", "outdated/c/")
}

func TestARepeatedApplyNamesThePullerThatHasYetToFollowIt(t *testing.T) {
	t.Parallel()
	store, sh := bareStore(t)
	startServer(sh, `$serve --listen $FAIRFEED_SERVER --data-dir data`)
	sh.ok(`fairfeed subscription create crm --prefix open/ --prefix secret/; printf 'name: crm\nprefixes: [open/]\n' >crm.yaml`)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{store.Placement.Address}, Logger: zap.NewNop()})
	check(t, err)
	defer etcd.Close()
	const apply, silent = `fairfeed apply -f crm.yaml --force`, "/fairfeed/leases/grantors/127.0.0.1:1"
	_, err = etcd.Put(t.Context(), silent, "{}")
	check(t, err)
	for range 2 {
		sh.fails(apply, "puller 127.0.0.1:1 has not answered")
	}
	_, err = etcd.Delete(t.Context(), silent)
	check(t, err)
	sh.prints(apply, "1 unchanged")
}

func TestAFileNamesRulesBesideItself(t *testing.T) {
	sh := newShell(t)
	sh.fails(`mkdir feeds; echo 'shop.a' >rules; echo 'not a rule' >feeds/rules; printf 'name: beside\ntables: ["@rules"]\n' >feeds/a.yaml
		fairfeed apply -f feeds --dry-run`, "not a rule")
}

func TestAStepActsOnlyOnTheStateThatItsPlanSaw(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	startServer(sh, `$serve --listen $FAIRFEED_SERVER --data-dir data`)
	// The check of the first file's webhook comes once in the plan, and again in its step.
	var checks atomic.Int32
	hook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if checks.Add(1) == 2 {
			sh.ok(`fairfeed subscription change second --add-prefix theirs/`)
		}
	}))
	defer hook.Close()
	sh.ok(`fairfeed subscription create second --prefix a/ --prefix b/; mkdir feeds; printf 'name: second\nprefixes: [a/]\n' >feeds/second.yaml
		printf 'name: first\nprefixes: [c/]\nsink: ` + hook.URL + `\n' >feeds/first.yaml`)
	sh.fails(`fairfeed apply -f feeds --force`, "only the first 1 of 2")
	sh.prints(`fairfeed subscription describe second --yaml`, "b/", "theirs/")
}

func TestAFolderTakesOneSubscriptionBeforeItsSinkHasRun(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	sh.ok(`mkdir sinks feeds; for name in a b; do printf 'name: %s\nprefixes: [%s/]\nsink: file:lake\n' $name $name >feeds/$name.yaml; done`)
	startServer(sh, `$serve --listen $FAIRFEED_SERVER --data-dir data --sink-dir sinks`)
	sh.fails(`fairfeed apply -f feeds --force`, "feeds/a.yaml may have the same destination")
	sh.equals(`ls sinks; fairfeed subscription list | grep '^[ab] ' || true`)
	sh.fails(`fairfeed apply -f feeds/a.yaml --force; fairfeed subscription pause a; rm -rf sinks/lake/_fairfeed-owner* sinks/lake/part-0
		fairfeed apply -f feeds/b.yaml --force`, `named "a"`)
}
