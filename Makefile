VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty)
PLATFORM = $(shell go env GOOS)-$(shell go env GOARCH)
RELEASE = fairfeed-$(VERSION)-$(PLATFORM)

.PHONY: build demo test lint generate dist bench clean

# Both programs, into bin/.
build:
	go build -o bin/ ./cmd/...

# A stand-in store, three pullers and a large scan, until Ctrl-C.
demo: build
	bin/fairfeed-lab up

test:
	go test ./...

lint:
	go vet ./...
	golangci-lint run

# Needs buf, protoc-gen-go and protoc-gen-go-grpc.
generate:
	buf generate

# A release archive, into dist/. Set GOOS and GOARCH for another platform.
dist:
	rm -rf dist/$(RELEASE)
	CGO_ENABLED=0 go build -trimpath -o dist/$(RELEASE)/bin/ \
		-ldflags '-s -w -X github.com/fairfeed/fairfeed/internal/version.release=$(VERSION)' ./cmd/...
	cp -R LICENSE README.md CHANGELOG.md deploy docs scenarios dist/$(RELEASE)/
	tar -C dist -czf dist/$(RELEASE).tar.gz $(RELEASE)
	rm -rf dist/$(RELEASE)

bench: build
	bin/fairfeed-lab run scenarios/larkspur.yaml

clean:
	rm -rf bin dist
