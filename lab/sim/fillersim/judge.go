package fillersim

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/filler"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// The kinds of violation.
const (
	creditedTwice = "credited twice"
	overLimit     = "over its limit"
	badFill       = "bad fill"
	moneyLost     = "money lost"
	wrongBooks    = "wrong books"
	late          = "late"
)

var transferTopic = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))

// books are what the destination's present branch has done.
type books struct {
	// credits are the tokens that each recipient got, by who sent them. A mint's sender is zero.
	credits map[common.Address][]credit
	// isRepaid and isRefunded are by recipient.
	isRepaid, isRefunded map[common.Address]bool
}

type credit struct {
	from   common.Address
	amount protocol.Amount
	tx     common.Hash
}

func (w *world) readBooks() books {
	b := books{map[common.Address][]credit{}, map[common.Address]bool{}, map[common.Address]bool{}}
	end := w.dest.end()
	for _, block := range w.dest.chain.Blocks {
		// These name entries of the next Delivered log.
		repaid, skipped := map[uint64]bool{}, map[uint64]bool{}
		for _, log := range block.Logs {
			switch log.Topics[0] {
			case transferTopic:
				if to := common.BytesToAddress(log.Topics[2][:]); w.payments[to] != nil && block.Number > w.payments[to].writtenOff {
					b.credits[to] = append(b.credits[to], credit{common.BytesToAddress(log.Topics[1][:]), protocol.Amount(common.BytesToHash(log.Data).Big().Uint64()), log.TxHash})
				}
			case bridge.RepaidTopic:
				event := must.Get(bridge.Minter.UnpackRepaidEvent(&log))
				for i := range event.Entries.BitLen() {
					repaid[event.First+uint64(i)] = repaid[event.First+uint64(i)] || event.Entries.Bit(i) == 1
				}
			case bridge.SkippedTopic:
				skipped[must.Get(bridge.Minter.UnpackSkippedEvent(&log)).Number] = true
			case bridge.DeliveredTopic:
				run := must.Get(end.ParseConsumption(&log))
				for i, entry := range run.Entries {
					if block.Number <= w.payments[entry.Recipient].writtenOff {
						continue
					}
					b.isRepaid[entry.Recipient] = b.isRepaid[entry.Recipient] || repaid[run.First()+uint64(i)]
					b.isRefunded[entry.Recipient] = b.isRefunded[entry.Recipient] || skipped[run.First()+uint64(i)]
				}
				clear(repaid)
				clear(skipped)
			}
		}
	}
	return b
}

// writeOff follows a repair, whose admin has paid for the mints of deposits that are gone. If one comes back, it is a new deposit.
func (w *world) writeOff() {
	b := w.readBooks()
	for recipient := range w.deposited() {
		delete(b.credits, recipient)
	}
	for recipient, credits := range b.credits {
		if b.isRepaid[recipient] || credits[0].from == (common.Address{}) {
			w.payments[recipient].writtenOff = w.dest.chain.Tip().Number
		}
	}
}

// deposited yields the recipient and the block of each deposit on the home ledger's present branch.
func (w *world) deposited() iter.Seq2[common.Address, uint64] {
	return func(yield func(common.Address, uint64) bool) {
		for i := range w.home.chain.Blocks {
			for _, run := range w.home.runsIn(&w.home.chain.Blocks[i]) {
				for _, entry := range run.Entries {
					if !yield(entry.Recipient, run.Block) {
						return
					}
				}
			}
		}
	}
}

// outstanding returns what a filler has paid and has not been repaid, in all and by sender.
func (w *world) outstanding(b books, h *host) (total protocol.Amount, bySender map[common.Address]protocol.Amount) {
	bySender = map[common.Address]protocol.Amount{}
	for recipient, credits := range b.credits {
		for i, c := range credits {
			if c.from != h.key.Address() || i == 0 && b.isRepaid[recipient] {
				continue
			}
			total += c.amount
			bySender[w.payments[recipient].sender] += c.amount
		}
	}
	return total, bySender
}

