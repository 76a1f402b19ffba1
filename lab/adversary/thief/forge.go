package thief

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/protocol"
)

const (
	remittanceLane, hidingLane, whaleLane = 0, 1, 2

	remittance = 1_000 * protocol.Unit

	// maxEntries and maxDiverted together fit a transaction of 128 KB. The first is twice the default refill.
	maxEntries   = 2_000
	maxDiverted  = 200
	maxPayoutTxs = 16
	oddEvery     = 8 // so often, an entry is made to be skipped or parked
	refillSecs   = 40
)

// delivery is one forged call of deliver.
type delivery struct {
	end        protocol.Checkpoint // zero in a lane that it leaves alone
	entries    [protocol.Lanes][]byte
	signatures []byte
}

func (d delivery) calldata() []byte {
	attestation, runs := bindings.IInboxAttestation{Signatures: d.signatures}, [protocol.Lanes]bindings.IInboxRun{}
	for lane, position := range d.end {
		attestation.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
		runs[lane].Entries = d.entries[lane]
	}
	return chain.Endpoint.PackDeliver([]bindings.IInboxAttestation{attestation}, runs)
}

func (d delivery) gas() uint64 {
	return 1_000_000 + 40_000*uint64(len(slices.Concat(d.entries[:]...))/protocol.EntrySize)
}

// forger makes deliveries that follow on from an inbox's cursors, and from each other.
type forger struct {
	route    protocol.Route
	status   chain.Status
	quorum   []keys.Key // ascending
	self     common.Address
	blocked  common.Address
	now      uint64
	inFlight []protocol.Entry // to divert with the next delivery
}

// mints fills the Minter's one slot with whichever lane has the more to give.
func (f *forger) mints() delivery {
	left := f.status.Allowance
	if protocol.Amount(left.Room[whaleLane]) >= min(protocol.Amount(left.Room[remittanceLane]), maxEntries*remittance) &&
		protocol.Amount(left.Room[whaleLane]) >= protocol.MaxAmount {
		return f.haul(whaleLane, protocol.Amount(left.BurstCap))
	}
	return f.haul(remittanceLane, f.roomAfter(remittanceLane, 1))
}

// payouts takes the Vault's whole room in its next block, due in gap seconds. Offering more than the caps allow
// costs nothing, but one entry beyond the backing would revert its delivery.
func (f *forger) payouts(backing protocol.Amount, gap uint64) (deliveries []delivery) {
	for _, entry := range f.inFlight {
		backing -= min(backing, entry.Amount)
	}
	whales := min(f.roomAfter(whaleLane, gap), backing) / protocol.MaxAmount * protocol.MaxAmount
	if whales > 0 {
		deliveries = append(deliveries, f.haul(whaleLane, whales))
	}
	rest := min(f.roomAfter(remittanceLane, gap), backing)
	for rest -= min(rest, whales); rest >= remittance && len(deliveries) < maxPayoutTxs; {
		part := min(rest, maxEntries*remittance)
		deliveries, rest = append(deliveries, f.haul(remittanceLane, part)), rest-part
	}
	if len(deliveries) == 0 {
		return []delivery{f.probe()}
	}
	return deliveries
}

// roomAfter is what a lane could take after the bucket has refilled for so many seconds.
func (f *forger) roomAfter(lane int, seconds uint64) protocol.Amount {
	left := f.status.Allowance
	daily, burst := left.DailyLeft, min(left.BurstCap, left.BurstLeft+left.BurstCap/refillSecs*min(seconds, refillSecs))
	if lane != remittanceLane {
		daily, burst = daily-min(daily, left.DailyCap/10), burst-min(burst, left.BurstCap/10)
	}
	return protocol.Amount(min(daily, burst))
}

// probe is the least that is worth a try.
func (f *forger) probe() delivery { return f.haul(remittanceLane, remittance) }

// haul forges about value, in at least one of the lane's largest entries.
func (f *forger) haul(lane int, value protocol.Amount) (d delivery) {
	for _, entry := range f.inFlight[:min(len(f.inFlight), maxDiverted)] {
		entry.Recipient = f.self
		f.add(&d, hidingLane, entry)
	}
	f.inFlight = nil

	each := remittance
	if lane == whaleLane {
		each = protocol.MaxAmount
	}
	for i := range max(min(value/each, maxEntries), 1) {
		f.add(&d, lane, f.invent(each, int(i)))
	}
	d.signatures = sign(f.route.Digest(f.status.Epoch, d.end), f.quorum...)
	return d
}

func (f *forger) invent(amount protocol.Amount, i int) protocol.Entry {
	entry, odd := protocol.Entry{Sender: f.self, Recipient: f.self, Amount: amount}, i%oddEvery == oddEvery-1
	switch {
	case f.route.Direction == protocol.Deposits && odd:
		entry.Kind, entry.Detail = protocol.Deposit, 1 // Long expired, so the Minter queues a real refund.
	case f.route.Direction == protocol.Deposits:
		entry.Kind, entry.Detail = protocol.Deposit, f.now+3600
	case odd:
		entry.Kind, entry.Recipient = protocol.Burn, f.blocked
	case i%2 == 0:
		entry.Kind = protocol.Burn
	default:
		entry.Kind, entry.Detail = protocol.Refund, uint64(i)
	}
	return entry
}

func (f *forger) add(d *delivery, lane int, entry protocol.Entry) {
	cursor := &f.status.Cursors[lane]
	d.end[lane] = protocol.Position{Count: cursor.Count, Hash: cursor.Hash}.Extend(entry)
	d.entries[lane] = entry.Append(d.entries[lane])
	cursor.Count, cursor.Hash = d.end[lane].Count, d.end[lane].Hash
}

// trick returns the nth attempt to pass too few keys off as a quorum. Nothing else is wrong with it.
func (f *forger) trick(n int, stolen []keys.Key, outsider keys.Key) delivery {
	d := f.haul(whaleLane, protocol.MaxAmount)
	digest := f.route.Digest(f.status.Epoch, d.end)
	own, last := sign(digest, stolen...), sign(digest, stolen[len(stolen)-1])
	missing := max(int(f.status.Threshold)-len(stolen), 1)
	tricks := [][]byte{
		own,
		slices.Concat(own, slices.Repeat(last, missing)),
		slices.Concat(own, slices.Repeat(mirrored(last), missing)),
		slices.Concat(make([]byte, missing*crypto.SignatureLength), own), // ecrecover makes these the zero address
		sign(digest, ascending(append(slices.Clone(stolen), outsider))...),
		slices.Concat(own, slices.Repeat(sign(common.Hash{1}, stolen[0]), missing)), // a signer's, over something else
		nil,
	}
	d.signatures = tricks[n%len(tricks)]
	return d
}

func sign(digest common.Hash, signers ...keys.Key) (signatures []byte) {
	for _, key := range signers {
		raw, _ := key.Sign(digest) // A key in memory cannot fail.
		signature := protocol.NewSignature(raw)
		signatures = append(signatures, signature[:]...)
	}
	return signatures
}

// mirrored returns the other signature that recovers to the same key.
func mirrored(signature []byte) []byte {
	twin := slices.Clone(signature)
	s := new(big.Int).SetBytes(twin[32:64])
	s.Sub(crypto.S256().Params().N, s).FillBytes(twin[32:64])
	twin[64] = 27 + 28 - twin[64]
	return twin
}
