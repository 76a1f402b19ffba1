package checker

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
)

// These sizes are in bytes, as contracts/README.md gives them.
const (
	headSize    = 28 // kind (1), sender (20), detail (5), count (2)
	paymentSize = 25 // recipient (20), amount (5)
	releaseSize = 7  // row in the table of recipients (2), amount (5)
	ownerSize   = 29 // a signed burn's note: owner (20), number (4), block (5)
	runSize     = 37 // the note of consecutive references: the first (32), block (5)
)

// chunkSize is how many entries share a topic.
const chunkSize = 256

// addQueued reads one segment, and the owner of each of its entries.
func (e *events) addQueued(q *bindings.VaultQueued) {
	count := int(bigEndian(q.Head[headSize-2:]))
	payments := q.Items[:min(len(q.Items), count*paymentSize)]
	note := q.Items[len(payments):]
	for i, queued := range e.unpack(q.Lane, q.Chunk, q.Previous, slices.Concat(q.Head[:], payments), nil) {
		if queued.owner = q.Sender; q.Sender == (common.Address{}) && len(note) == count*ownerSize {
			queued.owner = common.Address(note[i*ownerSize:])
		}
		if queued.isOnward && queued.sender == (common.Address{}) && len(note) == count*ownerSize {
			queued.sender = common.Address(note[i*ownerSize:])
		}
		isWellFormed := queued.sender == queued.owner
		if queued.isOnward {
			isWellFormed = queued.sender != common.Address{}
		} else if queued.kind == burn {
			isWellFormed = queued.sender == common.Address{} && queued.detail == 0
		}
		if !isWellFormed {
			e.object("entry %s has a header that no %s of %s has", queued.place, queued.kind, queued.owner)
		}
		e.queued = append(e.queued, queued)
		if queued.kind != refund {
			e.addPayment(order{kind: queued.kind, owner: queued.owner, recipient: queued.recipient, amount: queued.amount}, refIn(note, i, count), queued.place)
		}
	}
}

// A numbered reference is a marker (8), a series (18) and a number (6). window is the first reference of series zero.
const numberAt = 26

var window = common.Hash{0xff, 'T', 'r', 'e', 's', 't', 'l', 'e'}

func refPlus(ref common.Hash, count uint64) common.Hash {
	last := ref[common.HashLength-8:]
	binary.BigEndian.PutUint64(last, bigEndian(last)+count)
	return ref
}

// refIn reads the reference of payment i from the note of a Queued log.
func refIn(note []byte, i, count int) common.Hash {
	switch len(note) {
	case runSize:
		return refPlus(common.Hash(note), uint64(i))
	case count * common.HashLength:
		return common.Hash(note[i*common.HashLength:])
	case count * ownerSize:
		return refPlus(window, bigEndian(note[i*ownerSize+common.AddressLength:][:4]))
	}
	return common.Hash{}
}

// addPaid reads one group of instant payments.
func (e *events) addPaid(p *bindings.MinterPaid) {
	count := len(p.Payments) / paymentSize
	for i := range count {
		item, ref := p.Payments[i*paymentSize:][:paymentSize], refPlus(p.FirstRef, uint64(i))
		if len(p.Texts) > 0 {
			ref = refIn(p.Texts, i, count)
		}
		e.addPayment(order{kind: instant, owner: p.Sender, recipient: common.Address(item), amount: int64(bigEndian(item[common.AddressLength:]))}, ref, place{})
	}
}

// addPayment keeps a payment if only the gateway can have sent it.
func (e *events) addPayment(o order, ref common.Hash, at place) {
	if o.owner != e.treasury {
		if o.number = bigEndian(ref[numberAt:]); o.kind != burn || ref != refPlus(window, o.number) {
			return
		}
	}
	e.payments = append(e.payments, payment{order: o, ref: ref, place: at, tx: e.tx})
}

