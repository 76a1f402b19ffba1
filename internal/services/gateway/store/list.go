package store

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

const (
	defaultListed, mostListed = 25, 1_000
	// One call of List looks through at most this many pages, or payments that have a reference.
	pagesSearched, referencesSearched = 32_768, 2_000
	// pagesForAccount is how many more it may read, to find those of one account.
	pagesForAccount = 1_024
)

// Filter selects payments. Its zero value selects all.
type Filter struct {
	// Account, unless it is nil, is the only one whose payments are listed.
	Account *string
	// Route is for ListAll.
	Route                      string
	Reference, LedgerReference string
	Status                     payments.Status
	Direction                  protocol.Direction
	Search
	// From and Before bound the time of creation. From itself is included.
	From, Before  time.Time
	IsOldestFirst bool
	Limit         int
	Cursor        string // the Next of the page before
	// HasUnwitnessed shows ends that callers may not see yet.
	HasUnwitnessed bool
}

// List returns the route's payments, by default the newest first. Its work is bounded, so a page may be short or empty and still have a Next.
func (s *Store) List(ctx context.Context, f Filter) (payments.Page, error) {
	part, err := s.listPart(ctx, f)
	listed := payments.Page{Payments: part.payments}
	if part.next != 0 {
		listed.Next = strconv.FormatInt(part.next, 10)
	}
	return listed, err
}

func (f Filter) limit() int { return min(cmp.Or(max(f.Limit, 0), defaultListed), mostListed) }

// listPart is what one route has for a page.
type listPart struct {
	payments []payments.Payment
	seqs     []int64 // theirs
	// next is the last Seq that has been searched, or 0 if all have, up to newest.
	next, newest int64
	stale        error
}

func (s *Store) listPart(ctx context.Context, f Filter) (part listPart, _ error) {
	within, err := f.span()
	if err != nil {
		return part, err
	}
	f.Limit = f.limit()
	awaited := int64(ofAnything)
	if f.Search != (Search{}) { // It may lag, and so never needs the route's lock.
		awaited = 0
	}
	err = s.readCaughtUp(ctx, awaited, s.catchUp, func(t *session) (err error) {
		part, err = t.list(f, within)
		return err
	})
	return part, err
}

func (t *session) list(f Filter, within span) (listPart, error) {
	search := t.searchPages
	if f.Reference != "" || f.LedgerReference != "" {
		search = t.searchReference
	} else if f.Search != (Search{}) {
		search = t.searchIndex
	}
	seqs, next, err := search(f, within)
	if err == nil && f.Status == payments.Queued && !f.HasUnwitnessed && t.state.Unwitnessed.HeldSince != 0 {
		seqs, next, err = t.addEnding(f, within, seqs, next)
	}
	var found []Payment
	for atOnce := f.Limit + 1; err == nil && len(seqs) > 0 && len(found) <= f.Limit; atOnce *= 2 {
		var some []Payment
		some, err = t.payments(seqs[:min(len(seqs), atOnce)])
		seqs, found = seqs[len(some):], append(found, slices.DeleteFunc(some, f.excludes)...)
	}
	if err != nil {
		return listPart{}, err
	}
	if len(found) > f.Limit {
		found, next = found[:f.Limit], found[f.Limit-1].Seq
	}
	shown, err := t.describe(found)
	if err == nil {
		err = t.checkQueued(found)
	}
	if err == nil && !f.HasUnwitnessed {
		err = t.maskEnds(found, shown)
	}
	part := listPart{payments: shown[:0], next: next, newest: t.state.Newest.Seq, stale: t.state.checkFresh()}
	for i := range shown {
		if (f.Status == "" || shown[i].Status == f.Status) && f.matches(&shown[i]) {
			part.payments, part.seqs = append(part.payments, shown[i]), append(part.seqs, found[i].Seq)
		}
	}
	return part, err
}

