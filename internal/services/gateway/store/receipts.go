package store

import (
	"maps"
	"slices"
	"time"
)

const wentBack = "it lacks commits that a running replica had made"

const (
	// mostReceipts is far more processes than write at one time.
	mostReceipts = 24
	// receiptEvery is how long a replica on PostgreSQL goes without a commit.
	receiptEvery = time.Second
)

// receipts let each process tell whether the database still has all that was confirmed to it. A commit is confirmed together with every
// earlier one, so a process need only remember the version of its last, and find that here.
//
// SECURITY: the state's own version is not enough. After a loss, other processes take it past the remembered one again.
//
// That and the ledgers' links are the only signs of loss that come from outside the database. Which server answers, and on which
// timeline, says nothing: a restart can change the timeline, and a restore can keep it.
type receipts struct {
	// Last has the version of each process's last commit, by its name.
	Last map[string]int64 `json:",omitempty"`
	// Floor stands for the processes that have been dropped from Last.
	Floor int64 `json:",omitzero"`
}

func (r *receipts) of(name string) int64 {
	if version, isListed := r.Last[name]; isListed {
		return version
	}
	return r.Floor
}

func (r *receipts) sign(name string, version int64) {
	if put(&r.Last, name, version); len(r.Last) > mostReceipts {
		oldest := slices.Min(slices.Collect(maps.Values(r.Last)))
		maps.DeleteFunc(r.Last, func(_ string, last int64) bool { return last == oldest })
		r.Floor = max(r.Floor, oldest)
	}
}

// lacks reports whether the database lacks the commit of this process that had some version.
func (t *session) lacks(confirmed int64) bool { return t.state.Receipts.of(t.store.name) < confirmed }

// needsReceipt keeps an idle replica's receipt new, so that it notices the loss of what a replica did that has died with the database.
func (s *Store) needsReceipt() bool {
	last := s.confirmedAt.Load()
	return s.db.IsPostgres && (last == nil || time.Since(*last) >= receiptEvery)
}
