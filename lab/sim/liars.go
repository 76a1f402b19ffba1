package sim

import (
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/protocol"
)

var outsider = newKey("outsider")

func sign(key keys.Key, at folio, checkpoint protocol.Checkpoint) protocol.Signature {
	return protocol.NewSignature(must(key.Sign(deployment.Route(at.source.direction()).Digest(at.epoch, checkpoint))))
}

// lie answers a feed's request in one of the ways that could fool a careless coordinator.
func (s *signerHost) lie(source side, after uint64) protocol.Page {
	w, l := s.w, s.w.ledgers[source]
	at := folio{source, l.other().status().Epoch}
	page := protocol.Page{Signer: s.key.Address(), State: protocol.Signing, Epoch: at.epoch, Height: math.MaxUint64}

	// It is always first, because it does not wait for finality.
	next := l.head().books.tip()
	if i := slices.IndexFunc(w.oracle.checkpoints[source], func(c protocol.Checkpoint) bool { return c.Total() > after }); i >= 0 {
		next = w.oracle.checkpoints[source][i]
	}
	if next.Total() <= after || w.chance(0.5) {
		return page
	}
	signed := protocol.SignedCheckpoint{Lanes: next}
	switch w.between(0, 7) {
	case 0: // noise
		copy(signed.Signature[:], slices.Concat(w.freshHash().Bytes(), w.freshHash().Bytes()[:31], []byte{0, 27}))
	case 1:
		signed.Signature = sign(outsider, at, next)
	case 2: // another signer's
		if honest := w.oracle.signatures[statement{at, next}]; len(honest) > 0 {
			signed.Signature = honest[pick(w, slices.SortedFunc(maps.Keys(honest), common.Address.Cmp)...)]
		}
	case 3: // its own, in the form that the contracts refuse
		signed.Signature = sign(s.key.Key, at, next)
		high := signed.Signature[32:64]
		new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(high)).FillBytes(high)
		signed.Signature[64] ^= 27 ^ 28
	case 4:
		signed.Signature = sign(s.key.Key, folio{source, at.epoch + 1}, next)
	case 5:
		signed.Lanes[w.between(0, 2)] = protocol.Position{Count: pick(w, 0, next[0].Count, math.MaxUint64), Hash: w.freshHash()}
		signed.Signature = sign(s.key.Key, at, signed.Lanes)
	default: // the truth, though perhaps too soon
		signed.Signature = sign(s.key.Key, at, next)
	}
	page.Checkpoints = slices.Repeat([]protocol.SignedCheckpoint{signed}, w.between(1, 3))
	return page
}

// delivery is a call of deliver as an attacker puts it together.
type delivery struct {
	goal       protocol.Checkpoint
	signatures map[common.Address]protocol.Signature
	entries    [protocol.Lanes][]protocol.Entry
}

func (d delivery) to(l *ledger, tip int64) *transaction {
	var attestation bindings.IInboxAttestation
	var runs [protocol.Lanes]bindings.IInboxRun
	for lane, position := range d.goal {
		attestation.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
		for _, entry := range d.entries[lane] {
			runs[lane].Entries = entry.Append(runs[lane].Entries)
		}
	}
	for _, address := range slices.SortedFunc(maps.Keys(d.signatures), common.Address.Cmp) {
		signature := d.signatures[address]
		attestation.Signatures = append(attestation.Signatures, signature[:]...)
	}
	tx := l.call(attacker, l.Bridge, vault.PackDeliver([]bindings.IInboxAttestation{attestation}, runs))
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
	d, found := w.leastDelivery(l, stolen)
	if !found {
		return
	}
	lane, gas := w.between(0, 2), uint64(usersGas)
	switch w.between(0, 9) {
	case 0:
		d = w.forgery(l, stolen)
	case 1:
		d.entries[lane] = nil
	case 2:
		if len(d.entries[lane]) > 0 {
			d.entries[lane][len(d.entries[lane])-1].Recipient = attacker
		}
	case 3:
		gas = uint64(w.between(150_000, 500_000)) // in the hope of a skip or a debt
	}
	tx := d.to(l, pick[int64](w, 0, 20, 20, 5_000)*gwei)
	tx.gas = max(gas, 50*uint64(len(tx.data))+21_000)
	l.submit(tx)
}

// leastDelivery takes the block's slot, or the ground from under an honest batch, with the next checkpoint alone.
func (w *world) leastDelivery(l *ledger, stolen []keys.Key) (d delivery, found bool) {
	at, consumed := folio{l.other().side, l.status().Epoch}, l.status().Consumed()
	for _, d.goal = range w.oracle.checkpoints[at.source] {
		if published := w.oracle.signatures[statement{at, d.goal}]; len(published) > 0 && !d.goal.Within(consumed) {
			d.signatures = maps.Clone(published)
			for _, key := range stolen {
				d.signatures[key.Address()] = sign(key, at, d.goal)
			}
			for lane, end := range d.goal {
				// With an entry too many, since overlap is allowed.
				for it := w.oracle.items[end.Hash]; it != nil && it.Count >= consumed[lane].Count; it = it.previous {
					d.entries[lane] = slices.Insert(d.entries[lane], 0, it.Entry)
				}
			}
			return d, true
		}
	}
	return d, false
}

// forgery invents entries that follow the inbox's cursors, and signs them with every stolen key.
func (w *world) forgery(l *ledger, stolen []keys.Key) delivery {
	d := delivery{goal: l.status().Consumed(), signatures: map[common.Address]protocol.Signature{}}
	lane := pick(w, 0, 1, 2, 2, 2)
	for range w.between(1, 4) {
		entry := protocol.Entry{Kind: protocol.Burn, Sender: attacker, Recipient: pick(w, attacker, attacker, shunned), Amount: w.amount(lane)}
		if l.side == brindle {
			entry.Kind, entry.Detail = protocol.Deposit, pick[uint64](w, 0, 1<<39, 1<<39)
		}
		d.goal[lane], d.entries[lane] = d.goal[lane].Extend(entry), append(d.entries[lane], entry)
	}
	for _, key := range stolen {
		d.signatures[key.Address()] = sign(key, folio{l.other().side, l.status().Epoch}, d.goal)
	}
	return d
}

// rob is a thief with a quorum of keys.
func (w *world) rob(l *ledger) {
	if w.chance(w.thievery[l.side]) {
		l.submit(w.forgery(l, signerKeys[:threshold]).to(l, 5_000*gwei))
	}
}