// addDelivered reads the entries and their masks. The Vault's refer to a table that the transaction has logged.
func (e *events) addDelivered(d *bindings.VaultDelivered) {
	table := e.tables[d.Table]
	if (table != nil) != e.atVault {
		e.object("a delivery in lane %d names a table of recipients that it did not log", d.Lane)
		return
	}
	entries := e.unpack(d.Lane, d.Chunk, d.Previous, d.Segments, table)
	if max(d.Voided.BitLen(), d.Uncredited.BitLen()) > len(entries) {
		e.object("a delivery in lane %d marks an entry that it does not have", d.Lane)
	}
	for i, delivered := range entries {
		outcome, isUncredited := e.outcomes[delivered.place]
		isVoid := d.Voided.Bit(i) == 1
		if isUncredited != (d.Uncredited.Bit(i) == 1) || isUncredited && isVoid {
			e.object("a %s was %s, and its Delivered log says otherwise", delivered.terms, outcome)
		} else if isVoid {
			outcome = voided
		}
		delete(e.outcomes, delivered.place)
		if delivered.lot != nil && !delivered.lot.isKnown() && !isVoid {
			e.object("a fast %s was delivered without its lot", delivered.terms)
		}
		e.delivered = append(e.delivered, e.withPayee(delivery{entry: delivered, outcome: outcome}))
	}
}

func (e *events) withPayee(d delivery) delivery {
	d.payee, d.isRepaid = e.payees[d.place]
	switch isOnwardBurn := d.isOnward && d.kind == burn; {
	case d.isRepaid && d.lot == nil:
		e.object("a %s that offered nothing was minted to a filler", d.terms)
	case d.isRepaid:
	case isOnwardBurn && e.notForwarded[d.place]:
		d.payee = d.sender
	case isOnwardBurn:
		d.payee = e.forwarder
	default:
		d.payee = d.recipient
	}
	return d
}

// unpack lists the entries of some segments, which follow on from previous. With a table, their items are releases or onward transfers.
func (e *events) unpack(lane uint8, chunk uint64, previous bindings.Tally, segments, table []byte) (entries []entry) {
	if int(lane) >= lanes || previous.Count >= maxAmount {
		e.object("there is no entry after %s", place{int(lane), previous.Count})
		return nil
	}
	at := place{int(lane), previous.Count}
	for len(segments) >= headSize {
		next, size := e.headerOf(segments), paymentSize
		if table != nil && next.isOnward {
			size = onwardSize
		} else if table != nil {
			size = releaseSize
		}
		end := headSize + size*int(bigEndian(segments[26:headSize]))
		if end == headSize || end > len(segments) {
			break
		}
		for item := range slices.Chunk(segments[headSize:end], size) {
			at.number++
			next.place, next.amount = at, int64(bigEndian(item[size-5:]))
			if size == onwardSize {
				next.sender, next.recipient = common.Address(item), common.Address(item[common.AddressLength:])
			} else {
				next.recipient = e.recipient(item, table)
			}
			if (next.number-1)/chunkSize != chunk { // No reader would find it.
				e.object("entry %s was logged under another chunk than its own", next.place)
			}
			entries = append(entries, next)
		}
		segments = segments[end:]
	}
	if len(segments) > 0 {
		e.object("the log of the entries after %s is malformed", at)
	}
	return entries
}

// headerOf reads what the entries of a segment have in common.
func (e *events) headerOf(segment []byte) entry {
	shared := entry{terms: terms{kind: kind(segment[0]), sender: common.Address(segment[1:21])}, detail: bigEndian(segment[21:26]), tx: e.tx}
	switch shared.kind {
	case fastDeposit:
		shared.kind = deposit
		e.openLot(&shared, lotHeader(segment[1:]))
	case onwardDeposit:
		shared.kind, shared.isOnward = deposit, true
	case onwardBurn:
		shared.kind, shared.isOnward = burn, true
	}
	return shared
}

func (e *events) recipient(item, table []byte) common.Address {
	if table == nil {
		return common.Address(item)
	}
	row := int(bigEndian(item[:2]))
	if row >= len(table)/common.AddressLength {
		e.object("a release names row %d, which its table does not have", row)
		return common.Address{}
	}
	return common.Address(table[row*common.AddressLength:])
}

func bigEndian(short []byte) uint64 {
	var word [8]byte
	copy(word[len(word)-len(short):], short)
	return binary.BigEndian.Uint64(word[:])
}
