package genesis

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"trestle.example/trestle/lab/ledger/statedir"
)

// cachedStates is how many states the cache keeps for each ledger. The largest is about a gigabyte.
const cachedStates = 6

// Cache is a folder of users' states that networks share. Networks take copies, so it may be deleted at any time.
type Cache string

// UserCache is the cache in the user's usual place, which XDG_CACHE_HOME moves.
func UserCache() Cache {
	root, err := os.UserCacheDir()
	if err != nil {
		root = os.TempDir()
	}
	return Cache(filepath.Join(root, "trestle-lab", "genesis"))
}

// with calls use with a folder that holds the users' state, which it builds unless it has it.
func (c Cache) with(ctx context.Context, u users, use func(dir string) error) error {
	shelf := filepath.Join(string(c), u.ledger)
	if err := os.MkdirAll(shelf, 0o750); err != nil {
		return fmt.Errorf("open the genesis cache: %w", err)
	}
	dir := filepath.Join(shelf, fmt.Sprintf("%s-v%d", u.fingerprint(), statedir.Format))
	lock := lockOf(dir)
	if _, err := lock.TryLockContext(ctx, 100*time.Millisecond); err != nil {
		return fmt.Errorf("lock the genesis cache: %w", err)
	}
	defer lock.Close()

	if _, err := statedir.Root(dir); err == nil && use(dir) == nil {
		return os.Chtimes(dir, time.Now(), time.Now())
	}
	// It is missing or damaged, and can be recomputed either way.
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if err := evict(shelf, cachedStates-1); err != nil {
		return err
	}
	if _, err := statedir.Write(dir, u.accounts()); err != nil {
		return err
	}
	return use(dir)
}

// lockOf returns the lock of an entry and its drafts. Its empty file is never removed, since another process may be waiting on it.
func lockOf(dir string) *flock.Flock {
	name, _, _ := strings.Cut(filepath.Base(dir), ".")
	return flock.New(filepath.Join(dir, "..", "..", name+".lock"))
}

// evict removes all but the most recently used entries of shelf, and those that are in use.
func evict(shelf string, keep int) error {
	entries, err := os.ReadDir(shelf)
	if err != nil {
		return err
	}
	used := func(entry fs.DirEntry) time.Time {
		if info, err := entry.Info(); err == nil {
			return info.ModTime()
		}
		return time.Time{}
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return used(b).Compare(used(a)) })
	for _, entry := range entries[min(keep, len(entries)):] {
		dir := filepath.Join(shelf, entry.Name())
		lock := lockOf(dir)
		isFree, err := lock.TryLock()
		if isFree {
			err = errors.Join(os.RemoveAll(dir), lock.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
