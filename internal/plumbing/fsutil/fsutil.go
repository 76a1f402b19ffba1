// Package fsutil writes files so that a crash never leaves half of one.
package fsutil

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteNew creates a file atomically and syncs it to disk. It fails if the file exists.
func WriteNew(path string, content []byte, mode fs.FileMode) error {
	return FillNew(path, mode, func(draft *os.File) error {
		_, err := draft.Write(content)
		return err
	})
}

// FillNew is WriteNew for content that a function writes to an empty draft, or has another write there.
func FillNew(path string, mode fs.FileMode, fill func(draft *os.File) error) error {
	dir := filepath.Dir(path)
	temp, err := os.CreateTemp(dir, ".draft-")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(temp.Name())
	if err = errors.Join(fill(temp), temp.Chmod(mode), temp.Sync(), temp.Close()); err == nil {
		err = os.Link(temp.Name(), path) // Unlike a rename, it fails if path exists.
	}
	if err == nil {
		err = SyncDir(dir)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// Replace overwrites a file atomically, so a crash leaves the old content or the new. It creates missing folders.
func Replace(path string, content []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	temp, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = temp.Write(content)
	if err = errors.Join(err, temp.Sync(), temp.Close()); err == nil {
		err = os.Rename(temp.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temp.Name()))
	}
	return nil
}

// SyncDir makes a folder's new entries durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
