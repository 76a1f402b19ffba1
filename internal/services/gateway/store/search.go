package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/transfer"
)

// ErrUnindexed is for a search that has reached the payments which an earlier release stored, before the index has.
var ErrUnindexed = errors.New("the gateway is still indexing the payments from before its upgrade, so it cannot tell whether older ones match")

// Search is the part of a Filter that the index answers. A payment must match each field that is set.
type Search struct {
	Transfer transfer.ID
	// Transaction is any that a payment names.
	Transaction       common.Hash
	Recipient, Sender common.Address
	// Metadata is a whole value, under any name.
	Metadata string
}

// A term of the searches is a hash, except for its last bits, which are an accountMark. So an account reads only its own postings.
const markBits, markMask = 21, 1<<21 - 1

func searchTerm(field byte, value []byte) uint64 {
	var room [64]byte
	sum := sha256.Sum256(append(append(room[:0], field), value...))
	return binary.BigEndian.Uint64(sum[:]) &^ markMask
}

// term is that of the first field that is set. They are in the order of how few payments they tend to match.
func (s Search) term() uint64 {
	switch id := s.Transfer; {
	case id != transfer.ID{}:
		return searchTerm('i', binary.AppendUvarint(append([]byte(id.Direction), byte(id.Lane)), id.Number))
	case s.Transaction != common.Hash{}:
		return searchTerm('t', s.Transaction[:])
	case s.Recipient != common.Address{}:
		return searchTerm('r', s.Recipient[:])
	case s.Metadata != "":
		return searchTerm('m', []byte(s.Metadata))
	}
	return searchTerm('s', s.Sender[:])
}

// matches looks at a payment as it is now. The index also has what a reorg has undone.
func (s Search) matches(p *payments.Payment) bool {
	transfers, transactions := tracesOf(&p.Progress)
	return (s.Transfer == transfer.ID{} || slices.Contains(transfers[:], s.Transfer)) &&
		(s.Transaction == common.Hash{} || slices.Contains(transactions[:], s.Transaction)) &&
		(s.Recipient == common.Address{} || s.Recipient == p.Recipient) && (s.Sender == common.Address{} || s.Sender == p.Sender) &&
		(s.Metadata == "" || slices.Contains(slices.Collect(maps.Values(p.Metadata)), s.Metadata))
}

// tracesOf returns what the ledgers know a payment by. Any may be zero.
func tracesOf(p *payments.Progress) ([2]transfer.ID, [4]common.Hash) {
	return [...]transfer.ID{p.Transfer, p.SecondLeg.Transfer}, [...]common.Hash{p.Source.Hash, p.Destination.Hash, p.Fill.Tx.Hash, p.SecondLeg.Source.Hash}
}

// postSearch lets a search find a payment, whose slot must be loaded.
func (t *session) postSearch(seq int64, by Search) {
	if by != (Search{}) {
		t.post(searches, by.term()|t.slot(seq).account, seq)
	}
}

func (t *session) postRequest(p *Payment) {
	shown := t.store.present(*p, common.Hash{}, payments.Progress{})
	t.postSearch(p.Seq, Search{Recipient: shown.Recipient})
	t.postSearch(p.Seq, Search{Sender: shown.Sender})
	for _, value := range shown.Metadata {
		t.postSearch(p.Seq, Search{Metadata: value})
	}
}

// postProgress adds what is new in a payment's progress.
func (t *session) postProgress(seq int64, from, to *payments.Progress) {
	oldTransfers, oldTransactions := tracesOf(from)
	transfers, transactions := tracesOf(to)
	for i, id := range transfers {
		if id != oldTransfers[i] {
			t.postSearch(seq, Search{Transfer: id})
		}
	}
	for i, hash := range transactions {
		if hash != oldTransactions[i] {
			t.postSearch(seq, Search{Transaction: hash})
		}
	}
}

// searchIndex is searchReference for a filter with a Search.
func (t *session) searchIndex(f Filter, within span) (seqs []int64, next int64, _ error) {
	w, most, unindexed := wanted{[]uint64{f.Search.term()}, markMask}, f.mostCandidates(), t.state.lastUnindexed()
	if f.Account != nil {
		w = wanted{terms: []uint64{w.terms[0] | accountMark(*f.Account)}}
	}
	isPartial := unindexed > 0 && within.first <= unindexed
	if isPartial && (f.IsOldestFirst || within.last <= unindexed) {
		return nil, 0, ErrUnindexed
	}
	index, err := t.openIndex(searches)
	if err == nil {
		seqs, err = index.first(w, span{max(within.first, unindexed+1), within.last}, f.IsOldestFirst, most)
	}
	switch {
	case err != nil:
		return nil, 0, err
	case len(seqs) == most:
		next = seqs[most-1]
	case isPartial && len(seqs) == 0:
		return nil, 0, ErrUnindexed
	case isPartial:
		next = unindexed + 1
	}
	seqs, err = t.withKinds(f, seqs)
	return seqs, next, err
}

// withKinds returns those of some payments whose slots the filter selects. They may have been pruned.
func (t *session) withKinds(f Filter, seqs []int64) ([]int64, error) {
	if err := t.loadSlots(seqs...); err != nil {
		return nil, err
	}
	if gone := slices.DeleteFunc(slices.Clone(seqs), func(seq int64) bool { return t.slot(seq).stage != vacant }); len(gone) > 0 {
		if stored, err := column[int64](t, "SELECT seq FROM gateway_payments WHERE seq = ANY($1)", gone); err != nil {
			return nil, err
		} else if len(stored) > 0 {
			return nil, errRowMissing
		}
	}
	kinds := f.kinds()
	return slices.DeleteFunc(seqs, func(seq int64) bool { return kinds&kind(t.slot(seq).stage, t.slot(seq).queue) == 0 }), nil
}

// keptPayments lists the oldest pages, since a payment that has not ended keeps its page while later ones go.
func (t *session) keptPayments() (kept, error) {
	const most = 4_096
	if t.state.Books.PaymentsFrom.IsZero() {
		return kept{}, nil
	}
	pages, err := column[int64](t, "SELECT number FROM gateway_pages ORDER BY number LIMIT $1", most)
	if len(pages) == most {
		return kept{pages[most-1] * pageSize, pages}, err
	}
	return kept{t.state.Newest.Seq + 1, pages}, err
}
