package reading

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// View is one ledger as of one block. Its Bridge and nodes hide the Ledger's, so all that is read through it is true of
// that block.
type View struct {
	*Ledger
	bridge.Bridge
	// Nodes is a Guesser only if the view is Behind.
	Nodes ethrpc.Nodes
	Head  ethrpc.Header
	// Unpinned is nodes without the check that an answer is of head's branch, which is good enough for an estimate.
	Unpinned ethrpc.Nodes

	// Behind is why the view is good only for what is final, and for sending.
	Behind error
	// IsAlone means that most of the nodes did not agree on a block, and the one that gave it may be lying. The view is then
	// good only for sending.
	IsAlone bool

	states   Memo[struct{}, LedgerState]
	rules    Memo[struct{}, protocol.Confirmations]
	funds    Memo[common.Address, Funds]
	Pages    Memo[page, logged]
	links    Memo[common.Address, ChainEnd]
	chains   Memo[common.Address, ChainEnds]
	Tallies  Memo[EntryID, bridge.Tally] // of the outbox
	features Memo[struct{}, bridge.Features]
	others   Memo[*Ledger, *View]
	headers  Memo[uint64, ethrpc.Header]
	// Receipts has a *receipt by its transaction. One can take megabytes, so a read that a reorg interrupts keeps them for its next view.
	Receipts *sync.Map
}

// LedgerState is the state of one ledger's contracts.
type LedgerState struct {
	bridge.Status
	Books    bridge.Books
	MintStop bridge.MintStop
	// RepairMark is what a signed order or a linked batch must name.
	RepairMark common.Hash
}

// At returns the ledger as of a block, as most of the listed nodes show it.
func (l *Ledger) At(head ethrpc.Header) *View { return l.Through(l.Nodes, head) }

// Through is At for any nodes of the ledger. If they guess, the caller must set Behind.
func (l *Ledger) Through(unpinned ethrpc.Nodes, head ethrpc.Header) *View {
	nodes := ethrpc.Linked(unpinned, head)
	return &View{
		Ledger: l, Bridge: bridge.Bridge{RPC: nodes, End: l.End}, Nodes: nodes, Head: head, Unpinned: unpinned, Receipts: new(sync.Map),
		Behind: l.Named(ethrpc.Behind(head, 0, l.MaxHeadAge, time.Now())),
	}
}

// Look returns the ledger as of the newest block that most of its nodes have.
func (l *Ledger) Look(ctx context.Context) (*View, error) {
	head, err := l.Nodes.Head(ctx)
	if err != nil {
		return nil, l.Named(err)
	}
	return l.At(head), nil
}

// LookAnyway is Look, but where most nodes give no block it takes the word of those that are left. The view is then behind.
func (l *Ledger) LookAnyway(ctx context.Context) (*View, error) {
	v, doubt := l.Look(ctx)
	if doubt == nil {
		return v, nil
	}
	head, err := l.Nodes.BestEffort().Head(ctx)
	if err != nil {
		return nil, doubt
	}
	v = l.Through(l.Nodes.BestEffort(), head)
	// Of two listed nodes each must be honest, so one is believed about what is final while the other is out of reach.
	v.Behind, v.IsAlone = doubt, l.Nodes.Size() > 2 || !HasReason(doubt, ethrpc.TooFew)
	return v, nil
}

// Named adds the ledger's name to an error, if there is one.
func (l *Ledger) Named(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", l.Title, err)
}

// State reads the contracts' state once.
func (v *View) State(ctx context.Context) (LedgerState, error) {
	return v.states.Get(ctx, struct{}{}, func() (s LedgerState, err error) {
		if s.Status, s.Books, err = v.StatusAndBooks(ctx, v.Head.Hash); err == nil {
			s.MintStop, err = v.MintStop(ctx, v.Side, s.Books, v.Head.Hash)
		}
		if err == nil {
			s.RepairMark, err = v.RepairMark(ctx, s.Status, v.Head.Hash)
		}
		if err == nil {
			err = v.ReadFeeMark(ctx, &s.Status, v.Head.Hash)
		}
		if err == nil && !v.IsAlone {
			v.LastStatus.Store(new(s.Status))
		}
		return s, v.Named(err)
	})
}

