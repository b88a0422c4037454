package scratch

import (
	"errors"
	"os"
	"path/filepath"
)

// Kept is a small file for the next process. It may be lost, or be old, but is never half written.
type Kept struct {
	path   string
	device device
}

// Keep returns the file at path, which can be in the directory of a Disk.
func Keep(path string) *Kept { return &Kept{path: path} }

// Load returns its content.
func (k *Kept) Load() ([]byte, error) {
	var content []byte
	if err := k.device.call(func() (err error) { content, err = os.ReadFile(k.path); return err }); err != nil {
		return nil, err
	}
	return content, nil
}

// Store replaces its content.
func (k *Kept) Store(content []byte) error {
	return k.device.call(func() error { return replaceFile(k.path, content) })
}

// replaceFile syncs the new content first, so that a loss of power leaves that or the old.
func replaceFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
