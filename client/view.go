package client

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

// view is one ledger as of one block. Its Bridge and nodes hide the endpoint's, so all that is read through it is true of
// that block.
type view struct {
	*endpoint
	bridge.Bridge
	nodes *ethrpc.Quorum
	head  ethrpc.Header
	// unpinned is nodes without the check that an answer is of head's branch, which is good enough for an estimate.
	unpinned *ethrpc.Quorum

	// behind is why the view is good only for what is final, and for sending.
	behind error
	// isAlone means that most of the nodes did not agree on a block, and the one that gave it may be lying. The view is then
	// good only for sending.
	isAlone bool

	states  memo[struct{}, ledgerState]
	rules   memo[struct{}, protocol.Confirmations]
	funds   memo[common.Address, funds]
	pages   memo[page, logged]
	links   memo[common.Address, ChainEnd]
	tallies memo[entryID, bridge.Tally] // of the outbox
	headers memo[uint64, ethrpc.Header]
	// receipts has a *receipt by its transaction. One can take megabytes, so a read that a reorg interrupts keeps them for its next view.
	receipts *sync.Map
}

// ledgerState is the state of one ledger's contracts.
type ledgerState struct {
	bridge.Status
	books    bridge.Books
	mintStop bridge.MintStop
	// repairMark is what a signed order or a linked batch must name.
	repairMark common.Hash
}

// at returns the ledger as of a block, as most of the listed nodes show it.
func (l *endpoint) at(head ethrpc.Header) *view { return l.through(l.nodes, head) }

func (l *endpoint) through(unpinned *ethrpc.Quorum, head ethrpc.Header) *view {
	nodes := unpinned.Linked(head)
	return &view{
		endpoint: l, Bridge: bridge.Bridge{RPC: nodes, End: l.End}, nodes: nodes, head: head, unpinned: unpinned, receipts: new(sync.Map),
		behind: l.named(ethrpc.Behind(head, 0, l.maxHeadAge, time.Now())),
	}
}

// look returns the ledger as of the newest block that most of its nodes have.
func (l *endpoint) look(ctx context.Context) (*view, error) {
	head, err := l.nodes.Head(ctx)
	if err != nil {
		return nil, l.named(err)
	}
	return l.at(head), nil
}

// lookAnyway is look, but where most nodes give no block it takes the word of those that are left. The view is then behind.
func (l *endpoint) lookAnyway(ctx context.Context) (*view, error) {
	v, doubt := l.look(ctx)
	if doubt == nil {
		return v, nil
	}
	head, err := l.nodes.BestEffort().Head(ctx)
	if err != nil {
		return nil, doubt
	}
	v = l.through(l.nodes.BestEffort(), head)
	// Of two listed nodes each must be honest, so one is believed about what is final while the other is out of reach.
	v.behind, v.isAlone = doubt, l.nodes.Size() > 2 || !hasReason(doubt, ethrpc.TooFew)
	return v, nil
}

// named adds the ledger's name to an error, if there is one.
func (l *endpoint) named(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", l.name, err)
}

// state reads the contracts' state once.
func (v *view) state(ctx context.Context) (ledgerState, error) {
	return v.states.get(ctx, struct{}{}, func() (s ledgerState, err error) {
		if s.Status, s.books, err = v.StatusAndBooks(ctx, v.head.Hash); err == nil {
			s.mintStop, err = v.MintStop(ctx, v.side, s.books, v.head.Hash)
		}
		if err == nil {
			s.repairMark, err = v.RepairMark(ctx, s.Status, v.head.Hash)
		}
		if err == nil && !v.isAlone {
			v.lastStatus.Store(new(s.Status))
		}
		return s, v.named(err)
	})
}

// rule reads what is final once.
func (v *view) rule(ctx context.Context) (protocol.Confirmations, error) {
	return v.rules.get(ctx, struct{}{}, func() (rule protocol.Confirmations, _ error) {
		state, err := v.state(ctx)
		if err != nil {
			return rule, err
		}
		rule, err = v.Finality(ctx, state.Status, v.head.Number)
		return rule, v.named(err)
	})
}

// header reads a block of the view's branch once.
func (v *view) header(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return v.headers.get(ctx, number, func() (ethrpc.Header, error) {
		header, err := v.RPC.HeaderByNumber(ctx, number)
		return header, v.named(err)
	})
}

// follows reports whether a block is the view's, or an ancestor of it.
func (v *view) follows(ctx context.Context, block ethrpc.Header) (bool, error) {
	if block.Hash == (common.Hash{}) || block.Number+1 >= v.head.Number {
		return block.Hash == v.head.Hash || block.Hash == v.head.Parent, nil
	}
	header, err := v.header(ctx, block.Number)
	return header.Hash == block.Hash, err
}

// inquiry is some questions, and what to do with their answers.
type inquiry struct {
	questions []bridge.Question
	take      func(answers [][]byte) error
}

// inquire makes some inquiries at a block, in as few requests as they fit.
func (v *view) inquire(ctx context.Context, at common.Hash, inquiries ...inquiry) error {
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

// words returns the words of the answers to some questions, all of which must be answered.
func (v *view) words(ctx context.Context, questions ...bridge.Question) ([]common.Hash, error) {
	answers, err := bridge.Bundle(ctx, v.RPC, v.head.Hash, questions...)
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

// amount calls a view function that returns a number of tokens.
func (v *view) amount(ctx context.Context, contract common.Address, input []byte) (protocol.Amount, error) {
	words, err := v.words(ctx, bridge.Word(contract, input))
	if err != nil {
		return 0, err
	}
	return amountOf(words[0][:]), nil
}

// views holds a view of each ledger, by side.
type views [len(protocol.Sides)]*view

func (both views) behind() error {
	return cmp.Or(both[protocol.Ashgrove].behind, both[protocol.Brindle].behind)
}

// hearsay returns an error if a view rests on a node that may be lying.
func (both views) hearsay() error {
	for _, v := range both {
		if v.isAlone {
			return v.behind
		}
	}
	return nil
}

func (both views) asOf() transfer.AsOf {
	block := func(v *view) transfer.Block {
		return transfer.Block{Number: v.head.Number, Hash: v.head.Hash, Time: v.head.Time}
	}
	return transfer.NewAsOf(block(both[protocol.Ashgrove]), block(both[protocol.Brindle]))
}

// together runs tasks that make requests at the same time. It returns the error of the first in the list that failed.
func (both views) together(ctx context.Context, tasks ...ethrpc.Task) error {
	failures, _ := ethrpc.Each(ctx, both[protocol.Ashgrove].RPC, len(tasks), func(ctx context.Context, i int) (error, error) {
		return tasks[i](ctx), nil
	})
	return cmp.Or(failures...)
}

func hasReason(err error, reason ethrpc.Reason) bool { return ethrpc.ReasonOf(err) == reason }
