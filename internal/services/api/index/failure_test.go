package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

func openEmpty(t *testing.T) *Store {
	store, err := Open(t.Context(), filepath.Join(t.TempDir(), "index.db"), protocol.Route{IsFirst: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}

func limitPages(t *testing.T, store *Store, pages int) {
	if _, err := store.writer.ExecContext(t.Context(), fmt.Sprint("PRAGMA max_page_count = ", pages)); err != nil {
		t.Fatal(err)
	}
}

func countEntries(t *testing.T, store *Store, table string) (count int) {
	if err := store.reader.QueryRowContext(t.Context(), "SELECT COALESCE(SUM(size), 0) FROM "+tablePrefix+table).Scan(&count); err != nil {
		t.Fatal(err)
	}
	return count
}

// emptyBlock follows base, which may be nil.
func emptyBlock(side protocol.Side, base *Summary, number uint64) Batch {
	return Batch{Side: side, Base: base, Summaries: History{{Number: number, Hash: common.Hash{byte(side), byte(number)}}}}
}

func largeBlock() Batch {
	block, start := emptyBlock(protocol.Ashgrove, nil, 1), PosOf(protocol.Ashgrove, 1)
	for n := range 3600 {
		block.Sent = append(block.Sent, Sent{Item: Item{Place: Place{Pos: start + Pos(n+1), Tx: common.Hash{byte(n)}}, Number: uint64(n + 1)}})
	}
	block.Consumed = []Consumed{{Item: Item{Place: Place{Pos: start + 4000}, Number: 1}}}
	return block
}

// SQLite ends a transaction by itself when the disk is full, and commits at once whatever is executed after that.
func TestAFullDiskStoresNoPartOfABlock(t *testing.T) {
	t.Parallel()
	store, block := openEmpty(t), largeBlock()
	limitPages(t, store, 100)
	if err := store.Commit(t.Context(), block); err == nil || !strings.Contains(err.Error(), "full") {
		t.Fatal("on the full disk:", err)
	}
	if rows := countEntries(t, store, "sent") + countEntries(t, store, "consumed"); rows != 0 {
		t.Errorf("%d rows of the block were stored", rows)
	}
	limitPages(t, store, 1_000_000)
	if err := store.Commit(t.Context(), block); err != nil {
		t.Fatal("with room again:", err)
	}
	if rows := countEntries(t, store, "sent") + countEntries(t, store, "consumed"); rows != 3601 {
		t.Errorf("%d rows of 3601 were stored", rows)
	}
}

func TestNothingRunsAfterAFailedStatement(t *testing.T) {
	t.Parallel()
	store := openEmpty(t)
	limitPages(t, store, 100)
	err := store.write(t.Context(), func(s *session) error {
		_ = s.exec(upsertSetting, "large", strings.Repeat("x", 1<<20))
		_ = s.exec(upsertSetting, "small", "x")
		return nil
	})
	if saved, _ := store.Setting(t.Context(), "small"); err == nil || !strings.Contains(err.Error(), "full") || saved != "" {
		t.Errorf("the write gave %v, and saved %q", err, saved)
	}
}

func TestOneLedgersFailedCommitLeavesTheOthersAlone(t *testing.T) {
	t.Parallel()
	store := openEmpty(t)
	if err := store.Commit(t.Context(), emptyBlock(protocol.Brindle, nil, 1)); err != nil {
		t.Fatal(err)
	}
	next := emptyBlock(protocol.Brindle, store.History(protocol.Brindle).Tip(), 2)
	limitPages(t, store, 100)
	if err := store.Commit(t.Context(), largeBlock()); err == nil || errors.Is(err, errMoved) {
		t.Fatal("on the full disk:", err)
	}
	if err := store.Commit(t.Context(), next); err != nil {
		t.Error("the other ledger:", err)
	}
}

func TestAFailedReadOfTheTipIsNotBlamedOnAnotherReplica(t *testing.T) {
	t.Parallel()
	store := openEmpty(t)
	if _, err := store.writer.ExecContext(t.Context(), withPrefix("DROP TABLE @marks")); err != nil {
		t.Fatal(err)
	}
	if err := store.Commit(t.Context(), emptyBlock(protocol.Brindle, nil, 1)); err == nil || errors.Is(err, errMoved) || !strings.Contains(err.Error(), "marks") {
		t.Error(err)
	}
}
