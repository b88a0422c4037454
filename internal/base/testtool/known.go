package testtool

import "testing"

// KnownIssue marks a test as expected to fail. The test passes what it found wrong, and fails if that is nil:
// the bug is then gone, and so must be its line in the README's known issues.
// The bug's name is that of its page in journal/bugs.
func KnownIssue(t *testing.T, name string, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("the known issue %s no longer shows: make this an ordinary test, and remove it from the README", name)
	}
	t.Logf("known issue %s: %v", name, wrong)
}
