package test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// container is as much of the manifest's as can run in a process.
type container struct {
	Command, Args []string
	Env           []struct {
		Name, Value string
		From        struct {
			Field struct {
				Path string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	Startup   httpProbe `yaml:"startupProbe"`
	Liveness  httpProbe `yaml:"livenessProbe"`
	Readiness httpProbe `yaml:"readinessProbe"`
	Lifecycle struct {
		PreStop struct{ Exec struct{ Command []string } } `yaml:"preStop"`
	}
}

type httpProbe struct {
	Get struct{ Path, Scheme string } `yaml:"httpGet"`
}

func readContainer(t *testing.T) container {
	for documents := yaml.NewDecoder(strings.NewReader(readPage(t, "deploy/kubernetes.yaml"))); ; {
		var object struct {
			Kind string
			Spec struct {
				Template struct {
					Spec struct{ Containers []container }
				}
			}
		}
		if err := documents.Decode(&object); err != nil {
			t.Fatal(err)
		}
		if object.Kind == "StatefulSet" {
			return object.Spec.Template.Spec.Containers[0]
		}
	}
}

// pod does what a kubelet would. Only names, ports and mounts are replaced.
type pod struct {
	container
	sh      shell
	address string
	serve   string
	process *job
}

func newPod(sh shell, ordinal int, pd string) *pod {
	p := &pod{container: readContainer(sh.t), sh: sh, address: proc.NewAddress()}
	name := fmt.Sprint("fairfeed-", ordinal)
	fields := map[string]string{"metadata.name": name, "metadata.namespace": "tidb", "metadata.labels['topology.kubernetes.io/zone']": "zone-of-" + name}
	places := strings.NewReplacer(name+".fairfeed.tidb.svc:7480", p.address, "=:7480", "="+p.address, "basic-pd:2379", pd, "/etc/fairfeed", "secret", "/var/cache/fairfeed", name)
	variables := make(map[string]string)
	expand := func(text string) string {
		return places.Replace(regexp.MustCompile(`\$\(\w+\)`).ReplaceAllStringFunc(text, func(name string) string { return variables[name] }))
	}
	p.sh.env = sh.env[:1:1] // PATH
	for _, variable := range p.Env {
		value := expand(variable.Value) + fields[variable.From.Field.Path]
		variables["$("+variable.Name+")"], p.sh.env = value, append(p.sh.env, variable.Name+"="+value)
	}
	p.serve = "exec " + expand(strings.Join(append(p.Command, p.Args...), " "))
	return p
}

func (p *pod) start() {
	p.process = p.sh.start(p.serve)
	for _, probe := range []httpProbe{p.Startup, p.Liveness, p.Readiness} {
		url := strings.ToLower(probe.Get.Scheme) + "://" + p.address + probe.Get.Path
		p.process.until("answered "+url, func() bool { return p.sh.start("curl -ksf "+url).wait() == 0 })
	}
}

func (p *pod) stop() {
	p.sh.ok(strings.Join(p.Lifecycle.PreStop.Exec.Command, " "))
	p.process.Terminate()
	p.process.succeeds()
}

func TestTheManifestsPodsServeThroughARollingRestart(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "openssl")
	testtool.Find(t, "curl")
	store, sh := bareStore(t)
	pods := []*pod{newPod(sh, 0, store.Placement.Address), newPod(sh, 1, store.Placement.Address)}
	hosts := regexp.MustCompile(`:\d+(,|$)`).ReplaceAllString("IP:"+pods[0].address+",IP:"+pods[1].address, "$1")
	sh.ok(strings.Replace(firstBlock(t, "docs/kubernetes.md"), "DNS:*.fairfeed.tidb.svc", hosts, 1))
	for _, p := range pods {
		p.start()
	}
	pods[0].sh.prints("fairfeed cluster wait; fairfeed cluster status", "zone-of-fairfeed-0", "zone-of-fairfeed-1")

	sh.env = append(sh.env, "FAIRFEED_SERVER="+pods[0].address, "FAIRFEED_CA=secret/ca.crt", "FAIRFEED_TOKEN_FILE=admin.token")
	sh.ok("fairfeed subscription create orders --prefix order/")
	sh.prints("fairfeed cluster status", "GC held by:     orders, ")
	consumer := sh.start("fairfeed consume orders --ack")
	deliver := func(key string) {
		sh.ok("put " + key + " value")
		consumer.await(key)
	}
	deliver("order/first")
	for i, p := range pods {
		p.stop()
		deliver(fmt.Sprint("order/without-", i))
		p.start()
	}
	deliver("order/last")
}
