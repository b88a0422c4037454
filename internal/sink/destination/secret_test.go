package destination

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSecretsAreReadAsPeopleSaveThem(t *testing.T) {
	env := Environment{SecretDir: t.TempDir()}
	for name, text := range map[string]string{"plain": "hunter2", "windows": "\ufeffhunter2\r\n\r\n", "empty": "\n"} {
		if err := os.WriteFile(filepath.Join(env.SecretDir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []Secret{"plain", "windows"} {
		if got, err := env.Read(name); got != "hunter2" || err != nil {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
	for name, want := range map[Secret]string{"empty": "is empty", "hunter2": "not a file in"} {
		if _, err := env.Read(name); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v, want %q", name, err, want)
		}
	}
	if _, err := (Environment{}).Read("plain"); err == nil || !strings.Contains(err.Error(), "--sink-secrets") {
		t.Errorf("with no directory: got %v", err)
	}
}
