// Package testtool gives tests the outside programs and the ports that they need.
package testtool

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// Find returns a program's path. Without the program the test is skipped, but in CI it fails.
func Find(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	return path
}

// Browse opens url in Chromium, lets its scripts run for five seconds of
// virtual time, and returns the resulting document and the browser's log.
func Browse(t *testing.T, url string) (document, log string) {
	t.Helper()
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(),
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--enable-logging=stderr", "--virtual-time-budget=5000", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // It refuses to start as root otherwise.
	}
	var stderr strings.Builder
	browser := exec.CommandContext(t.Context(), Find(t, "chromium"), append(args, url)...)
	browser.Stderr = &stderr
	stdout, err := browser.Output()
	if err != nil {
		t.Fatalf("chromium: %v\n%s", err, &stderr)
	}
	return string(stdout), stderr.String()
}
