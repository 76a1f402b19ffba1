package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
)

// It looks between the steps of merges too.
func TestAnIndexFindsAllThatWasPostedWhileItIsMerged(t *testing.T) {
	onBoth(t, func(f *fixture) {
		draw, model := rand.New(rand.NewPCG(1, 2)), map[uint64][]int64{}
		terms := []uint64{0, math.MaxUint64}
		for range 3_000 {
			terms = append(terms, draw.Uint64())
		}
		var value int64
		var wasMerging bool
		for range 40 {
			f.is(f.write(f.Context(), func(t *session) error {
				for range draw.IntN(6_000) {
					term := terms[draw.IntN(1+draw.IntN(1+draw.IntN(len(terms))))]
					value++
					model[term] = append(model[term], value)
					t.post(records, term, value)
					t.post(searches, term, value)
				}
				return nil
			}), nil)
			_, hasMore, err := f.stepIndexes(f.Context(), false)
			f.is(err, nil)
			wasMerging = wasMerging || hasMore
			f.is(f.read(f.Context(), func(t *session) error {
				for _, ix := range []index{records, searches} {
					view, term := ok(t.openIndex(ix)), terms[draw.IntN(1+draw.IntN(len(terms)))]
					for _, term := range []uint64{0, math.MaxUint64, term} {
						within := span{draw.Int64N(value), value - draw.Int64N(value)/4}
						want := slices.DeleteFunc(slices.Clone(model[term]), func(v int64) bool { return v < within.first || v > within.last })
						for _, isAscending := range []bool{true, false} {
							f.equal(fmt.Sprint(ok(view.first(wanted{terms: []uint64{term}}, within, isAscending, 30))), fmt.Sprint(want[:min(len(want), 30)]))
							slices.Reverse(want)
						}
					}
				}
				return nil
			}), nil)
		}
		f.equal(wasMerging, true)
		f.is(f.MergeIndexes(f.Context()), nil)
		var blocks int64
		f.is(f.read(f.Context(), func(t *session) error {
			for _, ix := range []index{records, searches} {
				view := ok(t.openIndex(ix))
				f.equal(len(ok(view.all(terms))), int(value))
				for _, r := range view.runs {
					blocks += 1 << r.bits
				}
			}
			return nil
		}), nil)
		f.equal(f.count("gateway_index_blocks"), blocks)
	})
}

func (f *fixture) count(table string) (rows int64) {
	f.is(f.db.Reader.QueryRow("SELECT count(*) FROM "+table).Scan(&rows), nil)
	return rows
}

// Whichever rows of the index go with a key's two records, the key does not pass for new.
func TestAKeyIsMissedIfADiskDropsAllOfItsRecords(t *testing.T) {
	databasetest.Each(t, func(t *testing.T, fresh func() string) {
		for _, also := range []string{"", "log", "manifests", "blocks"} {
			for _, key := range []string{"1", "last"} {
				if also == "blocks" && key == "last" {
					continue
				}
				f := replicaOf(t, fresh()).lead(time.Minute)
				f.deposits(1, foldedPostings)
				f.is(f.MergeIndexes(t.Context()), nil)
				f.is(f.tryAccept("last"), nil)
				f.is(f.tryAccept("later"), nil)
				f.is(f.catchUp(t.Context()), nil)
				id := IDOf(key)
				for _, table := range []string{"gateway_payments", "gateway_spare_keys"} {
					ok(f.db.Writer.Exec(fmt.Sprint("DELETE FROM ", table, " WHERE id = ", short(id[:]))))
				}
				if also != "" {
					ok(f.db.Writer.Exec("DELETE FROM gateway_index_" + also))
				}
				f.expectStop(deposit(key))
				f.Close()
			}
		}
	})
}

func TestAKeyIsMissedIfItsSpareIsHiddenBeforeItIsTakenIn(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.is(f.tryAccept("key"), nil)
		ok(f.db.Writer.Exec("DELETE FROM gateway_spare_keys"))
		f.expectStop(deposit("key"))
	})
}
