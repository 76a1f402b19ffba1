package store

import (
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestADatabaseOfTheFirstSchemaKeepsItsPaymentsAndWebhooks(t *testing.T) {
	onBoth(t, func(f *fixture) {
		ctx := f.Context()
		f.deposits(1, 3)
		ended, open := f.seal(Deposits, 1), f.seal(Deposits, 2)
		f.record(ended, payments.Succeeded, ended.Members)
		f.is(f.term.Carried(ctx, ended.Number, nil), nil)
		f.record(open, payments.Sent, open.Members)
		events, listed := ok(f.Events(ctx, 0, 10)), ok(f.List(ctx, Filter{}))
		f.downgrade(1, map[string]any{"Webhooks": map[string]int64{"books": events[0].Number}}, func(t *session) {
			for _, table := range createdTable.FindAllStringSubmatch(strings.Join(t.dueStatements(), ";"), -1) {
				t.exec("DROP TABLE " + table[1])
			}
			t.exec("DROP INDEX gateway_verdicts_by_route")
			t.exec("ALTER TABLE gateway_verdicts DROP COLUMN route")
			t.exec("CREATE INDEX gateway_verdicts_by_due ON gateway_verdicts (due)")
		})

		migrated := replicaOf(f, f.location)
		f.equal(ok(migrated.List(ctx, Filter{})), listed)
		position, _ := ok(migrated.LeaseFeed(ctx, "books", "replica", time.Minute)).Position()
		f.equal(ok(migrated.Events(ctx, position, 10)), events[1:])
		batches := ok(replicaOf(f, f.location).BatchesAround(ctx, transfer.Period{From: time.Now(), To: time.Now()}))
		sourceTx := events[len(events)-1].Payment.Source.Hash
		f.equal(ok(migrated.Entries(ctx, batches)), []Entry{{
			Movement: Movement{Queue: Deposits, Status: payments.Sent, SentIn: 20, SourceTx: sourceTx}, Total: transfer.Total{Count: 2, Amount: 20 * protocol.Unit},
		}})
	})
}

func TestAPeriodsBatchesIncludeThoseThatStayedOpenForLong(t *testing.T) {
	onBoth(t, func(f *fixture) {
		ctx, day := f.Context(), func(n float64) time.Time { return time.Unix(1_700_000_000+int64(n*86_400), 0) }
		f.deposits(1, 6)
		for _, days := range [][2]float64{{1, 1.1}, {1, 5.5}, {2, 3}, {4.9, 5.01}, {5.5, 5.6}, {7, 7.1}} {
			number := f.seal(Deposits, 1).Number
			f.is(f.write(ctx, func(t *session) error {
				lived := life{day(days[0]).UnixMicro(), day(days[1]).UnixMicro()}
				t.exec("UPDATE gateway_entries SET sealed = $2, ended = $3 WHERE number = $1", number, lived.sealed, lived.ended)
				t.state.LongLived += lived.longCount() - 1
				return nil
			}), nil)
		}
		f.equal(ok(f.BatchesAround(ctx, transfer.Period{From: day(5), To: day(6)})), []int64{2, 4, 5})
	})
}

func TestTwoLeadersBookABlockOnce(t *testing.T) {
	onBoth(t, func(f *fixture) {
		ctx, costs := f.Context(), []Cost{{Block: 7, Account: testTreasury, HasReverted: true, Gas: new(big.Int).Lsh(common.Big1, 70), Value: common.Big1}}
		f.is(f.Book(ctx, protocol.Brindle, 0, Booked{Next: 8}, [][]Cost{costs}), nil)
		f.is(f.Book(ctx, protocol.Brindle, 0, Booked{Next: 9}, [][]Cost{costs}), ErrChanged)
		f.equal(ok(f.Costs(ctx, protocol.Brindle, 0, 9)), costs)
		f.equal(len(ok(f.Costs(ctx, protocol.Ashgrove, 0, 9))), 0)
		for _, held := range []Holdings{{Hash: common.Hash{1}}, {common.Hash{2}, 5, []Coins{{testTreasury, common.Big3}}}} {
			f.is(f.SaveHoldings(ctx, protocol.Brindle, 7, held), nil)
			f.equal(ok(f.Holdings(ctx, protocol.Brindle, 7)), held)
		}
		f.is(f.PruneBooks(ctx, -time.Second-clockSlack), nil)
		f.equal(len(ok(f.Costs(ctx, protocol.Brindle, 0, 9))), 0)
	})
}

func TestBooksAreKeptForAllOfTheirRetention(t *testing.T) {
	onBoth(t, func(f *fixture) {
		f.is(f.SaveHoldings(f.Context(), protocol.Brindle, 7, Holdings{}), nil)
		f.is(f.PruneBooks(f.Context(), 0), nil)
		f.equal(ok(f.Books(f.Context())).EntriesFrom.After(time.Now()), false)
	})
}
