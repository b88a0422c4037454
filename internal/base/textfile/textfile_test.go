package textfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEveryEncodingGivesTheSameText(t *testing.T) {
	for encoding, saved := range map[string]string{
		"UTF-8":            "é\r\n",
		"UTF-8 with a BOM": "\xef\xbb\xbfé\r\n",
		"UTF-16LE":         "\xff\xfe\xe9\x00\r\x00\n\x00",
		"UTF-16BE":         "\xfe\xff\x00\xe9\x00\r\x00\n",
	} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := Read(path); string(text) != "é\r\n" || err != nil {
			t.Errorf("%s: got %q, %v", encoding, text, err)
		}
	}
}
