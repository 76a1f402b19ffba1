package store

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"trestle.example/trestle/internal/plumbing/database"
)

const (
	// The log is folded once it has this many rows or postings.
	foldedRows, foldedPostings = 32, 2_048
	// stepPostings is about how many one step of a merge moves.
	stepPostings = 16_384
)

// shape says how an index trades the work of its readers for that of its merges.
type shape struct {
	// perBlock is the most postings that a run's blocks have on average.
	perBlock int64
	// Runs are merged once there are width of them, of which each has at most ratio times the postings of the smaller ones together.
	width int
	ratio int64
	// full is the size at which a run is merged no more, so that it can be pruned.
	full int64
	// kept is nil if nothing is ever pruned.
	kept func(*session) (kept, error)
}

// Every new key is looked up in each run of the records, so those have few runs and small blocks.
var shapes = [indexCount]shape{
	records:       {perBlock: 64, width: 2, ratio: 4, full: math.MaxInt64},
	searches:      {perBlock: 192, width: 8, ratio: 2, full: 1 << 22, kept: (*session).keptPayments},
	accountEvents: {perBlock: 1_024, width: 8, ratio: 2, full: 1 << 20, kept: (*session).keptEvents},
}

// kept is the values that have not been pruned: all from one on, and below that those in some sorted pages.
type kept struct {
	from  int64
	pages []int64
}

func (k kept) has(value int64) bool {
	_, isKept := slices.BinarySearch(k.pages, value/pageSize)
	return value >= k.from || isKept
}

// mostOf bounds how many of a run's postings are kept.
func (k kept) mostOf(r *run) int64 {
	const mostOfPage = 64 * pageSize
	if r.high >= k.from {
		return r.count
	}
	first, _ := slices.BinarySearch(k.pages, r.low/pageSize)
	end, _ := slices.BinarySearch(k.pages, r.high/pageSize+1)
	return int64(end-first) * mostOfPage
}

// MergeIndexes keeps the route's indexes quick to read. One replica calls it several times a second. It has a lock of its own, for
// which no other write to PostgreSQL waits.
func (s *Store) MergeIndexes(ctx context.Context) error { return s.mergeIndexes(ctx, false) }

// mergeIndexes may also begin to sweep out what has been pruned.
func (s *Store) mergeIndexes(ctx context.Context, isAfterPruning bool) error {
	for lostAt := int64(-1); ; {
		switch from, hasMore, err := s.stepIndexes(ctx, isAfterPruning); {
		case database.IsRace(err) && from != lostAt: // Another replica has made that step meanwhile.
			lostAt = from
		case err != nil || !hasMore:
			return err
		default:
			isAfterPruning = false
		}
	}
}

// stepIndexes also returns the sum of the versions that it began from.
func (s *Store) stepIndexes(ctx context.Context, isAfterPruning bool) (from int64, hasMore bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	err := s.transact(ctx, indexLock(s.number), func(t *session) error {
		var views [indexCount]*indexView
		t.queueState()
		for ix := range indexCount {
			views[ix] = t.queueIndex(ix, startOfLog)
		}
		if err := t.parseState(schemaVersion); err != nil {
			return err
		}
		var hasChanged bool
		for _, v := range views {
			was, isPart := v.version, int64(len(v.log)) < v.unfolded()
			from += was
			if err := v.step(isAfterPruning); err != nil {
				return err
			}
			hasChanged = hasChanged || v.version != was
			hasMore = hasMore || isPart && v.version != was || slices.ContainsFunc(v.runs, func(r run) bool { return r.into != 0 })
		}
		if !hasChanged {
			return nil
		}
		return t.commit(nil)
	})
	return from, hasMore, err
}

// step folds the log if that is due, begins the merges that are due, and takes each merge one stride further.
func (v *indexView) step(isAfterPruning bool) (err error) {
	if err := v.checkLog(min(v.unfolded(), 1)); err != nil {
		return err
	}
	shape, lastRun, isSweeping := shapes[v.index], v.lastRun, slices.ContainsFunc(v.runs, func(r run) bool { return r.isSweep })
	var live kept
	if shape.kept != nil && (isAfterPruning || isSweeping) {
		if live, err = shape.kept(v.t); err != nil {
			return err
		}
		for _, r := range v.idle() {
			if most := live.mostOf(&r); most < r.count {
				v.begin([]run{r}, most).isSweep = true
			}
		}
	}
	v.fold()
	for sources := shape.due(v.idle()); sources != nil; sources = shape.due(v.idle()) {
		v.begin(sources, math.MaxInt64)
	}
	hasChanged := v.lastRun != lastRun
	for i := range v.runs {
		if v.runs[i].to < allPrefixes {
			if hasChanged, err = true, v.advance(&v.runs[i], live); err != nil {
				return err
			}
		}
	}
	if hasChanged {
		v.runs = slices.DeleteFunc(v.runs, func(r run) bool { return r.from == allPrefixes })
		v.t.exec("DELETE FROM gateway_index_manifests WHERE number = $1", v.key(v.version))
		v.version++
		v.t.insert("gateway_index_manifests", []row{{[]int64{v.key(v.version), v.folded}, encodeRow(manifestFormat, &v.manifest)}}, "")
	}
	return nil
}

