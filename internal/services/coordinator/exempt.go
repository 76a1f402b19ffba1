package coordinator

import (
	"context"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// maxAsked bounds the words of void marks, and the recipients, that one read asks about.
const maxAsked = 256

var errUnanswered = errors.New("the node gave no answer about void entries or refused recipients")

// exemptions say which of a window's entries need less room than their amount. An entry that they miss waits for room that it will not use.
type exemptions struct {
	// voids has the marks of the chunks before voidsRead that have any. Only a repair changes them, and that empties the window.
	voids     map[uint64]*big.Int
	voidsRead uint64
	// refused has the recipients whose deposits will be refunded, as of the block refusedAt.
	refused   map[common.Address]bool
	refusedAt common.Hash
}

// need is the room that an entry takes: under each cap, and of what the token lets the bridge mint.
type need struct{ daily, burst, mint protocol.Amount }

// need is the inbox's rule, in a block with that timestamp.
func (w *window) need(number, time, latestDeadline uint64) need {
	switch entry := w.entry(number); {
	case len(w.voids) > 0 && protocol.IsMarked(w.voids[protocol.ChunkOf(number)], number):
		return need{}
	case entry.isExpiredAt(time, latestDeadline):
		return need{burst: entry.Amount}
	case len(w.refused) > 0 && w.refused[entry.Recipient] && entry.Kind != protocol.FastDeposit: // A filler may be minted that one.
		return need{daily: entry.Amount, burst: entry.Amount}
	default:
		return need{entry.Amount, entry.Amount, entry.Amount}
	}
}

// readVoids reads the marks of the chunks that a lane's window has reached, on a bridge that has had a repair.
func (r *Relayer) readVoids(ctx context.Context, lane int) read {
	w, epoch := &r.source.windows[lane], r.status.Epoch
	next := func() uint64 { return max(w.voidsRead, protocol.ChunkOf(w.cursor.Count+1)) }
	first := next()
	var questions []bridge.Question
	for chunk := first; epoch > 0 && chunk <= protocol.ChunkOf(w.end()+1) && len(questions) < maxAsked; chunk++ {
		questions = append(questions, bridge.Word(r.destination.Inbox, bridge.Inbox.PackVoids(uint8(lane), chunk)))
	}
	return r.askDestination(ctx, questions, func(words []*big.Int) {
		if r.status.Epoch != epoch || next() < first {
			return // The window has been emptied since.
		}
		for i, marks := range words {
			if marks.Sign() != 0 {
				if w.voids == nil {
					w.voids = map[uint64]*big.Int{}
				}
				w.voids[first+uint64(i)] = marks
			}
		}
		w.voidsRead = first + uint64(len(words))
	})
}

// readRefusals asks, at each head, which of a lane's next deposits the token refuses, while it lets the bridge mint too little for them.
func (r *Relayer) readRefusals(ctx context.Context, lane int) read {
	w, head := &r.source.windows[lane], r.head.Hash
	entries := w.entries[:min(len(w.entries), maxAsked)]
	var total protocol.Amount
	for i := range entries {
		total += entries[i].Amount
	}
	if total <= r.mintRoom {
		w.refused = nil
		return nil
	}
	var recipients []common.Address
	var questions []bridge.Question
	isKnown := w.refusedAt == head
	for i := range entries {
		_, wasAsked := w.refused[entries[i].Recipient]
		isKnown, recipients = isKnown && wasAsked, append(recipients, entries[i].Recipient)
	}
	for i := 0; i < len(recipients) && !isKnown; i++ {
		questions = append(questions, bridge.Word(r.destination.Custodian, bridge.Mint.PackRefused(recipients[i])))
	}
	return r.askDestination(ctx, questions, func(words []*big.Int) {
		w.refused, w.refusedAt = map[common.Address]bool{}, head
		for i, word := range words {
			w.refused[recipients[i]] = word.Sign() != 0
		}
	})
}

// askDestination returns a read of one word for each question, at the head, or nil if there is no question.
func (r *Relayer) askDestination(ctx context.Context, questions []bridge.Question, apply func(words []*big.Int)) read {
	if len(questions) == 0 {
		return nil
	}
	node, head := r.destination.RPC, r.head.Hash
	return func() func() error {
		answers, err := bridge.Bundle(ctx, node, head, questions...)
		return func() error {
			if err != nil {
				return err
			}
			if slices.ContainsFunc(answers, func(answer []byte) bool { return answer == nil }) {
				return errUnanswered
			}
			words := make([]*big.Int, len(answers))
			for i, answer := range answers {
				words[i] = new(big.Int).SetBytes(answer)
			}
			apply(words)
			r.rehearsal = rehearsal{} // A standby's plan may go further now.
			return nil
		}
	}
}
