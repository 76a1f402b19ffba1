package store

import (
	"cmp"
	"fmt"
	"slices"
)

// An index maps terms to numbers, and its reader can trust an absence, which it cannot with a table. A damaged page or a dropped write
// hides a row without an error. So no row of an index ever changes, and something that the reader already has names every row that it needs:
//
//   - The state counts the rows of the log. Each has the postings of one commit.
//   - The manifest says how many of those have been folded into runs, and lists the runs.
//   - A run has a fixed number of blocks, and a term's first bits say which of them has its postings.
//
// index_merge.go keeps the log short and the runs few. journal/gateway-index.md has the reasons.
type index int64

// The indexes. Their numbers are stored.
const (
	// records has the keys that have been used, and the rows of the books. It is never pruned.
	records index = iota
	// searches leads from what support knows of a payment to its Seq.
	searches
	// accountEvents leads from an account to its rows of events.
	accountEvents
	indexCount
)

var indexMigration = migration{
	statements: `
CREATE TABLE gateway_index_log (number BIGINT PRIMARY KEY, body BYTEA NOT NULL);
CREATE TABLE gateway_index_manifests (number BIGINT PRIMARY KEY, folded BIGINT NOT NULL, body BYTEA NOT NULL);
CREATE TABLE gateway_index_blocks (number BIGINT PRIMARY KEY, body BYTEA NOT NULL)`,
	postgresOnly: `
ALTER TABLE gateway_index_log ALTER body SET STORAGE EXTERNAL;
ALTER TABLE gateway_index_blocks ALTER body SET STORAGE EXTERNAL;
ALTER TABLE gateway_index_log SET (vacuum_truncate = false, toast.vacuum_truncate = false);
ALTER TABLE gateway_index_manifests SET (vacuum_truncate = false, toast.vacuum_truncate = false);
ALTER TABLE gateway_index_blocks SET (vacuum_truncate = false, toast.vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0.05)`,
}

// key is that of one of the index's log rows or manifests.
func (ix index) key(number int64) int64 { return int64(ix)<<60 | number }

var errIndexBroken = fmt.Errorf("%w: a part of an index is missing", errCorrupt)

// posting says that a term, which is a hash, has a value.
type posting struct {
	term  uint64
	value int64
}

func sortPostings(all []posting) []posting {
	slices.SortFunc(all, func(a, b posting) int {
		if a.term != b.term {
			return cmp.Compare(a.term, b.term)
		}
		return cmp.Compare(a.value, b.value)
	})
	return slices.Compact(all)
}

// block is a row of the log or of a run. Its postings are sorted.
type block struct {
	key      int64
	postings []posting
}

// blockFormat has the key too, so that no other block passes for this one. A term's further values take about two bytes each.
func blockFormat(c *coder, b *block) {
	number(c, &b.key)
	var last posting
	list(c, &b.postings, func(p *posting) {
		gap := p.term - last.term
		number(c, &gap)
		p.term = last.term + gap
		near(c, &p.value, &last.value)
		last.term = p.term
	})
}

func blockRow(key int64, sorted []posting) row {
	return row{[]int64{key}, encodeRow(blockFormat, &block{key, sorted})}
}

// queueBlocks visits the rows that a query selects.
func (t *session) queueBlocks(visit func(block), text string, args ...any) {
	t.queue(func(rows scanner) error {
		var key int64
		var body []byte
		var b block
		if err := rows.Scan(&key, &body); err != nil {
			return err
		} else if decode(blockFormat, body, &b) != nil || b.key != key {
			return errCorrupt
		}
		visit(b)
		return nil
	}, text, args...)
}

// post adds a posting with this commit, which must hold the route's lock.
func (t *session) post(ix index, term uint64, value int64) {
	t.posted[ix] = append(t.posted[ix], posting{term, value})
}

