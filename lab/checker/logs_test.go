package checker

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
)

func TestCatchesADeliveredLogThatMisleadsItsReaders(t *testing.T) {
	type event = bindings.VaultDelivered
	unreadable := []Kind{BrokenRule, UnexplainedTokens, SupplyAboveBacking}
	for name, c := range map[string]struct {
		spoil func(*draft, *event)
		want  []Kind
	}{
		"is true":                        {func(*draft, *event) {}, nil},
		"has the wrong chunk":            {func(_ *draft, e *event) { e.Chunk++ }, []Kind{BrokenRule}},
		"marks a payout as not credited": {func(_ *draft, e *event) { e.Uncredited = common.Big1 }, []Kind{BrokenRule}},
		"marks a payout as void":         {func(_ *draft, e *event) { e.Voided = common.Big1 }, []Kind{Missing, UnexplainedTokens, SupplyAboveBacking}},
		"marks an entry that it lacks":   {func(_ *draft, e *event) { e.Voided = common.Big2 }, []Kind{BrokenRule}},
		"has bytes after its segments":   {func(_ *draft, e *event) { e.Segments = append(e.Segments, 0) }, []Kind{BrokenRule}},
		"is cut short":                   {func(_ *draft, e *event) { e.Segments = e.Segments[:headSize+1] }, unreadable},
		"names a fourth lane":            {func(_ *draft, e *event) { e.Lane = 3 }, unreadable},
		"comes without its table":        {func(d *draft, _ *event) { d.logs = nil }, unreadable},
		"has a table under a false hash": {func(d *draft, e *event) { d.logs[0].Topics[1][0]++; e.Table[0]++ }, unreadable},
		"names a row beyond its table":   {func(_ *draft, e *event) { e.Segments[headSize+1]++ }, append(unreadable, WrongRecipient)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			b := w.finalize(brindle, bob, 100).entry
			w.mine(ashgrove, w.tx(func(d *draft) {
				delivered := d.delivery(b)
				c.spoil(d, &delivered)
				d.move(escrow, bob, b.amount)
				d.log(delivered)
			}))
			w.expect(c.want...)
		})
	}
}

func TestABurnMustBePaidForByTheOwnerThatItsLogNames(t *testing.T) {
	signedBy := func(owner common.Address) []byte { return append(owner[:], make([]byte, 9)...) }
	for name, c := range map[string]struct {
		topic, sender common.Address
		note          []byte
		want          []Kind
	}{
		"its own":                    {topic: alice},
		"signed":                     {note: signedBy(alice)},
		"another's":                  {topic: bob, want: []Kind{BrokenRule, UnexplainedTokens}},
		"signed by another":          {note: signedBy(bob), want: []Kind{BrokenRule, UnexplainedTokens}},
		"nobody's":                   {want: []Kind{BrokenRule, UnexplainedTokens}},
		"with a sender in its entry": {topic: alice, sender: alice, want: []Kind{BrokenRule}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			sent, e := w.send(brindle, bob, 100), entry{terms: terms{burn, c.sender, bob, 100 * unit}}
			sent.run = func(d *draft) {
				d.move(alice, common.Address{}, e.amount)
				d.emit("Queued", uint8(0), uint64(0), c.topic, before(1), [headSize]byte(e.head(1)), slices.Concat(e.payment(), c.note))
			}
			w.mine(brindle, sent)
			w.expect(c.want...)
		})
	}
}

func (w *world) payDebt(position, units int64) *tx {
	return w.tx(func(d *draft) {
		d.emit("DebtPaid", blocked, common.Big1, big.NewInt(position*unit), big.NewInt(units*unit), uint64(0))
		d.move(escrow, blocked, units*unit)
	})
}

// The creditor has a debt of 100 at position 0, and one of 5 at position 100.
func TestFollowsEachDebtByItsPosition(t *testing.T) {
	author := newWorld(t)
	author.hashes = 1_000
	pay, hundred := author.payDebt, big.NewInt(100*unit)
	strike := author.event("DebtStruck", blocked, common.Big0, hundred)
	restoreAt := func(position int64) *tx {
		return author.event("DebtRestored", blocked, common.Big0, hundred, big.NewInt(position*unit))
	}
	for name, c := range map[string]struct {
		txs  []*tx
		want []Kind
	}{
		"paid in parts":                 {[]*tx{pay(0, 30), pay(30, 75)}, nil},
		"struck, restored and paid":     {[]*tx{strike, pay(100, 5), restoreAt(105), pay(105, 100)}, nil},
		"one part paid twice":           {[]*tx{pay(0, 5), pay(0, 5)}, []Kind{UnexplainedTokens}},
		"paid out of order":             {[]*tx{pay(100, 5)}, []Kind{BrokenRule}},
		"paid beyond the line":          {[]*tx{pay(0, 106)}, []Kind{UnexplainedTokens}},
		"paid though struck":            {[]*tx{strike, pay(0, 5)}, []Kind{UnexplainedTokens}},
		"struck though paid":            {[]*tx{pay(0, 1), strike}, []Kind{UnexplainedTokens}},
		"restored over another":         {[]*tx{strike, restoreAt(100)}, []Kind{BrokenRule}},
		"restored without being struck": {[]*tx{restoreAt(105)}, []Kind{UnexplainedTokens, SupplyAboveBacking}},
		"restored twice":                {[]*tx{strike, restoreAt(105), restoreAt(205)}, []Kind{UnexplainedTokens, SupplyAboveBacking}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			parking := w.deliver(w.finalize(brindle, blocked, 100).entry, w.finalize(brindle, blocked, 5).entry)
			txs := append([]*tx{parking}, c.txs...)
			w.mine(ashgrove, txs...)
			w.expect(c.want...)
			w.reorg(ashgrove, 1, txs)
			w.expect(c.want...)
		})
	}
}

func TestCatchesADebtThatIsNotItsEntrys(t *testing.T) {
	for _, spoil := range []func(*entry){func(e *entry) { e.amount-- }, func(e *entry) { e.recipient = thief }} {
		w := newWorld(t)
		b := w.finalize(brindle, blocked, 100)
		parked := b.entry
		spoil(&parked)
		w.mine(ashgrove, w.tx(func(d *draft) { d.park(parked); d.consume(b.entry) }))
		w.named(w.expect(Missing, SupplyAboveBacking), Missing, b)
	}
}

func TestAGiftIsBookedOnlyByARefill(t *testing.T) {
	w := newWorld(t)
	w.finalize(ashgrove, bob, 100)
	w.mine(ashgrove, w.deliver(w.finalize(brindle, bob, 30).entry, w.finalize(brindle, blocked, 20).entry), w.payDebt(0, 5))
	books, withGift := big.NewInt(10_000_115*unit), big.NewInt(10_000_116*unit) // Genesis backs the two burns too.
	w.mine(ashgrove, w.tx(func(d *draft) { d.move(bob, escrow, unit) })).Booked = books
	w.mine(ashgrove, w.event("Refilled", withGift)).Booked = withGift
	w.expect()
	w.reorg(ashgrove, 1, nil)
	w.mine(ashgrove).Booked = withGift
	w.expect(UnexplainedTokens)
}
