package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// searchKey is a hash of something that entries can be found by. Two that collide cost time, and change no answer.
type searchKey uint64

// The things that a search key can stand for. They are stored.
const (
	byNothing byte = iota
	byTx
	bySender
	byRecipient
	byRef
	byRefAndSender
	byOrphaned
	bySkipped
	byUncredited // parked or voided, itself or its refund
	byLot
	byRefundAddress
	byOnward // an onward burn, which a sheet may have before it has ended
)

// rareStages has the stages that the transfers under each kind of rare key can be in.
var rareStages = map[byte][]transfer.Stage{
	byOrphaned: {transfer.Reorged}, bySkipped: {transfer.Refunded}, byUncredited: {transfer.Owed, transfer.Voided},
	byOnward: {transfer.Forwarding, transfer.Refunding, transfer.Arrived, transfer.Refunded, transfer.Owed, transfer.Voided},
}

// rareKey is for the transfers that an account sent or received, or for all if it is zero.
func rareKey(by byte, account common.Address) searchKey { return keyOf(by, common.Hash{}, account) }

func appendRarePostings(postings []posting, by byte, e *entry) []posting {
	accounts := e.accounts()
	for _, account := range slices.Compact(append([]common.Address{{}}, accounts[:]...)) {
		postings = append(postings, posting{rareKey(by, account), e.Time, e.run.pos, e.run.size})
	}
	return postings
}

// appendOutcomePostings appends none for a transfer that was simply credited.
func appendOutcomePostings(postings []posting, ended *journey) []posting {
	if ended.back != nil {
		postings = appendRarePostings(postings, bySkipped, ended.entry)
	}
	if ended.end().outcome != protocol.Credited {
		postings = appendRarePostings(postings, byUncredited, ended.entry)
	}
	return postings
}

// keyOf puts the keys of one account side by side, so that a search for both reads the same pages.
func keyOf(by byte, hash common.Hash, account common.Address) searchKey {
	var text [common.HashLength + common.AddressLength]byte
	sum := sha256.Sum256(append(append(text[:0], hash[:]...), account[:]...))
	return searchKey(binary.BigEndian.Uint64(sum[:])) + searchKey(by)
}

// nearby stands for 32 consecutive references, so that a batch in a series needs few postings. A sender pays each only once.
func nearby(ref common.Hash) common.Hash {
	ref[common.HashLength-1] |= 31
	return ref
}

// appendPostings appends one posting for each search key that a run's entries have.
func appendPostings(postings []posting, run []entry) []posting {
	last, start := &run[len(run)-1], len(postings)
	add := func(by byte, hash common.Hash, account common.Address) {
		key := keyOf(by, hash, account)
		if !slices.ContainsFunc(postings[start:], func(p posting) bool { return p.key == key }) {
			postings = append(postings, posting{key, last.Time, last.Pos, uint8(len(run))})
		}
	}
	add(byTx, last.Tx, common.Address{})
	var before *entry
	for i := range run {
		e := &run[i]
		if !e.isListed() {
			continue
		}
		if before == nil {
			add(byNothing, common.Hash{}, common.Address{})
		}
		if e.run = (runKey{last.Pos, uint8(len(run))}); e.table == orphanedTable {
			postings = appendRarePostings(postings, byOrphaned, e)
		}
		if e.Kind == protocol.OnwardBurn {
			add(byOnward, common.Hash{}, common.Address{})
			for _, account := range e.accounts() {
				add(byOnward, common.Hash{}, account)
			}
		}
		if e.Kind.IsOnward() {
			add(byRefundAddress, common.Hash{}, e.RefundTo())
		}
		if lot, isFast := e.Lot(); isFast && (before == nil || !e.SameHeader(before.Entry)) {
			add(byLot, lot.ID, common.Address{})
		}
		isNewSender := before == nil || e.Owner != before.Owner
		if isNewSender {
			add(bySender, common.Hash{}, e.Owner)
		}
		add(byRecipient, common.Hash{}, e.Recipient)
		if e.Ref != (common.Hash{}) {
			add(byRef, e.Ref, common.Address{})
			if isNewSender || before.Ref == (common.Hash{}) || nearby(e.Ref) != nearby(before.Ref) {
				add(byRefAndSender, nearby(e.Ref), e.Owner)
			}
		}
		before = e
	}
	return postings
}

// Filter selects transfers. Its constructors allow only the queries that have a search key.
type Filter []listing

type listing struct {
	key     searchKey
	matches func(*entry) bool
	// version1 has the same query of version 1's sent and orphaned rows, which takes args.
	version1 [2]statement
	args     []any
	// account is that of the rare keys which cover the listing, or nil if none do.
	account *common.Address
}

func (l listing) selects(e *entry) bool { return e.isListed() && l.matches(e) }