// savePostings comes before the state is saved.
func (t *session) savePostings() {
	var rows []row
	for ix := range indexCount {
		if len(t.posted[ix]) > 0 {
			t.state.Logged[ix]++
			rows, t.posted[ix] = append(rows, blockRow(ix.key(t.state.Logged[ix]), sortPostings(t.posted[ix]))), nil
		}
	}
	t.insert("gateway_index_log", rows, "")
}

// manifest is what an index has besides its log. A new version replaces it.
type manifest struct {
	version int64
	// folded counts the rows of the log that are in runs, and have been deleted.
	folded, lastRun int64
	runs            []run
}

// allPrefixes is how many values the first 32 bits of a term can have.
const allPrefixes = 1 << 32

func prefixOf(term uint64) int64 { return int64(term >> 32) }

// run is sorted postings, in 2^bits blocks.
type run struct {
	id, bits, count int64
	// stamp is random. It tells the run from one that got the same id after a loss of data.
	stamp int64
	// low and high bound its values.
	low, high int64
	// It has the terms whose prefixes are from one up to, but without, another. A merge raises its target's to and its sources' from.
	from, to int64
	// into is the run that it is being merged into, or 0.
	into int64
	// stride is how many prefixes each step of its merge adds. If it is a sweep, it leaves out what has been pruned.
	stride  int64
	isSweep bool
}

// keyOf returns that of the block which has a prefix.
func (r *run) keyOf(prefix int64) int64 { return r.id<<mostBits + prefix>>(32-r.bits) }

const mostBits = 30

func manifestFormat(c *coder, m *manifest) {
	number(c, &m.version)
	number(c, &m.folded)
	number(c, &m.lastRun)
	list(c, &m.runs, func(r *run) {
		for _, field := range []*int64{&r.id, &r.stamp, &r.bits, &r.count, &r.low, &r.high, &r.from, &r.to, &r.into, &r.stride} {
			number(c, field)
		}
		c.flag(&r.isSweep)
	})
}

// indexView is an index as one snapshot has it.
type indexView struct {
	t *session
	index
	manifest
	log []block
}

const (
	newestManifest = " FROM gateway_index_manifests WHERE number > $1 AND number < $2 ORDER BY number DESC LIMIT 1"
	unfoldedLog    = "gateway_index_log WHERE number > $1 + coalesce((SELECT folded" + newestManifest + "), 0) AND number < $2"
	wholeLog       = " FROM " + unfoldedLog + " ORDER BY number"
)

var startOfLog = oneStep(unfoldedLog, "number")

// queueIndex asks for the manifest, and for the wholeLog or the startOfLog. The view can be used once the state has been parsed.
func (t *session) queueIndex(ix index, partOfLog string) *indexView {
	v := &indexView{t: t, index: ix}
	t.queue(func(row scanner) error {
		var body []byte
		if err := row.Scan(&body); err != nil {
			return err
		}
		return decode(manifestFormat, body, &v.manifest)
	}, "SELECT body"+newestManifest, ix.key(0), (ix + 1).key(0))
	t.queueBlocks(func(b block) { v.log = append(v.log, b) }, "SELECT number, body"+partOfLog, ix.key(0), (ix + 1).key(0))
	return v
}

// openIndex is queueIndex for a snapshot that has its state.
func (t *session) openIndex(ix index) (*indexView, error) {
	v := t.queueIndex(ix, wholeLog)
	return v, t.flush()
}

// unfolded counts the rows that the whole log must have.
func (v *indexView) unfolded() int64 { return v.t.state.Logged[v.index] - v.folded }

// checkLog fails unless the view has at least some rows, which are those that follow the folded ones.
func (v *indexView) checkLog(least int64) error {
	if n := int64(len(v.log)); n < least || n > 0 && v.log[n-1].key != v.key(v.folded+n) {
		return errIndexBroken
	}
	return nil
}

