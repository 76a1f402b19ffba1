package payroll

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"trestle.example/trestle/internal/plumbing/fsutil"
)

// archiveAge is how long the archive keeps a run. Every run reads all of it.
const archiveAge = 90 * 24 * time.Hour

// begin puts the run on record, unless a run that has begun since the plan forbids it.
// SECURITY: the check and the record are under one lock, so two payers with copies of a file cannot both find it new.
func (r *Run) begin(ctx context.Context) error {
	unpaid := those(r.Rows, isPending)
	if len(unpaid) == 0 {
		return r.saveFirst()
	}
	recent, err := r.recentPayers(ctx)
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(r.Archive, "lock"))
	if err = os.MkdirAll(r.Archive, 0o700); err == nil {
		_, err = lock.TryLockContext(ctx, 50*time.Millisecond)
	}
	if err != nil {
		return refuseArchive(err)
	}
	defer func() { _ = lock.Unlock() }()

	past, err := r.readHistory()
	if err != nil {
		return err
	}
	past.addSenders(recent)
	if err := r.checkPayers(past); err != nil {
		return err
	}
	if problems, err := r.doubts(ctx, past, unpaid); err != nil {
		return err
	} else if len(problems) > 0 {
		return problems.orNil()
	}
	r.Route.announce(unpaid)
	if err := r.saveFirst(); err != nil {
		return err
	}
	if err := r.archive(); err != nil {
		return refuseArchive(err)
	}
	r.begun = r.nextStamp()
	return nil
}

func (r *Run) saveFirst() error {
	if err := r.save(); err != nil {
		return refuse("the results cannot be written: %w", err)
	}
	return nil
}

func refuseArchive(err error) error {
	return refuse("the run cannot be archived: %w; set cache_dir in the client's file to a folder that can be written", err)
}

// archive keeps a copy of the results that no later run replaces, and deletes the copies that are too old.
func (r *Run) archive() error {
	files, err := os.ReadDir(r.Archive)
	if err != nil {
		return err
	}
	for _, file := range files {
		if info, err := file.Info(); err == nil && strings.HasSuffix(file.Name(), resultsSuffix) && time.Since(info.ModTime()) > archiveAge {
			_ = os.Remove(filepath.Join(r.Archive, file.Name())) // One that stays only takes time to read.
		}
	}
	name := time.Now().UTC().Format("2006-01-02-150405-") + rand.Text()[:8] + resultsSuffix
	if err := fsutil.Replace(filepath.Join(r.Archive, name), r.results(), 0o600); err != nil {
		return err
	}
	return fsutil.SyncDir(r.Archive)
}