// Rule reads what is final once.
func (v *View) Rule(ctx context.Context) (protocol.Confirmations, error) {
	return v.rules.Get(ctx, struct{}{}, func() (rule protocol.Confirmations, _ error) {
		state, err := v.State(ctx)
		if err != nil {
			return rule, err
		}
		rule, err = v.Finality(ctx, state.Status, v.Head.Number)
		return rule, v.Named(err)
	})
}

// Header reads a block of the view's branch once.
func (v *View) Header(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return v.headers.Get(ctx, number, func() (ethrpc.Header, error) {
		header, err := v.RPC.HeaderByNumber(ctx, number)
		return header, v.Named(err)
	})
}

// Follows reports whether a block is the view's, or an ancestor of it.
func (v *View) Follows(ctx context.Context, block ethrpc.Header) (bool, error) {
	if block.Hash == (common.Hash{}) || block.Number+1 >= v.Head.Number {
		return block.Hash == v.Head.Hash || block.Hash == v.Head.Parent, nil
	}
	header, err := v.Header(ctx, block.Number)
	return header.Hash == block.Hash, err
}

// Inquiry is some questions, and what to do with their answers.
type Inquiry struct {
	questions []bridge.Question
	take      func(answers [][]byte) error
}

// inquire makes some inquiries at a block, in as few requests as they fit.
func (v *View) inquire(ctx context.Context, at common.Hash, inquiries ...Inquiry) error {
	var questions []bridge.Question
	for _, one := range inquiries {
		questions = append(questions, one.questions...)
	}
	answers, err := bridge.Bundle(ctx, v.RPC, at, questions...)
	for i := 0; err == nil && i < len(inquiries); i++ {
		count := len(inquiries[i].questions)
		answers, err = answers[count:], inquiries[i].take(answers[:count])
	}
	return err
}

// Words returns the words of the answers to some questions, all of which must be answered.
func (v *View) Words(ctx context.Context, questions ...bridge.Question) ([]common.Hash, error) {
	answers, err := bridge.Bundle(ctx, v.RPC, v.Head.Hash, questions...)
	if err != nil {
		return nil, err
	}
	var words []common.Hash
	for i, answer := range answers {
		if answer == nil {
			return nil, fmt.Errorf("there is no contract at %s that answers as it should; %w", questions[i].To, bridge.ErrOtherContract)
		}
		for word := range slices.Chunk(answer, common.HashLength) {
			words = append(words, common.Hash(word))
		}
	}
	return words, nil
}

// Amount calls a view function that returns a number of tokens.
func (v *View) Amount(ctx context.Context, contract common.Address, input []byte) (protocol.Amount, error) {
	words, err := v.Words(ctx, bridge.Word(contract, input))
	if err != nil {
		return 0, err
	}
	return AmountOf(words[0][:]), nil
}

// Views holds a view of each ledger, by side.
type Views [len(protocol.Sides)]*View

// Behind returns why either view is good only for what is final, or nil.
func (both Views) Behind() error {
	return cmp.Or(both[protocol.Ashgrove].Behind, both[protocol.Brindle].Behind)
}

// Hearsay returns an error if a view rests on a node that may be lying.
func (both Views) Hearsay() error {
	for _, v := range both {
		if v.IsAlone {
			return v.Behind
		}
	}
	return nil
}

// AsOf names the views' blocks.
func (both Views) AsOf() transfer.AsOf {
	block := func(v *View) transfer.Block {
		return transfer.Block{Number: v.Head.Number, Hash: v.Head.Hash, Time: v.Head.Time}
	}
	return transfer.NewAsOf(block(both[protocol.Ashgrove]), block(both[protocol.Brindle]))
}

// Together runs tasks that make requests at the same time. It returns the error of the first in the list that failed.
func (both Views) Together(ctx context.Context, tasks ...ethrpc.Task) error {
	failures, _ := ethrpc.Each(ctx, both[protocol.Ashgrove].RPC, len(tasks), func(ctx context.Context, i int) (error, error) {
		return tasks[i](ctx), nil
	})
	return cmp.Or(failures...)
}

// HasReason reports whether the nodes could not tell, for that reason.
func HasReason(err error, reason ethrpc.Reason) bool { return ethrpc.ReasonOf(err) == reason }
