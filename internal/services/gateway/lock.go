package gateway

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// lockFile keeps a second replica from an SQLite file. Nothing could take the write lock back from one that freezes.
func lockFile(path string) (*flock.Flock, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return nil, fmt.Errorf("create data_dir: %w", err)
	}
	lock := flock.New(path + "-replica")
	if isHeld, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock data_dir: %w", err)
	} else if !isHeld {
		return nil, fmt.Errorf("another gateway is using %s; stop it first, or use PostgreSQL for several replicas", path)
	}
	return lock, nil
}