// judgeBlocks runs before the fillers see each tick's blocks.
func (w *world) judgeBlocks() {
	for recipient, block := range w.deposited() {
		p := w.payments[recipient]
		p.confirmations = max(p.confirmations, w.home.chain.Tip().Number+1-block)
	}

	b := w.readBooks()
	for recipient, credits := range b.credits {
		p := w.payments[recipient]
		switch {
		case slices.ContainsFunc(credits[1:], func(c credit) bool { return !slices.Contains(p.unguarded, p.signed[c.tx]) }):
			w.fail(creditedTwice, "%s got %v", recipient, credits)
		case credits[0].from == common.Address{} && credits[0].amount != p.amount, credits[0].amount < p.cost():
			w.fail(moneyLost, "%s got %v of %s", recipient, credits, p.amount)
		}
	}
	for recipient, isRepaid := range b.isRepaid {
		if isRepaid && (len(b.credits[recipient]) == 0 || b.credits[recipient][0].from == common.Address{}) {
			w.fail(moneyLost, "a filler was minted the deposit of %s without a fill", recipient)
		}
	}
	for _, h := range w.hosts {
		total, bySender := w.outstanding(b, h)
		if total > h.config.MaxAtRisk {
			w.fail(overLimit, "%s has %s at risk, and max_at_risk is %s", h.key.Address(), total, h.config.MaxAtRisk)
		} else if total > h.config.MaxAtRisk/10*8 {
			w.reached["near max_at_risk"]++
		}
		for sender, sum := range bySender {
			if sum > h.config.MaxPerSender {
				w.fail(overLimit, "%s has %s at risk for %s, and max_per_sender is %s", h.key.Address(), sum, sender, h.config.MaxPerSender)
			}
		}
	}
}

// stops are the reasons not to fill that the true ledgers show.
type stops struct {
	isPaused   bool
	isOffLane  [protocol.Lanes]bool
	stalledFor [protocol.Lanes]time.Duration
}

func (w *world) noteStops() {
	status := w.dest.status()
	w.stops = stops{isPaused: status.Paused || w.home.status().Paused}
	for lane, cursor := range status.Consumed() {
		waiting, finalAt, isOnLane := w.home.after(lane, cursor)
		if w.stops.isOffLane[lane] = !isOnLane; len(waiting) > 0 {
			w.stops.stalledFor[lane] = time.Duration(w.home.chain.Tip().Time-finalAt) * time.Second
		}
	}
}

// judgeSigning holds each fill to its filler's policy, whether or not it ever runs. It finds the recipients in the calldata.
func (w *world) judgeSigning(from common.Address, tx *types.Transaction) {
	for _, h := range w.hosts {
		for recipient, p := range w.payments {
			if h.key.Address() != from || !bytes.Contains(tx.Data(), recipient[:]) {
				continue
			}
			w.reached["fill signed"]++
			if p.signed == nil {
				p.signed = map[common.Hash]string{}
			}
			p.signed[tx.Hash()] = string(tx.Data())
			if why := w.objection(h, p); why != "" {
				w.fail(badFill, "%s signed a fill of %s for %s, although %s", from, p.amount, recipient, why)
			}
		}
	}
}

func (w *world) objection(h *host, p *payment) string {
	tiers, needed := h.config.Confirmations, ^uint64(0)
	if tiers == nil {
		tiers = filler.DefaultTiers
	}
	for _, tier := range tiers {
		if p.lotSum <= tier.UpTo {
			needed = min(needed, tier.Blocks)
		}
	}
	switch lane := protocol.DefaultLaneLimits.LaneOf(p.amount); {
	case p.confirmations == 0:
		return "the ledger never had that deposit"
	case p.confirmations < needed:
		return "it lacks confirmations"
	case p.lifetime < h.config.MinLifetime.Duration:
		return "it may expire"
	case p.offer.FeeBps < h.config.MinFeeBps:
		return "its fee is too low"
	case w.stops.isPaused:
		return "the route is paused"
	case w.stops.isOffLane[lane]:
		return "the Minter has taken deposits that the Vault lacks"
	case w.stops.stalledFor[lane] > h.config.MaxStall.Duration:
		return "the lane is stalled"
	case w.view(w.dest, w.bridge.Deployment.Brindle.Custodian, bridge.Mint.PackRefused(h.key.Address())) != 0:
		return "the filler is refused"
	}
	return ""
}

