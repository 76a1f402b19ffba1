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
	lock := flock.New(filepath.Join(r.Archive, "lock"))
	err := os.MkdirAll(r.Archive, 0o700)
	if err == nil {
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
	if problems, err := r.doubts(ctx, past, unpaid); err != nil {
		return err
	} else if len(problems) > 0 {
		return problems.orNil()
	}
	r.Channel.announce(unpaid)
	if err := r.saveFirst(); err != nil {
		return err
	}
	if err := r.archive(r.Archive, r.results()); err != nil {
		return refuseArchive(err)
	}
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

func newRunName() string { return time.Now().UTC().Format("2006-01-02-150405-") + rand.Text()[:8] }

func (r *Run) departuresFolder() string { return filepath.Join(r.Archive, "sent") }

// archiveDepartures lets a copy of the file in another folder know which rows have left. The results have that too, so a failure stops nothing.
func (r *Run) archiveDepartures() {
	if !r.hasNews.Load() {
		return
	}
	lines := newResultLines()
	lines.addDepartures(r.Rows)
	lines.addDepartures(those(r.departed, func(row *Row) bool { return row.isSeenFinal }))
	err := os.MkdirAll(r.departuresFolder(), 0o700)
	if err == nil {
		err = r.archive(r.departuresFolder(), lines.bytes())
	}
	if r.hasNews.Store(err != nil); err != nil {
		r.Say("the rows that were sent cannot be archived now: %v", err)
	}
}

// archive writes the run's file in a folder, which no later run replaces, and deletes those that are too old.
func (r *Run) archive(folder string, text []byte) error {
	files, err := os.ReadDir(folder)
	if err != nil {
		return err
	}
	for _, file := range files {
		if info, err := file.Info(); err == nil && strings.HasSuffix(file.Name(), resultsSuffix) && time.Since(info.ModTime()) > archiveAge {
			_ = os.Remove(filepath.Join(folder, file.Name())) // One that stays only takes time to read.
		}
	}
	if err := fsutil.Replace(filepath.Join(folder, r.name+resultsSuffix), text, 0o600); err != nil {
		return err
	}
	return fsutil.SyncDir(folder)
}
