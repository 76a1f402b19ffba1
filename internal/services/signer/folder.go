package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gofrs/flock"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

const (
	folderPrefix = "route-"
	// searchDepth is how many levels of folders within data_dir are searched for records.
	searchDepth = 2
)

// routeFolder is one route's part of a data_dir. It is named after the route's contracts, so neither the route's name nor
// its place in the network file matters. Signers that serve different routes can share a data_dir.
type routeFolder struct {
	dataDir    string
	deployment protocol.Deployment

	mu    sync.Mutex
	locks []*flock.Flock // nil until the folder has been claimed
}

func (f *routeFolder) name() string {
	return fmt.Sprintf("%s%.8x", folderPrefix, f.deployment.Identity())
}

func (f *routeFolder) path() string { return filepath.Join(f.dataDir, f.name()) }

// claim creates the folder, and keeps two processes from overwriting each other's records in it. It can be called again.
func (f *routeFolder) claim() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.locks != nil {
		return nil
	}
	if err := errors.Join(makeDir(f.dataDir), makeDir(f.path())); err != nil {
		return err
	}
	// A signer of release 0.3.0 or before locks the whole data_dir for itself.
	whole, own := flock.New(filepath.Join(f.dataDir, "lock")), flock.New(filepath.Join(f.path(), "lock"))
	isHeld, err := whole.TryRLock()
	if isHeld {
		isHeld, err = own.TryLock()
	}
	if isHeld {
		f.locks = []*flock.Flock{whole, own}
		return nil
	}
	if _ = whole.Close(); err != nil {
		return fmt.Errorf("lock data_dir: %w", err)
	}
	return fmt.Errorf("another signer is using %s; stop it first", f.path())
}

func (f *routeFolder) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, lock := range f.locks {
		_ = lock.Close() // The end of the process frees it anyway.
	}
	f.locks = nil
}

func makeDir(dir string) error {
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		err = fsutil.SyncDir(filepath.Dir(filepath.Clean(dir)))
	}
	if err != nil {
		return fmt.Errorf("create data_dir: %w", err)
	}
	return nil
}

func (f *routeFolder) store(direction protocol.Direction) Store {
	return folderStore{FileStore{Dir: f.path(), Route: f.deployment.Leg(direction)}, f}
}

// folderStore saves in the route's folder, and loads from anywhere in the data_dir. An older signer kept its records at the
// top, and an operator may have copied another signer's folder in. Those files are never changed.
type folderStore struct {
	FileStore
	folder *routeFolder
}

// Load implements Store. It returns the furthest record, or one with a halt.
func (s folderStore) Load(epoch uint64) (Record, error) {
	if err := s.folder.claim(); err != nil {
		return Record{}, err
	}
	// SECURITY: the search passes over a folder that cannot be listed, and an unreadable record is not an absent one.
	own, err := s.FileStore.Load(epoch)
	if _, unlisted := os.ReadDir(s.folder.dataDir); err != nil || unlisted != nil {
		return Record{}, errors.Join(err, unlisted)
	}
	records := []Record{own}
	for _, dir := range s.folder.places() {
		copies := map[string][]string{}
		for _, file := range recordFiles(dir, fmt.Sprintf("%s-epoch-%d", s.Route.Direction, epoch)) {
			stem := strings.NewReplacer(".a", "", ".b", "").Replace(filepath.Base(file))
			copies[stem] = append(copies[stem], file)
		}
		for _, files := range copies {
			record, err := s.loadCopies(files, epoch)
			if err != nil && !errors.Is(err, errForeign) && s.folder.mayOwn(dir) {
				return Record{}, err
			}
			records = append(records, record)
		}
	}
	return slices.MaxFunc(records, Record.compare), nil
}

// places lists the folders that may have the route's records.
func (f *routeFolder) places() []string {
	places := []string{f.dataDir}
	for depth := 1; depth <= searchDepth; depth++ {
		for _, dir := range glob(f.dataDir, path.Join(slices.Repeat([]string{"*"}, depth)...)) {
			if name := filepath.Base(dir); name == f.name() || len(name) != len(f.name()) || !strings.HasPrefix(name, folderPrefix) {
				places = append(places, dir)
			}
		}
	}
	return places
}

// mayOwn reports whether a damaged record in a folder may be this route's. The folder's other records tell, if any is whole.
func (f *routeFolder) mayOwn(dir string) bool {
	mayOwn := true
	for _, file := range recordFiles(dir, "-epoch-*") {
		saved, err := readCopy(file)
		if err != nil {
			continue
		}
		if mayOwn = slices.ContainsFunc(protocol.Directions[:], func(d protocol.Direction) bool { return saved.isOf(f.deployment.Leg(d)) }); mayOwn {
			break
		}
	}
	return mayOwn
}

// recordFiles also finds a copy to whose name something was added, as by cp --backup.
func recordFiles(dir, name string) []string {
	return slices.DeleteFunc(glob(dir, "*"+name+".[ab]*"), func(file string) bool { return strings.HasSuffix(file, draftSuffix) })
}

func glob(dir, pattern string) []string {
	found, _ := fs.Glob(os.DirFS(dir), pattern) // Only a malformed pattern fails.
	for i := range found {
		found[i] = filepath.Join(dir, found[i])
	}
	return found
}