func prepareVersion1List(filter string) (queries [2]statement) {
	for from := range queries {
		queries[from] = prepareVersion1(selectVersion1Runs(table(from)) + filter + " AND (time, pos) < ($1, $2) ORDER BY time DESC, pos DESC LIMIT $3")
	}
	return queries
}

var (
	listAll            = prepareVersion1List("kind <> 3")
	listBySender       = prepareVersion1List("sender = $4 AND kind <> 3")
	listByRecipient    = prepareVersion1List("recipient = $4 AND kind <> 3")
	listByRef          = prepareVersion1List("ref = $4")
	listByRefAndSender = prepareVersion1List("ref = $4 AND sender = $5")
)

// All selects every transfer.
func All() Filter {
	return Filter{{keyOf(byNothing, common.Hash{}, common.Address{}), everyEntry, listAll, nil, new(common.Address)}}
}

// From selects what an account sent. The sender of a burn is its owner.
func From(sender common.Address) Filter {
	return Filter{{keyOf(bySender, common.Hash{}, sender), func(e *entry) bool { return e.Owner == sender }, listBySender, []any{sender[:]}, &sender}}
}

// To selects what was sent to an account.
func To(recipient common.Address) Filter {
	matches := func(e *entry) bool { return e.Recipient == recipient }
	return Filter{{keyOf(byRecipient, common.Hash{}, recipient), matches, listByRecipient, []any{recipient[:]}, &recipient}}
}

// returningTo selects the onward transfers that have a refund address. Version 1 had none.
func returningTo(account common.Address) listing {
	matches := func(e *entry) bool { return e.Kind.IsOnward() && e.RefundTo() == account }
	return listing{key: keyOf(byRefundAddress, common.Hash{}, account), matches: matches, account: &account}
}

// Involving selects what an account sent or received, or is the refund address of.
func Involving(account common.Address) Filter {
	return append(From(account).Or(To(account)), returningTo(account))
}

// Labelled selects what anyone sent under a reference.
func Labelled(ref common.Hash) Filter {
	return Filter{{keyOf(byRef, ref, common.Address{}), func(e *entry) bool { return e.Ref == ref }, listByRef, []any{ref[:]}, nil}}
}

// LabelledBy selects what one account sent under a reference.
func LabelledBy(ref common.Hash, sender common.Address) Filter {
	matches := func(e *entry) bool { return e.Ref == ref && e.Owner == sender }
	return Filter{{keyOf(byRefAndSender, nearby(ref), sender), matches, listByRefAndSender, []any{ref[:], sender[:]}, nil}}
}

// Or selects what either filter does.
func (f Filter) Or(other Filter) Filter { return slices.Concat(f, other) }

const (
	posted = "pos = $1 AND time = $2"
	ofTx   = "tx = $1 AND pos > $2"
)

var (
	selectSentRun = prepare(selectRuns(sentTable) + posted)
	selectListed  = prepare(selectRuns(sentTable) + posted + " UNION ALL " + selectRuns(orphanedTable) + posted)
	selectLogged  = prepareBoth(
		selectRuns(sentTable)+posted+" UNION ALL "+selectRuns(consumedTable)+posted,
		selectVersion1Runs(sentTable)+ofTx+" UNION ALL "+selectVersion1Runs(consumedTable)+ofTx+" ORDER BY pos LIMIT $3")
	selectOrphans = prepareBoth(selectRuns(orphanedTable)+posted, selectVersion1Runs(orphanedTable)+ofTx+" ORDER BY pos LIMIT $3")
)

// isOfRun reports whether two postings lead to the same row, as they may after blocks were read again.
func (p posting) isOfRun(other posting) bool { return p.pos == other.pos && p.time == other.time }

// loggedBy returns a transaction's first entries after a key, for selectLogged or selectOrphans.
func (s *Snapshot) loggedBy(query statement, tx common.Hash, after Pos, limit int) (entries []*entry, _ error) {
	if s.isVersion1 {
		return s.entries(query, everyEntry, tx[:], after, limit)
	}
	runs, isKnown := s.runsOfTx[tx]
	if !isKnown {
		err := s.search(keyOf(byTx, tx, common.Address{}), maxTime, math.MaxInt64, func(p posting) (bool, error) {
			runs = append(runs, p)
			return true, nil
		})
		if err != nil {
			return nil, err
		}
		runs = slices.CompactFunc(runs, posting.isOfRun)
		slices.SortFunc(runs, func(a, b posting) int { return cmp.Compare(a.pos, b.pos) })
		s.runsOfTx[tx] = runs
	}
	for _, run := range runs {
		if run.pos > after && len(entries) < limit {
			some, err := s.entries(query, func(e *entry) bool { return e.Pos > after && e.Tx == tx }, int64(run.pos), int64(run.time))
			if err != nil {
				return nil, err
			}
			entries = append(entries, some...)
		}
	}
	return entries[:min(len(entries), limit)], nil
}