// addEnding adds to the result of a search the payments that maskEnds shows as queued.
func (t *session) addEnding(f Filter, within span, seqs []int64, next int64) ([]int64, int64, error) {
	held, err := column[int64](t, "SELECT seq FROM gateway_unwitnessed WHERE seq >= $1 AND seq <= $2"+f.orderBy("seq")+" LIMIT $3",
		within.first, within.last, referencesSearched)
	if err = cmp.Or(err, t.loadSlots(held...)); err != nil {
		return nil, 0, err
	}
	if len(held) == referencesSearched && (next == 0 || f.compare(held[len(held)-1], next) < 0) {
		next = held[len(held)-1]
	}
	seqs = append(seqs, slices.DeleteFunc(held, func(seq int64) bool {
		return !t.slot(seq).stage.isUnpaid() || f.Direction != "" && f.Direction != t.slot(seq).queue.Direction()
	})...)
	slices.SortFunc(seqs, f.compare)
	return slices.DeleteFunc(seqs, func(seq int64) bool { return next != 0 && f.compare(seq, next) > 0 }), next, nil
}

// compare puts two Seqs in the list's order.
func (f Filter) compare(a, b int64) int {
	if f.IsOldestFirst {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(b, a)
}

// kinds returns the kinds of slot that the filter selects.
func (f Filter) kinds() (kinds int64) {
	for at := queued; at <= cancelled; at++ {
		for _, queue := range Queues {
			if (f.Status == "" || f.Status == statuses[at]) && (f.Direction == "" || f.Direction == queue.Direction()) {
				kinds |= kind(at, queue)
			}
		}
	}
	return kinds
}

// excludes applies the part of the filter that a slot cannot decide.
func (f Filter) excludes(p Payment) bool {
	return f.Account != nil && *f.Account != p.Account ||
		f.Reference != "" && f.Reference != p.Request.Reference || f.LedgerReference != "" && f.LedgerReference != p.Request.LedgerReference ||
		p.Created.Before(f.From) || !f.Before.IsZero() && !p.Created.Before(f.Before)
}

// span is the Seqs from first to last.
type span struct{ first, last int64 }

// span returns what lies beyond the cursor, which is the last Seq that has been searched.
func (f Filter) span() (span, error) {
	cursor, err := strconv.ParseUint(f.Cursor, 10, 62)
	switch {
	case f.Cursor == "":
		return span{0, math.MaxInt64}, nil
	case err != nil:
		return span{}, ErrCursor
	case f.IsOldestFirst:
		return span{int64(cursor) + 1, math.MaxInt64}, nil
	}
	return span{0, int64(cursor) - 1}, nil
}

func (f Filter) orderBy(column string) string {
	if f.IsOldestFirst {
		return " ORDER BY " + column
	}
	return " ORDER BY " + column + " DESC"
}

// mostCandidates is how many Seqs an index is asked for.
func (f Filter) mostCandidates() int {
	if f.Status == "" && f.Direction == "" && f.From.IsZero() && f.Before.IsZero() {
		return f.Limit + 1
	}
	return referencesSearched
}

// searchReference returns the Seqs that may match, in the list's order, and where the search stopped if it is unfinished.
func (t *session) searchReference(f Filter, within span) (seqs []int64, next int64, err error) {
	most := f.mostCandidates()
	condition, wanted := "reference = $1 AND reference <> 0", any(shortOfText(f.Reference))
	if f.LedgerReference != "" {
		ref := client.Text(f.LedgerReference).Ref()
		claims := []claim{{protocol.Ashgrove, t.store.treasury, ref}, {protocol.Brindle, t.store.treasury, ref}}
		condition, wanted = "claim = ANY($1) AND claim <> 0", mapped(claims, claim.short)
	}
	seqs, err = column[int64](t, "SELECT seq FROM gateway_payments WHERE "+condition+" AND seq >= $2 AND seq <= $3"+
		f.orderBy("seq")+" LIMIT $4", wanted, within.first, within.last, most)
	if len(seqs) == most {
		next = seqs[most-1]
	}
	if err == nil {
		seqs, err = t.withKinds(f, seqs)
	}
	return seqs, next, err
}

// searchPages is searchReference for a filter with no reference.
func (t *session) searchPages(f Filter, within span) (seqs []int64, next int64, err error) {
	stretches := []stretch{{span: within}}
	if !f.From.IsZero() || !f.Before.IsZero() {
		stretches = t.state.stretches(within)
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return f.compare(a.first, b.first) })
	for i := 0; i < len(stretches) && next == 0 && err == nil; i++ {
		var found []int64
		found, next, err = t.searchStretch(f, stretches[i])
		seqs = append(seqs, found...)
	}
	return seqs, next, err
}

