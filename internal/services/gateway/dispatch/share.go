package dispatch

import (
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/tariff"
	"trestle.example/trestle/internal/services/gateway/store"
)

// A ledger runs the gateway's batches in the order in which they were sealed. Turns in the queue would thus be of little use, if one
// account's backlog could be sealed many blocks ahead. So an account may have only as much gas in flight as is still free in the next block.
// One that floods gets half of what the others leave, which is also what a ledger takes without raising its price.

// gasOf estimates a payment's gas. Small blocks make for short batches, so it has more of its batch's to bear.
func (p packing) gasOf(one *store.Payment, head ethrpc.Header) int64 {
	const reservedEach = 30_000
	prices, work := tariff.At(head), p.work
	switch r := one.Request; {
	case r.Order != nil && r.ContractAccount:
		return int64(prices.Of(tariff.Order.Plus(tariff.AroundOrder)))
	case r.Row:
		work = work.Plus(tariff.Text, tariff.Row)
	case r.LedgerReference != "":
		work = work.Plus(tariff.Text)
	}
	return int64(prices.Of(work) + prices.Of(tariff.UsualBatch)/max(min(uint64(p.full), head.MaxGas/reservedEach), 1))
}

// roomOf is the gas that may be in flight. Where blocks are quick, the news of one takes about as long as the next.
func roomOf(blockGas uint64, blockTime time.Duration) int64 {
	const horizon = 6 * time.Second
	return int64(blockGas) * int64(max(horizon/max(blockTime, time.Second), 1))
}

// withinShares drops the payments that must wait for their account's earlier ones. It reports whether those behind the last may go too.
func (q *sealer) withinShares(queued []store.Payment) (_ []store.Payment, mayGoOn bool) {
	side := q.queue.Source()
	head := q.tracker.Head(side)
	if !q.term.HasAccounts() || head.MaxGas == 0 {
		return queued, true
	}
	_, blockTime := q.tracker.Pace(side)
	return admit(queued, q.flights.gasAhead(q.queue, patienceFor(blockTime)), roomOf(head.MaxGas, blockTime), func(p *store.Payment) int64 { return q.gasOf(p, head) })
}

// admit takes payments that are in turn, and adds their gas to what their accounts have in flight. An account that has none may always send one.
func admit(queued []store.Payment, flying map[string]int64, room int64, gasOf func(*store.Payment) int64) (admitted []store.Payment, mayGoOn bool) {
	for _, gas := range flying {
		room -= gas
	}
	lastRound, accounts := len(queued), map[string]bool{}
	for ; lastRound > 0 && !accounts[queued[lastRound-1].Account]; lastRound-- {
		accounts[queued[lastRound-1].Account] = true
	}
	for i := range queued {
		if p := &queued[i]; flying[p.Account] == 0 || flying[p.Account] < room || p.IsRefill {
			gas := gasOf(p)
			flying[p.Account], room = flying[p.Account]+gas, room-gas
			admitted, mayGoOn = append(admitted, *p), i >= lastRound
		}
	}
	return admitted, mayGoOn
}

// countShares takes in the batches that some payments have been sealed in, once they are being sent.
func (q *sealer) countShares(sealed []store.Batch, of []store.Payment) {
	if !q.term.HasAccounts() {
		return
	}
	head, bySeq := q.tracker.Head(q.queue.Source()), make(map[int64]*store.Payment, len(of))
	for i := range of {
		bySeq[of[i].Seq] = &of[i]
	}
	for _, b := range sealed {
		gas := map[string]int64{}
		for i := range b.Members {
			if p := bySeq[b.Members[i].Seq]; p != nil {
				gas[p.Account] += q.gasOf(p, head)
			}
		}
		q.flights.charge(b.Number, gas)
	}
}
