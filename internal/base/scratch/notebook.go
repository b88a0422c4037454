package scratch

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

const noteSuffix = ".seen"

// Notebook keeps a few small notes for the next process. Any of them may be lost, or be old.
type Notebook struct {
	dir    string
	device device
}

// NewNotebook returns one that can share a directory with a Disk.
func NewNotebook(dir string) *Notebook { return &Notebook{dir: dir} }

// Notes returns them all.
func (n *Notebook) Notes(context.Context) ([][]byte, error) {
	var notes [][]byte
	err := n.device.call(func() error {
		dir := os.DirFS(n.dir)
		names, err := fs.Glob(dir, "*"+noteSuffix)
		for _, name := range names {
			note, unread := fs.ReadFile(dir, name)
			notes, err = append(notes, note), errors.Join(err, unread)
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