// wanted selects the postings whose terms are among some sorted ones, but for the bits that are ignored. Those are zero in the terms.
type wanted struct {
	terms   []uint64
	ignored uint64
}

// pick appends those of a block's postings that are wanted.
func (w wanted) pick(found []posting, b block) []posting {
	if len(b.postings) == 0 {
		return found
	}
	at, _ := slices.BinarySearch(w.terms, b.postings[0].term&^w.ignored)
	for _, p := range b.postings {
		for at < len(w.terms) && w.terms[at] < p.term&^w.ignored {
			at++
		}
		if at == len(w.terms) {
			break
		} else if w.terms[at] == p.term&^w.ignored {
			found = append(found, p)
		}
	}
	return found
}

func (v *indexView) inLog(w wanted) (found []posting, _ error) {
	for _, b := range v.log {
		found = w.pick(found, b)
	}
	return found, v.checkLog(v.unfolded())
}

// inRuns takes one round trip, unless it has nothing to ask.
func (v *indexView) inRuns(w wanted, runs []run) (found []posting, _ error) {
	cached := v.t.store.blocks.of(v)
	var keys []int64
	for _, r := range runs {
		last := int64(-1)
		for _, term := range w.terms {
			prefix := prefixOf(term)
			if key := r.keyOf(prefix); r.from <= prefix && prefix < r.to && key != last {
				if b := cached.get(key); b != nil {
					found = w.pick(found, *b)
				} else {
					keys = append(keys, key)
				}
				last = key
			}
		}
	}
	err := v.t.eachBlock(keys, func(b block) {
		cached.put(b)
		found = w.pick(found, b)
	})
	return found, err
}

// eachBlock fails unless it finds them all.
func (t *session) eachBlock(keys []int64, visit func(block)) error {
	missing := len(keys)
	if missing > 0 {
		t.queueBlocks(func(b block) { missing--; visit(b) }, "SELECT number, body FROM gateway_index_blocks WHERE number = ANY($1)", keys)
	}
	if err := t.flush(); err != nil || missing == 0 {
		return err
	}
	return errIndexBroken
}

// all returns every posting of some terms. One may come twice.
func (v *indexView) all(terms []uint64) ([]posting, error) {
	w := wanted{terms: slices.Compact(slices.Sorted(slices.Values(terms)))}
	recent, err := v.inLog(w)
	if err != nil {
		return nil, err
	}
	older, err := v.inRuns(w, v.runs)
	return append(older, recent...), err
}

// reaching returns the runs that can have a value within a span.
func (m *manifest) reaching(within span) []run {
	return slices.DeleteFunc(slices.Clone(m.runs), func(r run) bool { return r.high < within.first || r.low > within.last })
}

// first returns the lowest or the highest few values within a span, in that order. It reads only the runs that can have one of those.
func (v *indexView) first(w wanted, within span, isAscending bool, most int) (values []int64, err error) {
	// rank rises in the order that was asked for, and is its own inverse. A run has no rank below its best.
	rank, best := func(value int64) int64 { return value }, func(r run) int64 { return r.low }
	if !isAscending {
		rank, best = func(value int64) int64 { return -value }, func(r run) int64 { return -r.high }
	}
	runs := v.reaching(within)
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(best(a), best(b)) })
	found, err := v.inLog(w)
	var ranks []int64
	for atOnce := 1; err == nil; atOnce *= 2 {
		for _, p := range found {
			if within.first <= p.value && p.value <= within.last {
				ranks = append(ranks, rank(p.value))
			}
		}
		slices.Sort(ranks)
		ranks = slices.Compact(ranks)
		if ranks = ranks[:min(len(ranks), most)]; len(runs) == 0 || len(ranks) == most && ranks[most-1] < best(runs[0]) {
			break
		}
		some := runs[:min(atOnce, len(runs))]
		runs = runs[len(some):]
		found, err = v.inRuns(w, some)
	}
	return mapped(ranks, rank), err
}