// idle returns the runs that are in no merge, from the smallest up.
func (m *manifest) idle() []run {
	idle := slices.DeleteFunc(slices.Clone(m.runs), func(r run) bool { return r.into != 0 || r.to < allPrefixes })
	slices.SortStableFunc(idle, func(a, b run) int { return cmp.Compare(a.count, b.count) })
	return idle
}

// due returns some of the idle runs that are to be merged, or nil.
func (s shape) due(idle []run) []run {
	for first := range idle {
		end, sum := first+1, idle[first].count
		for ; end < len(idle) && sum < s.full && idle[end].count < s.full && idle[end].count <= s.ratio*sum; end++ {
			sum += idle[end].count
		}
		if end-first >= s.width || end-first > 1 && sum >= s.full {
			return idle[first:end]
		}
	}
	return nil
}

// bitsFor returns how many times a number of postings must be halved to be at most a size.
func bitsFor(count, size int64) int64 {
	return int64(min(bits.Len64(uint64(max(count-1, 0)/size)), mostBits))
}

// add lists a run that has no block yet.
func (v *indexView) add(expected int64) *run {
	v.lastRun++
	v.runs = append(v.runs, run{id: v.lastRun*int64(indexCount) + int64(v.index), stamp: rand.Int64(), bits: bitsFor(expected, shapes[v.index].perBlock), low: math.MaxInt64})
	return &v.runs[len(v.runs)-1]
}

// begin adds the target of a merge, which will have at most so many postings.
func (v *indexView) begin(sources []run, most int64) *run {
	var count int64
	for _, r := range sources {
		count += r.count
	}
	target, stepBits := v.add(min(count, most)), bitsFor(count, stepPostings)
	target.bits, target.stride = max(target.bits, stepBits), allPrefixes>>stepBits
	for i := range v.runs {
		if slices.Contains(sources, v.runs[i]) {
			v.runs[i].into = target.id
		}
	}
	return target
}

func (v *indexView) fold() {
	all := slices.Concat(mapped(v.log, func(b block) []posting { return b.postings })...)
	if len(v.log) < foldedRows && len(all) < foldedPostings {
		return
	}
	v.extend(v.add(int64(len(all))), allPrefixes, all)
	v.t.exec("DELETE FROM gateway_index_log WHERE number = ANY($1)", mapped(v.log, func(b block) int64 { return b.key }))
	v.folded += int64(len(v.log))
}

// advance moves one stride of prefixes from a merge's sources to its target.
func (v *indexView) advance(target *run, live kept) error {
	from, to := target.to, target.to+target.stride
	var read, spent []int64
	for i := range v.runs {
		if source := &v.runs[i]; source.into == target.id {
			for key := source.keyOf(from); key <= source.keyOf(to-1); key++ {
				if read = append(read, key); key < source.keyOf(to) {
					spent = append(spent, key)
				}
			}
			source.from = to
		}
	}
	var moved []posting
	if err := v.t.eachBlock(read, func(b block) {
		for _, p := range b.postings {
			if prefix := prefixOf(p.term); from <= prefix && prefix < to && (!target.isSweep || live.has(p.value)) {
				moved = append(moved, p)
			}
		}
	}); err != nil {
		return err
	}
	v.t.exec("DELETE FROM gateway_index_blocks WHERE number = ANY($1)", spent)
	v.extend(target, to, moved)
	if target.isSweep = target.isSweep && to < allPrefixes; to == allPrefixes && target.count == 0 {
		v.t.exec("DELETE FROM gateway_index_blocks WHERE number >= $1 AND number < $2", target.keyOf(0), target.keyOf(to))
		target.from = to
	}
	return nil
}

// extend writes a run's blocks up to a prefix. It writes the empty ones too, since a reader must find each.
func (v *indexView) extend(r *run, to int64, all []posting) {
	all = sortPostings(all)
	r.count += int64(len(all))
	var rows []row
	for key := r.keyOf(r.to); key < r.keyOf(to); key++ {
		var n int
		for ; n < len(all) && r.keyOf(prefixOf(all[n].term)) == key; n++ {
			r.low, r.high = min(r.low, all[n].value), max(r.high, all[n].value)
		}
		rows, all = append(rows, blockRow(key, all[:n])), all[n:]
	}
	v.t.insert("gateway_index_blocks", rows, "")
	r.to = to
}
