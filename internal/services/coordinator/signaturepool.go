package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

const (
	// maxHeld bounds the height checkpoints that the pool holds with a quorum, and maxHeldOfLane each lane's checkpoints.
	maxHeld, maxHeldOfLane = 256, 512
	// maxDelivered bounds the checkpoints that are kept after their delivery. It covers a few minutes at peak.
	maxDelivered = 512
)

// signaturePool collects signatures until enough signers have signed the same checkpoint. Honest signers sign identical
// checkpoints, so the pool verifies signatures only once a threshold of feeds agree. A liar therefore fills only its
// own feed's space, and costs at most one failed verification for each reply.
type signaturePool struct {
	route protocol.Leg
	now   time.Time

	epoch     uint64
	signers   []common.Address
	threshold int
	// Lane checkpoints are wanted at multiples of size, for span entries after the cursors.
	consumed   protocol.Checkpoint
	size, span uint64

	feeds     []*feedVotes
	attested  []*attestation // in order of arrival
	delivered []*attestation // the latest that were consumed
}

// attestation is a checkpoint with a quorum's signatures, as the contract takes them.
type attestation struct {
	checkpoint protocol.Checkpoint
	signatures []byte
	isOfLane   bool
	formedAt   time.Time
}

func (a *attestation) count(lane int) uint64 { return a.checkpoint[lane].Count }

// follow adopts the destination's state. It keeps the latest quorums that were consumed, so that a reorg which moves the
// cursors back can be made good even if some of those signers have gone down since.
func (p *signaturePool) follow(status bridge.Status, window uint64) {
	if status.Epoch != p.epoch || int(status.Threshold) != p.threshold || !slices.Equal(status.Signers, p.signers) {
		p.epoch, p.signers, p.threshold = status.Epoch, status.Signers, int(status.Threshold)
		p.feeds, p.attested, p.delivered = nil, nil, nil
	}
	if !p.consumed.Within(status.Consumed()) {
		p.askAgain()
	}
	p.consumed, p.size = status.Consumed(), uint64(status.CheckpointSize)
	p.span = min(window, maxHeldOfLane*p.size)
	held := slices.Concat(p.delivered, p.attested)
	p.delivered, p.attested = nil, nil
	for _, a := range held {
		if a.checkpoint.Within(p.consumed) {
			p.delivered = append(p.delivered, a)
		} else if p.isAhead(a.checkpoint) {
			p.attested = append(p.attested, a)
		}
	}
	p.delivered = p.delivered[max(0, len(p.delivered)-maxDelivered):]
	p.dropUnwantedVotes()
}

func (p *signaturePool) feed(index int) *feedVotes {
	for len(p.feeds) <= index {
		p.feeds = append(p.feeds, &feedVotes{votes: map[place]vote{}})
	}
	return p.feeds[index]
}

// askAgain has every feed read from its start, because checkpoints that were passed over may now be wanted.
func (p *signaturePool) askAgain() {
	for _, f := range p.feeds {
		f.endPass()
	}
}

// Add takes a feed's reply, and returns the number of checkpoints that it gave a quorum. A signature is verified only
// when others agree with it, so the error can be about the feed's previous reply.
func (p *signaturePool) Add(feed int, page protocol.Page) (quorums int, err error) {
	f := p.feed(feed)
	quorums, err = p.add(f, page)
	err, f.fault = cmp.Or(err, f.fault), nil
	return quorums, err
}

func (p *signaturePool) add(f *feedVotes, page protocol.Page) (quorums int, err error) {
	offered := slices.Concat(page.LaneCheckpoints, page.Checkpoints)
	if p.threshold == 0 || len(offered) == 0 {
		return 0, nil
	}
	if page.Epoch != p.epoch {
		return 0, fmt.Errorf("the signer is in epoch %d, and the destination in epoch %d", page.Epoch, p.epoch)
	}

	isWanted := p.wanted()
	for _, signed := range offered {
		at := placeOf(signed.Lanes)
		if at.lane == everyLane {
			f.after = max(f.after, at.total)
		}
		if f.hasRead(at) || !isWanted(signed.Lanes) {
			continue
		}
		f.take(signed)
		if p.count(signed.Lanes) {
			quorums++
		}
		if len(f.votes) == 0 {
			break // That signature was bad.
		}
	}
	if f.trim(); quorums > 0 {
		p.dropUnwantedVotes()
	}
	return quorums, nil
}

