package scratch

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const noteSuffix, tagSuffix = ".seen", ".tag"

// Notebook keeps a few small notes for the next process. Any of them may be lost, or be old.
type Notebook struct {
	dir    string
	device device
}

// NewNotebook returns one that can share a directory with a Disk.
func NewNotebook(dir string) *Notebook { return &Notebook{dir: dir} }

// Notes returns them all, and then the tag.
func (n *Notebook) Notes(context.Context) ([][]byte, error) {
	var notes [][]byte
	err := n.device.call(func() error {
		dir := os.DirFS(n.dir)
		names, err := fs.Glob(dir, "*"+noteSuffix)
		for _, name := range names {
			note, unread := fs.ReadFile(dir, name)
			notes, err = append(notes, note), errors.Join(err, unread)
		}
		for _, name := range n.tags() {
			tag, _ := hex.DecodeString(strings.TrimSuffix(name, tagSuffix)) // The caller checks it, as it does any note.
			notes = append(notes, tag)
		}
		return err
	})
	if errors.Is(err, ErrHung) {
		return nil, err
	}
	return notes, err
}

// PutNote adds or replaces a note.
func (n *Notebook) PutNote(_ context.Context, name string, note []byte) error {
	return n.device.call(func() error { return replaceFile(filepath.Join(n.dir, name+noteSuffix), note) })
}

func (n *Notebook) tags() []string {
	names, _ := fs.Glob(os.DirFS(n.dir), "*"+tagSuffix) // Only a pattern can be wrong.
	return names
}

// PutTag replaces the one note that is kept in an empty file's name, and so needs no free block. It has 125 bytes at most.
func (n *Notebook) PutTag(_ context.Context, tag []byte) error {
	return n.device.call(func() (err error) {
		path := filepath.Join(n.dir, hex.EncodeToString(tag)+tagSuffix)
		former := n.tags()
		if len(former) == 0 {
			err = errors.Join(os.MkdirAll(n.dir, 0o700), os.WriteFile(path, nil, 0o600))
		}
		for _, name := range former {
			err = errors.Join(err, os.Rename(filepath.Join(n.dir, name), path))
		}
		return err
	})
}
