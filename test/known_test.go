package test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`KnownIssue\([\w.]+, "([\w-]+)"`)
	listedBug       = regexp.MustCompile(`journal/bugs/([\w-]+)\.md\)`)
)

func TestKnownIssuesAreThoseThatTestsExpectToFail(t *testing.T) {
	names := func(pattern *regexp.Regexp, text string) (found []string) {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			found = append(found, match[1])
		}
		slices.Sort(found)
		return slices.Compact(found)
	}
	// No test asserts a speed.
	untimed, _, _ := strings.Cut(readPage(t, "docs/known-issues.md"), "## Timing")
	listed := names(listedBug, untimed)
	tested := names(expectedFailure, shell{t: t, dir: repository}.ok(`grep -rh --include='*_test.go' KnownIssue .`))
	if !slices.Equal(listed, tested) {
		t.Errorf("docs/known-issues.md lists\n%v\nand tests expect to fail on\n%v", listed, tested)
	}
	all := names(listedBug, readPage(t, "docs/known-issues.md"))
	for _, name := range names(listedBug, readPage(t, "README.md")) {
		if !slices.Contains(all, name) {
			t.Errorf("the README lists %s, and docs/known-issues.md does not", name)
		}
	}
}
