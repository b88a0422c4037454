package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/spf13/cobra"
)

func TestAFolderIsReadThroughItsLinksOrNotAtAll(t *testing.T) {
	feeds, elsewhere := t.TempDir(), t.TempDir()
	if err := errors.Join(
		os.WriteFile(filepath.Join(feeds, "a.yaml"), []byte("name: a\nprefixes: [a]"), 0o600),
		os.WriteFile(filepath.Join(elsewhere, "b.yaml"), []byte("name: b\nprefixes: [b]"), 0o600),
		os.Symlink(elsewhere, filepath.Join(feeds, "linked")), os.Symlink(feeds, filepath.Join(elsewhere, "loop")),
	); err != nil {
		t.Fatal(err)
	}
	if files, err := readSpecFiles(new(cobra.Command), []string{feeds}); err != nil || fmt.Sprint(slices.Sorted(maps.Keys(files))) != "[a b]" {
		t.Errorf("got %v and %v", files, err)
	}
	if err := os.RemoveAll(elsewhere); err != nil {
		t.Fatal(err)
	}
	if _, err := readSpecFiles(new(cobra.Command), []string{feeds}); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a link to a folder that is away gave %v", err)
	}
}

func TestAFileOfRulesIsFoundAsTheSystemFindsIt(t *testing.T) {
	all, partner := t.TempDir(), t.TempDir()
	if err := errors.Join(
		os.Mkdir(filepath.Join(partner, "feeds"), 0o700), os.Symlink(filepath.Join(partner, "feeds"), filepath.Join(all, "partner")),
		os.WriteFile(filepath.Join(partner, "feeds", "p.yaml"), []byte("name: p\ntables: ['@../tables.txt']"), 0o600),
		os.WriteFile(filepath.Join(partner, "tables.txt"), []byte("shop.orders"), 0o600), os.WriteFile(filepath.Join(all, "tables.txt"), []byte("shop.*"), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	if files, err := readSpecFiles(new(cobra.Command), []string{all}); err != nil || fmt.Sprint(files["p"].spec.Tables) != "[shop.orders]" {
		t.Errorf("got %v and %v", files["p"].draft, err)
	}
}
