package genesis

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"trestle.example/trestle/lab/ledger/statedir"
)

// cachedStates is how many states the cache keeps for each ledger. The largest is about a gigabyte.
const cachedStates = 3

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
	lock := flock.New(shelf + ".lock")
	if _, err := lock.TryLockContext(ctx, 100*time.Millisecond); err != nil {
		return fmt.Errorf("lock the genesis cache: %w", err)
	}
	defer lock.Close()

	dir := filepath.Join(shelf, fmt.Sprintf("%s-v%d", u.fingerprint(), statedir.Format))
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

// evict removes all but the most recently used entries of shelf.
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
		if err := os.RemoveAll(filepath.Join(shelf, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}