func (t *session) searchStretch(f Filter, within stretch) (seqs []int64, next int64, _ error) {
	first, last, doubtful, err := t.pageRange(f, within)
	if err != nil {
		return nil, 0, err
	}
	if last-first > pagesSearched && f.IsOldestFirst {
		last = first + pagesSearched
		next = (last+1)*pageSize - 1
	} else if last-first > pagesSearched {
		first = last - pagesSearched
		next = first * pageSize
	}
	// Each page has a match, except perhaps the doubtful ones, or if the filter has an account.
	kinds, most, mark := f.kinds(), f.Limit+3+doubtful, accountMark(*cmp.Or(f.Account, new("")))
	if f.Account != nil {
		most += pagesForAccount
	}
	numbers, err := column[int64](t, "SELECT number FROM gateway_pages WHERE number >= $1 AND number <= $2 AND kinds & $3 <> 0"+
		f.orderBy("number")+" LIMIT $4", first, last, kinds, most)
	var read int
	for atOnce := 4; err == nil && read < len(numbers) && len(seqs) <= f.Limit+(2+doubtful)*pageSize; atOnce = min(2*atOnce, 64) {
		part := numbers[read:min(read+atOnce, len(numbers))]
		var pages []*page
		pages, err = t.selectPages("number = ANY($1)", part)
		for _, p := range pages {
			for seq, s := range p.all() {
				if within.first <= seq && seq <= within.last && kinds&kind(s.stage, s.queue) != 0 && (f.Account == nil || s.account == mark) {
					seqs = append(seqs, seq)
				}
			}
		}
		read += len(part)
	}
	if read > 0 && (read < len(numbers) || read == most) {
		if next = numbers[read-1] * pageSize; f.IsOldestFirst {
			next += pageSize - 1
		}
	}
	if slices.Sort(seqs); !f.IsOldestFirst {
		slices.Reverse(seqs)
	}
	return seqs, next, err
}

// pageRange returns the first and last of the pages that exist, and can hold payments of a stretch and of the filter's period.
// The last few are doubtful, since they can have only those that lagged.
func (t *session) pageRange(f Filter, within stretch) (first, last int64, doubtful int, err error) {
	first, last = within.first/pageSize, within.last/pageSize
	const lastBegunBefore = "SELECT number FROM gateway_pages WHERE created < $1 ORDER BY created DESC LIMIT 1"
	narrow := func(query string, argument, otherwise int64) int64 {
		found, failure := column[int64](t, query, argument)
		err = cmp.Or(err, failure)
		return append(found, otherwise)[0]
	}
	if !f.From.IsZero() {
		first = max(first, narrow(lastBegunBefore, f.From.UnixMicro()+within.offset+1, 0))
	}
	if !f.Before.IsZero() {
		before := f.Before.UnixMicro() + within.offset + 1
		last = min(last, narrow(lastBegunBefore, before+t.state.MostLag, -1))
		doubtful = int(max(last-narrow(lastBegunBefore, before, last), 0))
	}
	first = narrow("SELECT number FROM gateway_pages WHERE number >= $1 ORDER BY number LIMIT 1", first, last+1)
	last = narrow("SELECT number FROM gateway_pages WHERE number <= $1 ORDER BY number DESC LIMIT 1", last, -1)
	return first, last, doubtful, err
}
