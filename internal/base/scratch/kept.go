package scratch

import (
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
	return k.device.call(func() error {
		if err := os.MkdirAll(filepath.Dir(k.path), 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(k.path+".new", content, 0o600); err != nil {
			return err
		}
		return os.Rename(k.path+".new", k.path)
	})
}
