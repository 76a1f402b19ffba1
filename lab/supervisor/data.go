package supervisor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// DiskBytes is the size of the files in the process's data folder.
func (p *Process) DiskBytes() int64 {
	var total int64
	_ = filepath.WalkDir(p.DataDir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil //nolint:nilerr // files come and go under a running process
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// Snapshot copies the process's data to the new folder dir, as a crash at this moment would leave it.
// The process is frozen meanwhile.
func (p *Process) Snapshot(dir string) error {
	thaw := p.Freeze()
	p.mu.Lock() // no other fault may restart it, or replace its data, half-way
	err := copyTree(p.DataDir, dir)
	p.mu.Unlock()
	if err != nil {
		err = fmt.Errorf("snapshot %s: %w", p.Name, err)
	}
	return errors.Join(err, thaw())
}

// Wipe is Kill, with the process's data lost.
func (p *Process) Wipe() (release func() error, err error) {
	return p.killAndReplaceData(func() error { return os.Mkdir(p.DataDir, 0o700) })
}

// Rewind is Kill, with the process's data replaced by a snapshot, which it uses up.
func (p *Process) Rewind(snapshot string) (release func() error, err error) {
	return p.killAndReplaceData(func() error { return os.Rename(snapshot, p.DataDir) })
}

func (p *Process) killAndReplaceData(create func() error) (release func() error, err error) {
	release = p.Kill()
	p.mu.Lock()
	defer p.mu.Unlock()
	if err = os.RemoveAll(p.DataDir); err == nil {
		err = create()
	}
	if err != nil {
		err = fmt.Errorf("replace the data of %s: %w", p.Name, err)
	}
	return release, err
}

func copyTree(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(from)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		source, copied := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		switch {
		case entry.IsDir():
			err = copyTree(source, copied)
		case filepath.Ext(source) == ".sst":
			// A database's tables are most of a node's data and never change, so sharing them keeps the freeze short.
			err = os.Link(source, copied)
		case entry.Type().IsRegular():
			err = CopyFile(source, copied)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CopyFile copies a file to a path that does not exist yet.
func CopyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}
