package sim

import (
	"cmp"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

var outsider = evmtest.Key("outsider")

func (w *world) sign(key keys.Key, at folio, checkpoint protocol.Checkpoint) protocol.Signature {
	return protocol.NewSignature(must.Get(key.Sign(w.deployment.Leg(at.source.Outbound()).Digest(at.epoch, checkpoint))))
}

// lie answers a feed's request in one of the ways that could fool a careless coordinator.
func (s *signerHost) lie(source protocol.Side, query protocol.FeedQuery) protocol.Page {
	w, l := s.w, s.w.ledgers[source]
	at := folio{source, l.other().status().Epoch}
	page := protocol.Page{Signer: s.key.Address(), State: protocol.Signing, Epoch: at.epoch, Height: math.MaxUint64}

	// It is always first, because it does not wait for finality.
	next, after := l.head().books.tip(), query.After
	if i := slices.IndexFunc(w.oracle.checkpoints[source], func(c protocol.Checkpoint) bool { return c.Total() > after }); i >= 0 {
		next = w.oracle.checkpoints[source][i]
	}
	lane, size := w.between(0, 2), uint64(l.other().status().CheckpointSize)
	list := &page.Checkpoints
	if count, items := query.Lanes[lane]/size*size+size, l.head().books.outbox[lane]; count < uint64(len(items)) && w.chance(0.5) {
		next, after, list = protocol.LaneCheckpoint(lane, items[count].Position), 0, &page.LaneCheckpoints
	}
	if next.Total() <= after || w.chance(0.5) {
		return page
	}
	signed := protocol.SignedCheckpoint{Lanes: next}
	switch w.between(0, 7) {
	case 0: // noise
		copy(signed.Signature[:], slices.Concat(w.freshHash().Bytes(), w.freshHash().Bytes()[:31], []byte{0, 27}))
	case 1:
		signed.Signature = w.sign(outsider, at, next)
	case 2: // another signer's
		if honest := w.oracle.signatures[statement{at, next}]; len(honest) > 0 {
			signed.Signature = honest[pick(w, slices.SortedFunc(maps.Keys(honest), common.Address.Cmp)...)]
		}
	case 3: // its own, in the form that the contracts refuse
		signed.Signature = w.sign(s.key.Key, at, next)
		high := signed.Signature[32:64]
		new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(high)).FillBytes(high)
		signed.Signature[64] ^= 27 ^ 28
	case 4:
		signed.Signature = w.sign(s.key.Key, folio{source, at.epoch + 1}, next)
	case 5:
		signed.Lanes[w.between(0, 2)] = protocol.Position{Count: pick(w, 0, next[0].Count, math.MaxUint64), Hash: w.freshHash()}
		signed.Signature = w.sign(s.key.Key, at, signed.Lanes)
	default: // the truth, though perhaps too soon
		signed.Signature = w.sign(s.key.Key, at, next)
	}
	*list = slices.Repeat([]protocol.SignedCheckpoint{signed}, w.between(1, 3))
	return page
}

// delivery is a call of deliver as an attacker puts it together.
type delivery struct {
	evmtest.Delivery
	signatures map[common.Address]protocol.Signature
	// limit, if set, is the most that it consumes of each lane, which leaves the cursors between checkpoints.
	limit *uint32
}

func (d delivery) to(l *ledger, tip int64) *transaction {
	for _, address := range slices.SortedFunc(maps.Keys(d.signatures), common.Address.Cmp) {
		signature := d.signatures[address]
		d.Signatures = append(d.Signatures, signature[:]...)
	}
	var runs [protocol.Lanes]bridge.LaneDelivery
	for lane, entries := range d.Entries {
		runs[lane] = bridge.LaneDelivery{
			Start: d.Checkpoint[lane].Count - uint64(len(entries)), Limit: *cmp.Or(d.limit, new(uint32(len(entries)))), Entries: entries,
		}
	}
	tx := l.call(attacker, l.Bridge, bridge.PackDeliver(l.Side, []bridge.Attestation{{Checkpoint: d.Checkpoint, Signatures: d.Signatures}}, runs))
	tx.tip = tip
	return tx
}

