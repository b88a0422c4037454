package test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`KnownIssue\([\w.]+, "([\w-]+)"`)
	indexedBug      = regexp.MustCompile(`\]\(([\w-]+)\.md\)`)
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
	_, all, _ := strings.Cut(readPage(t, "README.md"), "## Known issues")
	untimed, _, _ := strings.Cut(all, "### Timing")
	listed := names(listedBug, untimed)
	tested := names(expectedFailure, shell{t: t, dir: repository}.ok(`grep -rh --include='*_test.go' KnownIssue .`))
	if !slices.Equal(listed, tested) {
		t.Errorf("the README lists\n%v\nand tests expect to fail on\n%v", listed, tested)
	}
	open, _, _ := strings.Cut(readPage(t, "journal/bugs/README.md"), "## Fixed")
	if listed, indexed := names(listedBug, all), names(indexedBug, open); !slices.Equal(listed, indexed) {
		t.Errorf("the README lists\n%v\nand the journal has these open:\n%v", listed, indexed)
	}
}
