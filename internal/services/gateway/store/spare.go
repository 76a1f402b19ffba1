package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
)

// spareMigration adds a second record of each key that must not count as new, in pages of its own, for all routes together.
// A row has the spares of all keys that share its 8 bytes of a hash. It only ever grows, which is how a commit knows that it has won a key.
//
// SECURITY: a damaged page can hide a row without an error, and its key would then pay again. A server may have no data_checksums,
// and those let a page of zeros pass for an empty one. The index of records in turn says which spares must exist.
var spareMigration = migration{
	statements: "CREATE TABLE gateway_spare_keys (id BIGINT PRIMARY KEY, body BYTEA NOT NULL)",
	fill: func(t *session) error {
		if t.version > 0 {
			t.state.Unspared, t.state.OlderSeq = unspared{Steps: len(olderTables), Next: math.MaxInt64}, t.state.Newest.Seq
		}
		return nil
	},
}

// spareKind says where a key's first record is. Its numbers are stored.
type spareKind byte

const (
	ofPayment  spareKind = iota + 1 // in an arrival, a payment or a stub
	ofOtherKey                      // in one of the otherKeys
	ofQuoted                        // nowhere. The same key in quotes has a spare, and the two must not both be won at once.
)

type spare struct {
	kind  spareKind
	route int64
	token uint32 // of the payment's arrival
	key   half   // of the payment's ID
}

const spareSize = 15

func (s spare) appendTo(body []byte) []byte {
	body = binary.BigEndian.AppendUint16(append(body, byte(s.kind)), uint16(s.route))
	return append(binary.BigEndian.AppendUint32(body, s.token), s.key[:]...)
}

// spareRow is the spares that a snapshot has under one part of an ID, and then those that a commit is to add.
type spareRow struct {
	all  []spare
	seen int
}

func (r spareRow) hasPayment() bool {
	return slices.ContainsFunc(r.all, func(s spare) bool { return s.kind == ofPayment })
}

// mayHideOlder reports whether a payment of schema 12 or before can have the key, without a spare of its own.
// Such a key has only one, which is that of its refusal, note or found row if it has any.
func (r spareRow) mayHideOlder() bool { return len(r.all) > 0 && !r.hasPayment() }

// spares are by the indexed part of their IDs.
type spares map[int64]spareRow

func (t *session) queueSpares(found spares, ids []int64) {
	t.queue(func(rows scanner) error {
		var id int64
		var body []byte
		if err := rows.Scan(&id, &body); err != nil {
			return err
		} else if len(body)%spareSize != 0 {
			return errCorrupt
		}
		own := spareRow{seen: len(body) / spareSize}
		for b := range slices.Chunk(body, spareSize) {
			own.all = append(own.all, spare{spareKind(b[0]), int64(binary.BigEndian.Uint16(b[1:])), binary.BigEndian.Uint32(b[3:]), half(b[7:])})
		}
		found[id] = own
		return nil
	}, "SELECT id, body FROM gateway_spare_keys WHERE id = ANY($1)", ids)
}

// ofPayment returns the spare of the payment that has a key's ID.
func (all spares) ofPayment(id ID) (_ spare, isSpared bool) {
	for _, s := range all[short(id[:])].all {
		if s.kind == ofPayment && s.key == id.secondHalf() {
			return s, true
		}
	}
	return spare{}, false
}

// add gives a payment's key a spare, for saveSpares.
func (all spares) add(p Payment, one spare) {
	put := func(id ID, one spare) {
		own := all[short(id[:])]
		own.all = append(own.all, one)
		all[short(id[:])] = own
	}
	if put(p.ID, one); len(Spellings(p.Key)[1]) < len(p.Key) {
		put(p.respelled().ID, spare{kind: ofQuoted})
	}
}