// count forms a checkpoint's quorum if it can. A feed with a bad signature loses all of its others.
func (p *signaturePool) count(checkpoint protocol.Checkpoint) (formed bool) {
	at := placeOf(checkpoint)
	var voters []int
	for feed, f := range p.feeds {
		if f.votes[at].Lanes == checkpoint {
			voters = append(voters, feed)
		}
	}
	if len(voters) < p.threshold {
		return false
	}

	bySigner := map[common.Address]protocol.Signature{} // Two feeds may serve one key's signature, and it counts once.
	for _, feed := range voters {
		f := p.feeds[feed]
		v := f.votes[at]
		if signed := v.SignedCheckpoint; v.signer == (common.Address{}) {
			signer, err := p.route.Verify(p.epoch, p.signers, signed)
			if err != nil {
				f.reject(err)
				continue
			}
			v.signer = signer
			f.votes[at] = v
		}
		bySigner[v.signer] = v.Signature
	}
	if len(bySigner) < p.threshold {
		return false
	}

	a := &attestation{checkpoint: checkpoint, formedAt: p.now}
	_, a.isOfLane = checkpoint.OnlyLane()
	for _, signer := range slices.SortedFunc(maps.Keys(bySigner), common.Address.Cmp)[:p.threshold] {
		signature := bySigner[signer]
		a.signatures = append(a.signatures, signature[:]...)
	}
	p.attested = append(p.attested, a)
	// Height checkpoints pile up while a cap holds one lane. The newest covers all that the older ones do,
	// but a source node that lags reaches the oldest first.
	if heights := slices.DeleteFunc(slices.Clone(p.attested), func(a *attestation) bool { return a.isOfLane }); len(heights) > maxHeld {
		p.discard(heights[maxHeld/2:][:1])
	}
	return true
}

// query returns what to ask a feed for next.
func (p *signaturePool) query(feed int) protocol.FeedQuery {
	f := p.feed(feed)
	f.beginPassIfDue(p.now)
	query := protocol.FeedQuery{After: max(p.newest(), f.after), Beyond: new(p.consumed.Counts()), Lanes: new(counts)}
	isAttested := map[place]bool{}
	for _, a := range p.attested {
		isAttested[placeOf(a.checkpoint)] = true
	}

	for lane, cursor := range p.consumed {
		query.Lanes[lane] = math.MaxInt64 // This asks for none.
		for count := cursor.Count; p.size > 0; {
			next := count - count%p.size + p.size
			if next > cursor.Count+p.span {
				break
			}
			if at := (place{lane, next}); !isAttested[at] && !f.hasRead(at) {
				query.Lanes[lane] = count
				break
			}
			count = next
		}
	}
	return query
}

// beyond returns the attestations past a count in a lane, in ascending order. Among those at one count, the newest
// is first, which the other lanes are likely to share.
func (p *signaturePool) beyond(lane int, count uint64) []*attestation {
	found := slices.DeleteFunc(slices.Clone(p.attested), func(a *attestation) bool { return a.count(lane) <= count })
	slices.SortStableFunc(found, func(a, b *attestation) int {
		return cmp.Or(cmp.Compare(a.count(lane), b.count(lane)), cmp.Compare(b.checkpoint.Total(), a.checkpoint.Total()))
	})
	return found
}

// signed returns how far each lane has been signed or consumed.
func (p *signaturePool) signed() (furthest counts) {
	for lane, cursor := range p.consumed {
		furthest[lane] = cursor.Count
		for _, a := range p.attested {
			furthest[lane] = max(furthest[lane], a.count(lane))
		}
	}
	return furthest
}

func (p *signaturePool) discard(attestations []*attestation) {
	p.attested = slices.DeleteFunc(p.attested, func(a *attestation) bool { return slices.Contains(attestations, a) })
}

// newest returns the Total of the newest height checkpoint with a quorum, which covers all that older ones do. The cursors'
// Total says nothing of the kind: lane checkpoints can take one lane past a height that another lane still needs.
func (p *signaturePool) newest() (total uint64) {
	for _, a := range p.attested {
		if !a.isOfLane {
			total = max(total, a.checkpoint.Total())
		}
	}
	return total
}

// isAhead reports whether a checkpoint has entries to deliver, and is not a lane checkpoint beyond the span.
func (p *signaturePool) isAhead(checkpoint protocol.Checkpoint) bool {
	lane, isOfLane := checkpoint.OnlyLane()
	return !checkpoint.Within(p.consumed) && (!isOfLane || checkpoint[lane].Count <= p.consumed[lane].Count+p.span)
}

// wanted returns a test of whether a checkpoint still needs signatures.
func (p *signaturePool) wanted() func(protocol.Checkpoint) bool {
	newest, isAttested := p.newest(), map[protocol.Checkpoint]bool{}
	for _, a := range p.attested {
		isAttested[a.checkpoint] = true
	}
	return func(checkpoint protocol.Checkpoint) bool {
		if lane, isOfLane := checkpoint.OnlyLane(); isOfLane {
			return p.isAhead(checkpoint) && checkpoint[lane].Count%p.size == 0 && !isAttested[checkpoint]
		}
		return p.isAhead(checkpoint) && checkpoint.Total() > newest
	}
}

func (p *signaturePool) dropUnwantedVotes() {
	isWanted := p.wanted()
	for _, f := range p.feeds {
		maps.DeleteFunc(f.votes, func(_ place, v vote) bool { return !isWanted(v.Lanes) })
	}
}