// harass is a hostile coordinator, in league with the lying signers. It sees every signature as soon as it is made.
func (w *world) harass(l *ledger) {
	if !w.chance(w.hostility) || slices.ContainsFunc(l.pool, func(tx *transaction) bool { return tx.from == attacker }) {
		return
	}
	var stolen []keys.Key
	for _, s := range w.signers {
		if s.lies {
			stolen = append(stolen, s.key.Key)
		}
	}
	trick := w.between(0, 9)
	d, found := w.signedDelivery(l, stolen, trick == 1 || trick == 7)
	if !found {
		return
	}
	lane, gas := w.between(0, 2), uint64(usersGas)
	switch trick {
	case 0:
		d = w.forgery(l, stolen)
	case 1: // The furthest checkpoint is the likeliest to have other lanes to deliver.
		d.Entries[lane] = nil
	case 2:
		if len(d.Entries[lane]) > 0 {
			d.Entries[lane][len(d.Entries[lane])-1].Recipient = attacker
		}
	case 3:
		delete(d.signatures, slices.MinFunc(slices.Collect(maps.Keys(d.signatures)), common.Address.Cmp))
	case 4:
		gas = uint64(w.between(150_000, 500_000)) // in the hope of a skip or a debt
	}
	if trick >= 8 {
		w.reached("attacker asked for a part")
		d.limit = new(uint32(w.between(0, 3)))
	}
	if trick == 7 { // It is the least that the Slot does not ration.
		d.limit = new((l.status().CheckpointSize + 1) / 2)
	}
	tx := d.to(l, pick[int64](w, 0, 20, 20, 5_000)*gwei)
	tx.gas = max(gas, 50*uint64(len(tx.data))+21_000)
	l.submit(tx)
}

// dawdle is a rival that makes valid deliveries, as small as it can and at its own pace, to keep a standby idle.
func (w *world) dawdle(l *ledger) {
	if w.dawdling > 0 && w.ticks%(w.dawdling*l.blockTicks) == 0 {
		if d, found := w.signedDelivery(l, nil, false); found {
			w.reached("rival dawdled")
			if w.dawdling%2 == 1 {
				d.limit = new(uint32(1))
			}
			l.submit(d.to(l, 2*usualFee))
			if l.status().HasSlot() && d.limit != nil { // If the Slot refuses that, it takes this.
				d.limit = new((l.status().CheckpointSize + 1) / 2)
				l.submit(d.to(l, 2*usualFee-1))
			}
		}
	}
}

// signedDelivery takes the block's slot, or the ground from under an honest batch, with one checkpoint alone: the
// nearest that has a quorum, or the furthest.
func (w *world) signedDelivery(l *ledger, stolen []keys.Key, furthest bool) (d delivery, found bool) {
	at, consumed, best := folio{l.other().Side, l.status().Epoch}, l.status().Consumed(), uint64(0)
	for _, said := range w.oracle.statements {
		var fresh uint64
		for lane, end := range said.Checkpoint {
			fresh += end.Count - min(end.Count, consumed[lane].Count)
		}
		if said.folio == at && fresh > 0 && (!found || (fresh > best) == furthest) && len(w.oracle.signatures[said])+len(stolen) >= threshold {
			d.Checkpoint, best, found = said.Checkpoint, fresh, true
		}
	}
	if !found {
		return d, false
	}
	d.signatures = maps.Clone(w.oracle.signatures[statement{at, d.Checkpoint}])
	for _, key := range stolen {
		d.signatures[key.Address()] = w.sign(key, at, d.Checkpoint)
	}
	for lane, end := range d.Checkpoint {
		// With an entry too many, since overlap is allowed.
		for it := w.oracle.items[end.Hash]; it != nil && it.Count >= consumed[lane].Count; it = it.previous {
			d.Entries[lane] = append(d.Entries[lane], it.Entry)
		}
		slices.Reverse(d.Entries[lane])
	}
	return d, true
}

// forgery invents entries that follow the inbox's cursors, and signs them with every stolen key.
func (w *world) forgery(l *ledger, stolen []keys.Key) delivery {
	d := delivery{Delivery: evmtest.Delivery{Checkpoint: l.status().Consumed()}, signatures: map[common.Address]protocol.Signature{}}
	lane := pick(w, 0, 1, 2, 2, 2)
	for range w.between(1, 4) {
		entry := protocol.Entry{Kind: protocol.Burn, Sender: attacker, Recipient: pick(w, attacker, attacker, shunned), Amount: w.amount(lane)}
		if l.Side == protocol.Brindle {
			entry.Kind, entry.Detail = protocol.Deposit, pick[uint64](w, 0, 1<<39, 1<<39)
		}
		d.AddTo(lane, entry)
	}
	for _, key := range stolen {
		d.signatures[key.Address()] = w.sign(key, folio{l.other().Side, l.status().Epoch}, d.Checkpoint)
	}
	return d
}

// rob is a thief with a quorum of keys.
func (w *world) rob(l *ledger) {
	if w.chance(w.thievery[l.Side]) {
		l.submit(w.forgery(l, signerKeys[:threshold]).to(l, 5_000*gwei))
	}
}
