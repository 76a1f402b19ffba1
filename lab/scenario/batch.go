package scenario

import (
	"cmp"
	"slices"
	"time"

	"trestle.example/trestle/protocol"
)

const (
	// longestHold is how long an app gathers a batch. The rest of a second is left for signing and sending it.
	longestHold = 950 * time.Millisecond
	// largestBatch keeps a batch well within the 128 KB that a mempool takes.
	largestBatch = 500
)

// A user's transaction is given TransferGas, and a batch BatchedGas more for each transfer. Both are about twice what
// the costliest case needs.
const (
	TransferGas = 250_000
	BatchedGas  = 15_000
)

func laneOf(amount uint64) int {
	return slices.IndexFunc(LaneLimits[:], func(limit uint64) bool { return amount <= limit*Unit })
}

// intoTransactions gathers each app's transfers into batches, and gives every transaction its nonce. An app sends a
// batch when it is full, or when its first transfer has waited for longestHold.
func (s *Scenario) intoTransactions(chain protocol.Side, arrivals []draft) []draft {
	most := uint64(largestBatch)
	for _, gas := range []uint64{s.Ledger(chain).GasLimit, s.Ledger(chain).MaxTxGas} {
		if gas > 0 {
			most = min(most, (gas-TransferGas)/BatchedGas)
		}
	}
	type transaction struct {
		at     time.Duration
		drafts []draft
	}
	var transactions []*transaction
	latest := map[User]*transaction{}
	for _, d := range arrivals {
		if !d.Batched {
			transactions = append(transactions, &transaction{d.At, []draft{d}})
			continue
		}
		batch := latest[d.Sender]
		if batch == nil || batch.at < d.At || uint64(len(batch.drafts)) == most {
			batch = &transaction{at: min(d.At+longestHold, s.Duration.Duration)}
			transactions, latest[d.Sender] = append(transactions, batch), batch
		}
		if batch.drafts = append(batch.drafts, d); uint64(len(batch.drafts)) == most {
			batch.at = d.At
		}
	}
	slices.SortStableFunc(transactions, func(a, b *transaction) int { return cmp.Compare(a.at, b.at) })

	sent, nonces := arrivals[:0], map[User]uint64{}
	for _, tx := range transactions {
		// The outbox writes one log for each run of transfers in the same lane, so docs/client.md advises this order.
		slices.SortStableFunc(tx.drafts, func(a, b draft) int { return cmp.Compare(laneOf(a.Amount), laneOf(b.Amount)) })
		sender := tx.drafts[0].Sender
		for i, d := range tx.drafts {
			d.At, d.Nonce, d.Nth = tx.at, nonces[sender], i
			sent = append(sent, d)
		}
		nonces[sender]++
	}
	return sent
}