func (w *world) view(l *ledger, to common.Address, input []byte) protocol.Amount {
	output := must.Get(l.newNode().Call(w.t.Context(), ethereum.CallMsg{To: &to, Data: input}, l.chain.Tip().Hash))
	return protocol.Amount(common.BytesToHash(output).Big().Uint64())
}

// calm lets the faults end, and all deposits be minted and settled.
func (w *world) calm() {
	for len(w.undo) > 0 {
		w.pass(1)
	}
	w.dest.favoursOld = false
	w.pass(int(depths[1]+1)*w.blockTicks + 16)
}

func (w *world) judgeEnd() {
	w.calm()
	b := w.readBooks()
	hasRoom := false
	for _, h := range w.hosts {
		total, bySender := w.outstanding(b, h)
		w.judgeReport(b, h, total)
		hasRoom = hasRoom || h.process.Report().AtRisk+dollar <= h.config.MaxAtRisk && bySender[senders[0]]+dollar <= h.config.MaxPerSender
	}

	recipient := w.send(w.usualOrder(senders[0], dollar))[0]
	w.pass(w.blockTicks - w.ticks%w.blockTicks + 1)
	if credits := w.readBooks().credits[recipient]; hasRoom && len(credits) == 0 {
		w.fail(late, "a deposit was not filled in the block after its own")
	}
	w.judgeMoney()
}

// judgeReport needs all deposits to have ended, so that whatever is not repaid is lost.
func (w *world) judgeReport(b books, h *host, lost protocol.Amount) {
	for recipient, credits := range b.credits {
		if credits[0].from == h.key.Address() && b.isRefunded[recipient] && !b.isRepaid[recipient] {
			lost += w.payments[recipient].amount - credits[0].amount
			w.reached["a filled deposit refunded"]++
		}
	}
	if lost > 0 {
		w.reached["a filler lost"]++
	}
	if report := h.process.Report(); report.Stop != nil {
		w.fail(late, "%s has not recovered: %v", h.key.Address(), report.Stop)
	} else if report.AtRisk != lost || report.Lost != lost {
		w.fail(wrongBooks, "%s reports %s at risk and %s lost, and has lost %s", h.key.Address(), report.AtRisk, report.Lost, lost)
	}
}

// judgeMoney delivers all that is left. Each depositor has then paid only for recipients who were credited, and the Escrow backs the supply.
func (w *world) judgeMoney() {
	w.settle()
	w.deliver()
	w.dest.produce()
	w.bridge.Relay()
	w.judgeBlocks()
	b, ends := w.readBooks(), w.bridge.Deployment
	spent := map[common.Address]protocol.Amount{}
	for recipient := range w.deposited() {
		if p := w.payments[recipient]; len(b.credits[recipient]) > 0 {
			spent[p.sender] += p.amount
		}
	}
	for _, sender := range senders {
		if has := w.view(w.home, ends.Ashgrove.Token, audittest.Dollar.PackBalanceOf(sender)); has+spent[sender] < audittest.Opening {
			w.fail(moneyLost, "%s has %s, and its recipients were credited deposits of %s", sender, has, spent[sender])
		}
	}
	backing := w.view(w.home, ends.Ashgrove.Token, audittest.Dollar.PackBalanceOf(ends.Ashgrove.Custodian))
	if supply := w.view(w.dest, ends.Brindle.Token, bridge.Mint.PackTotalSupply()); backing < supply {
		w.fail(moneyLost, "the Escrow has %s for a supply of %s", backing, supply)
	}
}
