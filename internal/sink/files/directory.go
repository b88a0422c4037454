package files

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// Other users' programs read the files, as far as the umask lets them.
const (
	folderMode = 0o755
	fileMode   = 0o644
)

// directory is a place below the operator's directory, from which not even a symbolic link leads out.
type directory struct {
	root *os.Root
	base string
	// report, unless nil, is told of a call that hangs. None can be given a deadline.
	report func(error)
}

// watch covers a call about name, until its result is called.
func (d *directory) watch(name string) (done func() bool) {
	return time.AfterFunc(callTimeout, func() {
		if d.report != nil {
			d.report(fmt.Errorf("waiting for the file system of --sink-dir, which has spent over %s on %s", callTimeout, name))
		}
	}).Stop
}

// parseDirectory takes file:NAME and file://NAME to be below the operator's directory. So must file:///PATH be.
func parseDirectory(uri *url.URL) (connector, error) {
	opaque, err := url.PathUnescape(uri.Opaque)
	name := cmp.Or(opaque, uri.Host+uri.Path)
	if err != nil || name == "" {
		return nil, errors.New("it names no directory; write file:NAME")
	}
	return func(env destination.Environment) (place, error) { return openDirectory(env.FileDir, name) }, nil
}

func openDirectory(allowed, name string) (place, error) {
	if allowed == "" {
		return nil, errors.New("file sinks are off, since the process was started without --sink-dir")
	}
	allowed, err := filepath.Abs(allowed)
	if err == nil && filepath.IsAbs(name) {
		name, err = filepath.Rel(allowed, name)
	}
	if err != nil || !filepath.IsLocal(name) {
		return nil, fmt.Errorf("it is outside %s, the directory given to --sink-dir; file:NAME is always inside", allowed)
	}
	root, err := os.OpenRoot(allowed)
	if err != nil {
		return nil, err
	}
	return &directory{root: root, base: filepath.ToSlash(name)}, nil
}

func (d *directory) Begin(name string) (upload, error) {
	name = path.Join(d.base, name)
	defer d.watch(name)()
	if err := d.root.MkdirAll(path.Dir(name), folderMode); err != nil {
		return nil, err
	}
	temporary := name + "." + rand.Text() + ".tmp"
	file, err := d.root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return nil, err
	}
	return &localFile{File: file, directory: d, name: name, temporary: temporary}, nil
}

func (d *directory) Create(ctx context.Context, name string, data []byte) error {
	file, err := d.Begin(name)
	if err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		file.Abandon()
		return err
	}
	return file.Finish(ctx)
}

func (d *directory) Read(_ context.Context, name string) ([]byte, error) {
	defer d.watch(path.Join(d.base, name))()
	return d.root.ReadFile(path.Join(d.base, name))
}

func (d *directory) Open(_ context.Context, name string) (openFile, error) {
	file, err := d.root.Open(path.Join(d.base, name))
	if err != nil {
		return openFile{}, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		_ = file.Close()
	}
	return openFile{io.NewSectionReader(file, 0, size), func() { _ = file.Close() }}, err
}

func (d *directory) List(_ context.Context, folder, prefix string) (names []string, _ error) {
	defer d.watch(path.Join(d.base, folder))()
	entries, err := fs.ReadDir(d.root.FS(), path.Join(d.base, folder))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			names = append(names, entry.Name())
		}
	}
	return names, ignoreMissing(err)
}

func (d *directory) Remove(_ context.Context, name string) error {
	defer d.watch(path.Join(d.base, name))()
	return ignoreMissing(d.root.Remove(path.Join(d.base, name)))
}

func (d *directory) Close() { _ = d.root.Close() }

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

type localFile struct {
	*os.File
	directory       *directory
	name, temporary string
}

func (f *localFile) Write(data []byte) (int, error) {
	defer f.directory.watch(f.name)()
	return f.File.Write(data)
}

// Finish links the file to its name, because a rename would replace one that is there.
func (f *localFile) Finish(context.Context) error {
	defer f.directory.watch(f.name)()
	defer f.Abandon()
	if err := f.Sync(); err != nil {
		return err
	}
	if err := f.directory.root.Link(f.temporary, f.name); err != nil {
		return err
	}
	// The folders above it may be new too.
	for folder := f.name; folder != "."; {
		folder = path.Dir(folder)
		opened, err := f.directory.root.Open(folder)
		if err != nil {
			return err
		}
		if err := errors.Join(opened.Sync(), opened.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (*localFile) Full() bool { return false }

func (f *localFile) Abandon() {
	_ = f.Close()
	_ = f.directory.root.Remove(f.temporary)
}
