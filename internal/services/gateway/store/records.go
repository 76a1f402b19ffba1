package store

import (
	"fmt"
	"slices"
)

// The index of records says which rows must exist. A reader that has not found one asks it before it trusts that.

// postKey records that a key has a spare. An ID's indexed part is odd, so its last bit is free to say whether that is a payment's.
func (t *session) postKey(kind spareKind, id int64) { t.post(records, keyTerm(kind, id), 0) }

func keyTerm(kind spareKind, id int64) uint64 {
	if kind == ofPayment {
		return uint64(id)
	}
	return uint64(id) &^ 1
}

// keys returns the postings of an arrival, whose payments must have their IDs.
func (a *arrival) keys() []posting {
	return append(mapped(a.newcomers, func(n newcomer) posting { return posting{term: keyTerm(ofPayment, short(n.ID[:]))} }),
		mapped(a.refused, func(n unnotedRefusal) posting { return posting{term: keyTerm(ofOtherKey, short(n.note[:]))} })...)
}

// usedKeys is those in the index, and those that the arrivals will add to it.
type usedKeys struct {
	*indexView
	arriving []block
}

func (t *session) queueUsedKeys() *usedKeys {
	v := &usedKeys{indexView: t.queueIndex(records, wholeLog)}
	t.queueBlocks(func(b block) { v.arriving = append(v.arriving, b) }, "SELECT 0, body FROM gateway_announced WHERE "+isPending)
	return v
}

// checkSpares fails if one of some keys has been used, and its spare was not found. The payments and stubs of those that have a row
// of spares have been asked for.
//
// SECURITY: a disk can drop the writes of both of a key's records, and keep later ones. The key would then pay again.
func (v *usedKeys) checkSpares(found spares, ids []int64, stored *[]Payment, kept stubs) error {
	var lacking []uint64
	for _, id := range ids {
		if len(found[id].all) == 0 {
			lacking = append(lacking, keyTerm(ofOtherKey, id))
		}
		if !found[id].hasPayment() {
			lacking = append(lacking, keyTerm(ofPayment, id))
		}
	}
	slices.Sort(lacking)
	used, err := v.all(lacking)
	for _, b := range v.arriving {
		used = wanted{terms: lacking}.pick(used, b)
	}
	if err == nil && slices.ContainsFunc(used, func(p posting) bool {
		id := int64(p.term)
		return !found[id].mayHideOlder() || kept[id] == nil && !slices.ContainsFunc(*stored, func(p Payment) bool { return short(p.ID[:]) == id })
	}) {
		return errKeyMissing
	}
	return err
}

// bookTable is a table of the books, whose keys are numbers that rise, with gaps.
type bookTable keyTable

var entriesTable, costsTable = bookTable{"gateway_entries", "number"}, bookTable{"gateway_costs", "block"}

// termBits leaves a term of the books 256 keys.
const termBits = 8

func (b bookTable) termOf(key int64) uint64 {
	return uint64(shortOfText(fmt.Sprint(b.name, key>>termBits)))
}

func (t *session) postRow(table bookTable, key int64) { t.post(records, table.termOf(key), key) }

// readBook joins the lists in the rows that have some sorted keys. It fails if one is missing that was written, and is above the last pruned.
func readBook[T any](t *session, table bookTable, format func(*coder, *[]T), keys []int64, pruned int64) (all []T, _ error) {
	index, missing := t.queueIndex(records, wholeLog), make(map[int64]bool, len(keys))
	var terms []uint64
	for i, key := range keys {
		if missing[key] = key > pruned; i == 0 || key>>termBits != keys[i-1]>>termBits {
			terms = append(terms, table.termOf(key))
		}
	}
	if err := t.each(func(rows scanner) error {
		var key int64
		var body []byte
		var items []T
		if err := rows.Scan(&key, &body); err != nil {
			return err
		}
		err := decode(format, body, &items)
		missing[key], all = false, append(all, items...)
		return err
	}, fmt.Sprintf("SELECT %s, body FROM %s WHERE %[1]s = ANY($1) ORDER BY %[1]s", table.column, table.name), keys); err != nil {
		return nil, err
	}
	written, err := index.all(terms)
	if err == nil && slices.ContainsFunc(written, func(p posting) bool { return missing[p.value] }) {
		return nil, errBooksMissing
	}
	return all, err
}

var errBooksMissing = fmt.Errorf("%w: some rows of statements are missing", errCorrupt)
