package thief

import (
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const (
	remittanceLane, hidingLane, whaleLane = 0, 1, 2

	// maxEntries, maxDiverted and the padding together fit a transaction of 128 KB. The first is twice the default refill.
	maxEntries   = 2_000
	maxDiverted  = 200
	maxPayoutTxs = 16
	oddEvery     = 8 // so often, an entry is made to be skipped or parked
)

// delivery is a forged call of deliver. Its checkpoint is zero in a lane that it leaves alone.
type delivery struct{ evmtest.Delivery }

func (d delivery) gas() uint64 { return 1_000_000 + 25_000*uint64(len(slices.Concat(d.Entries[:]...))) }

// forger makes deliveries that follow on from an inbox's cursors, and from each other.
type forger struct {
	route    protocol.Leg
	status   bridge.Status
	quorum   []keys.Key // ascending
	self     common.Address
	blocked  common.Address
	now      uint64
	inFlight []protocol.Entry // to divert with the next delivery
}

// largest is the largest transfer of a lane.
func (f *forger) largest(lane int) protocol.Amount { return f.status.Limits()[lane] }

// mints fills the Minter's one slot with whichever lane has the more to give.
func (f *forger) mints() delivery {
	if room := min(f.burstAfter(whaleLane, 1), f.dailyRoom(whaleLane)); room >= f.largest(whaleLane) &&
		room >= min(f.burstAfter(remittanceLane, 1), maxEntries*f.largest(remittanceLane)) {
		return f.haul(whaleLane, f.status.Caps().Burst)
	}
	return f.haul(remittanceLane, f.burstAfter(remittanceLane, 1))
}

// payouts takes the Vault's whole room in its next block, due in gap seconds. Offering more than the caps allow
// costs nothing, but one entry beyond the backing would revert its delivery.
func (f *forger) payouts(backing protocol.Amount, gap uint64) (deliveries []delivery) {
	for _, entry := range f.inFlight {
		backing -= min(backing, entry.Amount)
	}
	whale, remittance := f.largest(whaleLane), f.largest(remittanceLane)
	whales := min(f.burstAfter(whaleLane, gap), f.dailyRoom(whaleLane), backing) / whale * whale
	if whales > 0 {
		deliveries = append(deliveries, f.haul(whaleLane, whales))
	}
	rest := min(f.burstAfter(remittanceLane, gap), f.dailyRoom(remittanceLane), backing)
	for rest -= min(rest, whales); rest >= remittance && len(deliveries) < maxPayoutTxs; {
		part := min(rest, maxEntries*remittance)
		deliveries, rest = append(deliveries, f.haul(remittanceLane, part)), rest-part
	}
	if len(deliveries) == 0 {
		return []delivery{f.probe()}
	}
	return deliveries
}

func (f *forger) dailyRoom(lane int) protocol.Amount {
	return protocol.Amount(f.status.Allowance.DailyRoom[lane])
}

// burstAfter is what the burst cap would let a lane take after the bucket has refilled for so many seconds.
func (f *forger) burstAfter(lane int, seconds uint64) protocol.Amount {
	caps := f.status.Caps()
	refill := uint64(caps.Refill / time.Second)
	refilled := uint64(caps.Burst) / refill * min(seconds, refill)
	burst := min(caps.Burst, protocol.Amount(f.status.Allowance.BurstRoom[remittanceLane]+refilled))
	if lane != remittanceLane {
		burst -= min(burst, protocol.Reserve(caps.Burst))
	}
	return burst
}

// probe is the least that is worth a try.
func (f *forger) probe() delivery { return f.haul(remittanceLane, 0) }

// haul forges about value, in at least one of the lane's largest entries.
func (f *forger) haul(lane int, value protocol.Amount) (d delivery) {
	for _, entry := range f.inFlight[:min(len(f.inFlight), maxDiverted)] {
		entry.Recipient = f.self
		f.add(&d, hidingLane, entry)
	}
	f.inFlight = nil

	daily := f.dailyRoom(lane)
	forge := func(lane, count int, each protocol.Amount) {
		for i := range count {
			odd := i%oddEvery == oddEvery-1 || f.route.Direction == protocol.Deposits && daily < each
			if !odd {
				daily -= min(daily, each)
			}
			f.add(&d, lane, f.invent(each, i, odd))
		}
	}
	if f.status.HasSlot() { // The padding comes first, where no cap cuts it off.
		forge(remittanceLane, int(f.status.CheckpointSize+1)/2, protocol.Unit)
	}
	forge(lane, int(max(min(value/f.largest(lane), maxEntries), 1)), f.largest(lane))
	d.Sign(f.route, f.status.Epoch, f.quorum...)
	return d
}

// invent makes the ith entry of a haul. An odd one is to be skipped or parked.
func (f *forger) invent(amount protocol.Amount, i int, odd bool) protocol.Entry {
	entry := protocol.Entry{Sender: f.self, Recipient: f.self, Amount: amount}
	switch {
	case f.route.Direction == protocol.Deposits && odd:
		entry.Kind, entry.Detail = protocol.Deposit, 1 // Long expired, so the Minter queues a real refund.
	case f.route.Direction == protocol.Deposits:
		entry.Kind, entry.Detail = protocol.Deposit, f.now+3600
	case odd:
		entry = protocol.Entry{Kind: protocol.Burn, Recipient: f.blocked, Amount: amount}
	case i%2 == 0:
		entry = protocol.Entry{Kind: protocol.Burn, Recipient: f.self, Amount: amount}
	default:
		entry.Kind, entry.Detail = protocol.Refund, uint64(i)
	}
	return entry
}

func (f *forger) add(d *delivery, lane int, entry protocol.Entry) {
	cursor := &f.status.Cursors[lane]
	d.Checkpoint[lane] = protocol.Position{Count: cursor.Count, Hash: cursor.Hash}
	d.AddTo(lane, entry)
	cursor.Count, cursor.Hash = d.Checkpoint[lane].Count, d.Checkpoint[lane].Hash
}

// trick returns the nth attempt to pass too few keys off as a quorum. Nothing else is wrong with it.
func (f *forger) trick(n int, stolen []keys.Key, outsider keys.Key) delivery {
	d := f.haul(whaleLane, 0)
	digest := f.route.Digest(f.status.Epoch, d.Checkpoint)
	own, last := sign(digest, stolen...), sign(digest, stolen[len(stolen)-1])
	missing := max(int(f.status.Threshold)-len(stolen), 1)
	tricks := [][]byte{
		own,
		slices.Concat(own, slices.Repeat(last, missing)),
		slices.Concat(own, slices.Repeat(Mirrored(last), missing)),
		slices.Concat(make([]byte, missing*crypto.SignatureLength), own), // ecrecover makes these the zero address
		sign(digest, ascending(append(slices.Clone(stolen), outsider))...),
		slices.Concat(own, slices.Repeat(sign(common.Hash{1}, stolen[0]), missing)), // a signer's, over something else
		nil,
	}
	d.Signatures = tricks[n%len(tricks)]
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

// Mirrored returns the other signature that recovers to the same key.
func Mirrored(signature []byte) []byte {
	twin := slices.Clone(signature)
	s := new(big.Int).SetBytes(twin[32:64])
	s.Sub(crypto.S256().Params().N, s).FillBytes(twin[32:64])
	twin[64] = 27 + 28 - twin[64]
	return twin
}
