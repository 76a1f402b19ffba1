// Package statedir writes and copies the folder that holds a ledger's opening state.
//
// The folder has accounts, code and storage, but no block, chain ID or gas limit, so one folder serves
// any number of networks. A node clones it when it has no chain of its own, and never writes to it.
package statedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"

	"trestle.example/trestle/internal/plumbing/fsutil"
)

const (
	manifestFile = "state.json"
	databaseDir  = "db"
	cacheMiB     = 512
	fileHandles  = 512
)

// Format changes whenever a node could not use the folders that were written before.
const Format = 2

type manifest struct {
	Format int         `json:"format"`
	Root   common.Hash `json:"root"`
}

// Root returns the state root of a finished folder.
func Root(dir string) (common.Hash, error) {
	var m manifest
	data, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	if err != nil {
		return common.Hash{}, fmt.Errorf("%s is not a finished genesis folder: %w", dir, err)
	}
	if m.Format != Format {
		return common.Hash{}, fmt.Errorf("%s was written by another version of trestle-lab: create the network anew", dir)
	}
	return m.Root, nil
}

// Clone creates a database at target from the folder's, and lets finish add to it.
// Target appears whole or not at all.
func Clone(dir, target string, finish func(ethdb.Database) error) error {
	return createWhole(target, func(draft string) error {
		if err := cloneDatabase(filepath.Join(dir, databaseDir), draft); err != nil {
			return err
		}
		return withDatabase(draft, finish)
	})
}

// create makes a state folder at dir, whose database is base's, if any, plus what fill writes.
func create(base, dir string, fill func(ethdb.Database) (common.Hash, error)) (root common.Hash, err error) {
	err = createWhole(dir, func(draft string) error {
		path := filepath.Join(draft, databaseDir)
		if base != "" {
			if err := cloneDatabase(filepath.Join(base, databaseDir), path); err != nil {
				return err
			}
		}
		err := withDatabase(path, func(db ethdb.Database) (err error) {
			root, err = fill(db)
			return err
		})
		if err != nil {
			return err
		}
		// Opening a database turns its write-ahead log into tables, which clones can share.
		if err := withDatabase(path, func(ethdb.Database) error { return nil }); err != nil {
			return err
		}
		data, err := json.Marshal(manifest{Format, root})
		if err != nil {
			return err
		}
		return fsutil.WriteNew(filepath.Join(draft, manifestFile), append(data, '\n'), 0o644)
	})
	return root, err
}

func createWhole(dir string, write func(draft string) error) error {
	parent := filepath.Dir(dir)
	if err := os.MkdirAll(parent, 0o750); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(parent, filepath.Base(dir)+".draft-")
	if err != nil {
		return err
	}
	if err = write(draft); err == nil {
		err = errors.Join(fsutil.SyncDir(draft), os.Rename(draft, dir), fsutil.SyncDir(parent))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("create %s: %w", dir, err), os.RemoveAll(draft))
	}
	return nil
}

func withDatabase(path string, use func(ethdb.Database) error) error {
	db, err := pebble.New(path, cacheMiB, fileHandles, "", false)
	if err != nil {
		return err
	}
	return errors.Join(use(rawdb.NewDatabase(db)), db.SyncKeyValue(), db.Close())
}

// cloneDatabase hard-links the tables, which never change, and copies the rest.
func cloneDatabase(from, to string) error {
	files, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(to, 0o750); err != nil {
		return err
	}
	for _, file := range files {
		source, target := filepath.Join(from, file.Name()), filepath.Join(to, file.Name())
		if filepath.Ext(source) == ".sst" && os.Link(source, target) == nil {
			continue
		}
		data, err := os.ReadFile(source)
		if err == nil {
			err = fsutil.WriteNew(target, data, 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
