//go:build release

package test

import "testing"

// Both ways share their compiled packages, and neither sees the programs that the other tests built.
var releaseEnvironment = []string{"CGO_ENABLED=0", "GOFLAGS=-trimpath -modcacherw"}

func TestArchiveRunsTheDemo(t *testing.T) {
	sh := shell{t: t, dir: t.TempDir(), env: releaseEnvironment}
	shell{t: t, dir: repository, env: releaseEnvironment}.ok(`make dist VERSION=v0.0.0-test DIST=` + sh.dir)
	sh.prints(`tar --strip-components=1 -xzvf fairfeed-v0.0.0-test-*.tar.gz`, "LICENSE", "deploy/fairfeed.service", "docs/quick-start.md")
	sh.prints(`bin/fairfeed version`, "fairfeed v0.0.0-test ")
	runsTheDemo(t, sh.dir+"/bin")
}

// It installs the last commit, not the working tree.
func TestGoInstallFromGitRunsTheDemo(t *testing.T) {
	dir := t.TempDir()
	shell{t: t, dir: repository, env: append(releaseEnvironment, "HERE="+dir)}.ok(`
		commit=$(git rev-parse HEAD)
		git clone --quiet --bare . "$HERE/fairfeed.git"
		git -C "$HERE/fairfeed.git" branch under-test "$commit"
		export GOPROXY=file://$(go env GOMODCACHE)/cache/download GOSUMDB=off GOPRIVATE=github.com/fairfeed/fairfeed
		export GOMODCACHE=$HERE/modules GOBIN=$HERE/bin GIT_ALLOW_PROTOCOL=file GIT_CONFIG_COUNT=1
		export GIT_CONFIG_KEY_0=url.file://$HERE/fairfeed.git.insteadOf GIT_CONFIG_VALUE_0=https://github.com/fairfeed/fairfeed
		cd "$HERE"
		go install github.com/fairfeed/fairfeed/cmd/...@under-test`)
	runsTheDemo(t, dir+"/bin")
}

func runsTheDemo(t *testing.T, bin string) {
	installed, err := startLab(bin)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(installed.stop)
	installed.shell(t).equals(`fairfeed subscription create first --prefix first/ > /dev/null; put first/key value
		fairfeed consume first -n 1 | cut -f3-`, "put\tfirst/key\tvalue")
}

func TestTheDockerfileBuildsAProgramThatNeedsNoLibrary(t *testing.T) {
	sh := shell{t: t, dir: repository, env: append(releaseEnvironment, "OUT="+t.TempDir(), "VERSION=v0.0.0-test")}
	sh.prints(`
		sed -n 's#/out/#$OUT/#; /go build/s/^RUN //p' Dockerfile | bash -e
		"$OUT/fairfeed" version
		go version -m "$OUT/fairfeed"`, "fairfeed v0.0.0-test ", "CGO_ENABLED=0")
}
