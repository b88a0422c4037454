DIST ?= dist
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null)
PLATFORM = $(shell go env GOOS)-$(shell go env GOARCH)
STAMP = -X github.com/fairfeed/fairfeed/internal/base/version.release=$(VERSION)
RELEASE = fairfeed-$(VERSION)-$(PLATFORM)
GO_TEST = GOGC=400 go test -exec 'env -u GOGC' -count=1 -timeout 20m -vet=off
# Whole scenarios, long seeds and memory peaks.
LONG = ^Test(QuickScenarios|PromisesHoldThroughFaults|SmallPullersHaveToShed|MemoryLimitHolds|ARowOfOverAThirdOfTheMemoryLimit|.*Random(SQL|DDL))

# Debug information is an eighth of a first build, and only debuggers use it. Tests and the demo share what they compile.
build test test-upgrade test-faults: export GOFLAGS := $(shell go env GOFLAGS) -gcflags=all=-dwarf=false -ldflags=-s

# A fault test must not pass over a panic from which a puller would recover.
test-faults: export GOTRACEBACK = crash

.PHONY: build demo test test-release test-upgrade test-faults lint generate dist bench clean

# Both programs, into bin/.
build:
	GOGC=400 go build -ldflags '$(STAMP)' -o bin/ ./cmd/...

# A stand-in store, three pullers and a large scan, until Ctrl-C. File sinks write to bin/files.
demo: build
	rm -rf bin/files && mkdir bin/files
	FAIRFEED_SINK_DIR=bin/files bin/fairfeed-lab up

# Half of a first run is compiling, which a lazier garbage collector speeds up; vetting is left to lint.
# The tests mostly wait, so more run than there are cores. The slow packages go first.
# Those of tables run alone: beside the rest, their databases and JVMs starve etcd and outlast locks.
# They are uncached, since Go cannot see what their child processes depend on.
define test_all
	GOGC=400 go list -export ./... >/dev/null
	$(GO_TEST) $(1) -p $$(($$(nproc) / 4 + 4)) -parallel $$(($$(nproc) + 2)) \
		./cmd/... ./test/sinks ./lab/... ./test $$(go list ./... | grep -v '/test/tables$$')
	$(GO_TEST) $(1) -parallel $$(($$(nproc) / 2 + 2)) ./test/tables
endef

# Every test but the long ones.
test:
	$(call test_all,-skip '$(LONG)')

# Builds the archive and installs from git, then runs the demo from each.
test-release:
	go test -count=1 -tags release -run RunsTheDemo ./test

# A rolling upgrade from the last release, and one after a stop from the release before, under load.
# EARLIER and OLDER name their programs, which are otherwise built from the history.
LAST_RELEASE = 5f0f7990
RELEASE_BEFORE = ef3b092d
program_of = $(if $(1),$(abspath $(1)),$$(realpath -qe bin/$(2)))
test-upgrade: $(if $(EARLIER),,bin/$(LAST_RELEASE)) $(if $(OLDER),,bin/$(RELEASE_BEFORE))
	$(GO_TEST) -v ./test/tables -run 'RollingUpgrade|UpgradeAfterAStop' \
		-earlier "$(call program_of,$(EARLIER),$(LAST_RELEASE))" -older "$(call program_of,$(OLDER),$(RELEASE_BEFORE))"

bin/$(LAST_RELEASE) bin/$(RELEASE_BEFORE):
	if git cat-file -e $(@F) 2>/dev/null; then source=$$(mktemp -d) && trap 'rm -rf "$$source"' EXIT && \
		git archive $(@F) | tar -x -C "$$source" && go build -C "$$source" -o '$(abspath $@)' ./cmd/fairfeed; fi

# The long tests, a few seeds of the fault campaign and of the history check, and many of the models, judged on what holds at any speed.
test-faults: build
	$(call test_all,-run '$(LONG)')
	$(MAKE) -j $$(($$(nproc) / 8 + 1)) --output-sync $(FAULT_RUNS)
	go test -count=1 -timeout 60m -vet=off -parallel $$(($$(nproc) * 2)) ./test/editions -seeds 400 -cluster-seeds 1000

# Each of these takes minutes on a few cores, so test-faults runs several at once.
FAULT_RUNS = faults-campaign faults-replicas faults-history-1 faults-history-2 faults-history-3 faults-history-4 faults-history-5
.PHONY: $(FAULT_RUNS)
HISTORY = go run ./lab/history/cmd --puller-bin bin/fairfeed
faults-campaign:
	bin/fairfeed-lab campaign --seeds 1-3 --set drain_s=120 --set wall_limit_s=240 \
		--set 'pass=[{check: safety, basis: promise}, {check: drained, basis: derived}, {check: puller_limits, basis: derived}]'
faults-replicas:
	go test -count=1 -timeout 30m -vet=off ./test/tables -run ThroughFaults -fault-rounds 1
faults-history-1:
	$(HISTORY) --seed 3 --extras all,-tables
faults-history-2:
	$(HISTORY) --seed 3 --extras all,-etcd,-tables
faults-history-3:
	$(HISTORY) --seed 4
faults-history-4:
	$(HISTORY) --seed 9101 --extras etcd,tables,http,gateway
faults-history-5:
	$(HISTORY) --seed 5 --zones

lint:
	go vet -tags release ./...
	golangci-lint run
	ruff check --no-cache .
	mypy --cache-dir /dev/null $$(find examples -name '*.py') python/fairfeed

# Needs buf, protoc, protoc-gen-go, protoc-gen-go-grpc and protoc-gen-grpc-gateway.
generate:
	buf generate
	protoc -I fairfeed=api/fairfeed/v1 --python_out=python --pyi_out=python fairfeed/fairfeed.proto

# A release archive, into dist/. Set GOOS and GOARCH for another platform.
dist:
	rm -rf $(DIST)/$(RELEASE)
	CGO_ENABLED=0 go build -trimpath -o $(DIST)/$(RELEASE)/bin/ -ldflags '-s -w $(STAMP)' ./cmd/...
	cp -R LICENSE README.md CHANGELOG.md CONTRIBUTING.md api deploy docs examples journal python scenarios $(DIST)/$(RELEASE)/
	tar -C $(DIST) -czf $(DIST)/$(RELEASE).tar.gz $(RELEASE)
	rm -rf $(DIST)/$(RELEASE)

# The one-machine figures of docs/performance.md: about 15 minutes on 32 cores.
# Every run is made, and the target fails if any of them missed.
bench: build
	status=0; for run in \
		'steady.yaml --bare-reader' many-rows.yaml wide-rows.yaml larkspur.yaml larkspur-faults.yaml \
		'larkspur.yaml --set store.resolved_interval_ms=1000 --basis promise,derived'; \
	do bin/fairfeed-lab run scenarios/$$run || status=1; done; exit $$status

clean:
	rm -rf bin dist
