package index

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
)

// traffic makes up the blocks of a gateway that sends batches of 500: deposits to 2 million users, and their burns to 200 partners.
type traffic struct {
	random *rand.ChaCha8
	counts [2]uint64
}

func (t *traffic) account(among uint64) common.Address {
	return common.BytesToAddress(crypto.Keccak256(protocol.AppendUint40(nil, t.random.Uint64()%among)))
}

func (t *traffic) block(side protocol.Side, base *Summary, transfers int) Batch {
	summary := &Summary{Number: 1}
	if base != nil {
		summary.Number = base.Number + 1
	}
	_, _ = t.random.Read(summary.Hash[:])
	batch, at := Batch{Side: side, Base: base, Summaries: History{summary}}, Place{Pos: PosOf(side, summary.Number), Time: summary.Number}
	for i := range transfers {
		if at.Pos++; i%500 == 0 {
			_, _ = t.random.Read(at.Tx[:])
		}
		t.counts[side]++
		deposit := Item{at, 0, t.counts[side], protocol.Entry{Kind: protocol.Deposit, Sender: alice, Recipient: t.account(2e6), Amount: protocol.Unit}}
		burn := Item{at, 0, t.counts[side], protocol.Entry{Kind: protocol.Burn, Recipient: t.account(200), Amount: protocol.Unit}}
		sent, consumed := Sent{Item: deposit, Owner: alice, Ref: protocol.Series{1}.Ref(deposit.Number)}, burn
		if side == protocol.Brindle {
			sent, consumed = Sent{Item: burn, Owner: t.account(2e6), Ref: protocol.Window.Ref(1 + t.random.Uint64()%8)}, deposit
		}
		batch.Sent, batch.Consumed = append(batch.Sent, sent), append(batch.Consumed, Consumed{Item: consumed})
	}
	return batch
}

// One operation stores 12 s of 1,500 transfers a second each way.
func BenchmarkFiveTimesPeak(b *testing.B) {
	for name, fresh := range map[string]func(testing.TB) string{
		"sqlite": func(b testing.TB) string { return b.TempDir() + "/index.db" }, "postgres": databasetest.Postgres,
	} {
		b.Run(name, func(b *testing.B) {
			store, err := Open(b.Context(), fresh(b), protocol.Route{IsFirst: true})
			if err != nil {
				b.Fatal(err)
			}
			defer store.Close()
			load := traffic{random: rand.NewChaCha8([32]byte{})}
			var took [2]time.Duration
			commit := func(side protocol.Side, transfers int) {
				batch, began := load.block(side, store.History(side).Tip(), transfers), time.Now()
				if err := store.Commit(b.Context(), batch); err != nil {
					b.Fatal(err)
				}
				took[side] += time.Since(began)
			}
			for b.Loop() {
				commit(protocol.Ashgrove, 18_000)
				for range 12 {
					commit(protocol.Brindle, 1_500)
				}
			}
			for _, side := range protocol.Sides {
				b.ReportMetric(took[side].Seconds()/float64(b.N), side.String()+"-s/op")
			}
		})
	}
}