// saveSpares makes the commit fail as a race unless each row that it adds to is still as it was seen. Almost all rows are new.
func (t *session) saveSpares(all spares) {
	bySeen := map[int][]row{}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if own := all[id]; len(own.all) > own.seen {
			body := make([]byte, 0, len(own.all)*spareSize)
			for _, s := range own.all {
				body = s.appendTo(body)
			}
			bySeen[own.seen] = append(bySeen[own.seen], row{[]int64{id}, body})
		}
	}
	for _, seen := range slices.Sorted(maps.Keys(bySeen)) {
		var onConflict string
		if seen > 0 {
			onConflict = fmt.Sprintf("ON CONFLICT (id) DO UPDATE SET body = CASE WHEN length(gateway_spare_keys.body) = %d THEN excluded.body END", seen*spareSize)
		}
		t.insert("gateway_spare_keys", bySeen[seen], onConflict)
	}
}

// keyTable is a table whose first column is the indexed part of a key's ID.
type keyTable struct{ name, column string }

// paymentKeys have the keys of the payments that are in the queue, or have been.
var paymentKeys = []keyTable{{"gateway_payments", "id"}, {"gateway_keys", "id"}}

// otherKeys have the keys that were refused, and those that a recovery has read from the ledgers.
var otherKeys = []keyTable{{"gateway_refusals", "id"}, {"gateway_notes", "id"}, {"gateway_found", "likeness"}}

// insert is the transaction's, and gives the rows of the otherKeys their second records.
func (t *session) insert(table string, rows []row, onConflict string) {
	t.transaction.insert(t.store.rename(table), rows, t.store.rename(onConflict))
	if slices.ContainsFunc(otherKeys, func(other keyTable) bool { return other.name == table }) {
		t.insertSpares(mapped(rows, func(r row) row { return t.spareOf(ofOtherKey, r.integers[0], half{}) }))
	}
}

func (t *session) spareOf(kind spareKind, id int64, key half) row {
	return row{[]int64{id}, spare{kind: kind, route: t.store.number, key: key}.appendTo(nil)}
}

func (t *session) insertSpares(rows []row) {
	for _, r := range rows {
		t.postKey(spareKind(r.body[0]), r.integers[0])
	}
	t.insert("gateway_spare_keys", rows, "ON CONFLICT DO NOTHING")
}

var errKeyMissing = fmt.Errorf("%w: a key has been used, and its record is missing", errCorrupt)

// checkNew is for a candidate whose key no payment or stub of this route has. It refuses one whose key is another route's.
func (t *session) checkNew(c *candidate, earlier *precedents) error {
	_, refused := earlier.refusals.of(c)
	for _, id := range [...]ID{c.ID, c.twin} {
		place := short(id[:])
		if earlier.ofFirstRoute[place] {
			c.answer.Err = t.store.usedOn(0, c)
		}
		_, isNoted := earlier.notes[place]
		isFound := slices.ContainsFunc(earlier.made[id.Tag()], func(f Found) bool { return f.short() == place })
		for _, s := range earlier.spares[place].all {
			switch {
			case s.kind == ofQuoted, s.kind == ofPayment && s.key != id.secondHalf(), s.kind == ofOtherKey && refused != nil:
			case s.route != t.store.number:
				c.answer.Err = t.store.usedOn(s.route, c)
			case s.kind == ofPayment || !isNoted && !isFound:
				return errKeyMissing
			}
		}
	}
	return nil
}

// unsparedAmong stands in for the spares that route 0 lacks. Its state has been queued.
func (t *session) unsparedAmong(ids []int64, found spares) (map[int64]bool, error) {
	if err := t.parseState(schemaVersion); err != nil {
		return nil, err
	} else if t.state.Unspared.Steps == 0 {
		if ids = slices.DeleteFunc(slices.Clone(ids), func(id int64) bool { return t.state.OlderSeq == 0 || !found[id].mayHideOlder() }); len(ids) == 0 {
			return nil, nil
		}
	}
	isUsed := map[int64]bool{}
	for _, from := range slices.Concat(paymentKeys, otherKeys[1:]) {
		t.queueSet(isUsed, fmt.Sprintf("SELECT %s FROM %s WHERE %[1]s = ANY($1)", from.column, from.name), ids)
	}
	return isUsed, t.flush()
}
