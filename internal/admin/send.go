package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/internal/txmgr"
)

const (
	// bumpAfter is how many blocks a transaction may wait before its fee is bumped.
	bumpAfter = 3
	// idleBumpAfter is how long it may wait on a ledger that idles, where it may be all that could cause a block.
	idleBumpAfter = 15 * time.Second
	// maxNonces is how many nonces a call tries while other transactions of its key take them.
	maxNonces = 8
	// searchWithin is the most that the search of blocks for a pause or a cancellation can delay its next transaction.
	searchWithin = time.Second
	// stateWait is how long a search waits for the state of an old block.
	stateWait = time.Minute
)

// sendInOrder returns once every call has succeeded in a block. If a reorg drops one, it is sent again before those after it.
func (o Options) sendInOrder(ctx context.Context, calls []Call) (txs []*pendingTx, _ error) {
	for _, call := range calls {
		// SECURITY: through nodes that lag, this could be the very transaction that an earlier command sent, and get its receipt.
		// The contracts ignore what follows a call's arguments, but hash all of a timelocked call's data. So those differ in their access list.
		tx := &pendingTx{call: call}
		if call.timelock == nil {
			tx.call.Data = append(slices.Clip(call.Data), rand.Text()[:8]...)
		} else {
			tx.mark = types.AccessList{{Address: common.BytesToAddress([]byte(rand.Text()))}}
		}
		err := o.start(ctx, tx)
		// Another command with this key may have got a transaction into a block since the nonce was read.
		for call.mayRepeat && ethrpc.IsNonceUsed(err) && tx.nonces < maxNonces && service.Sleep(ctx, pollEvery) {
			err = o.start(ctx, tx)
		}
		// SECURITY: the nonce may have gone to this very call, and its receipt may be late. So it is followed as if it had been accepted.
		mayBeSent := ethrpc.IsNonceUsed(err) && len(tx.sent) > 0 && !call.mayRepeat || errors.Is(err, errNoReceipt)
		if err != nil && !mayBeSent {
			return nil, tx.wrap(err)
		}
		txs = append(txs, tx)
		if err := o.follow(ctx, txs, false); err != nil {
			return nil, err
		}
	}
	return txs, nil
}

func (o Options) sendAndSettle(ctx context.Context, calls []Call) error {
	txs, err := o.sendInOrder(ctx, calls)
	if err != nil || !o.UntilFinal || len(txs) == 0 {
		return err
	}
	o.say("Waiting for finality.")
	return o.follow(ctx, txs, true)
}

func (o Options) sendTogether(ctx context.Context, calls []Call) error {
	var sending sync.WaitGroup
	failures := make([]error, len(calls))
	o.Out = &lockedWriter{to: o.Out}
	for i, call := range calls {
		sending.Go(func() { failures[i] = o.sendAndSettle(ctx, []Call{call}) })
	}
	sending.Wait()
	return errors.Join(failures...)
}

type lockedWriter struct {
	mu sync.Mutex
	to io.Writer
}

func (w *lockedWriter) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.to.Write(text)
}

// tip is a ledger's newest block, as far as its nodes can tell.
type tip struct {
	branch ethrpc.Client
	head   ethrpc.Header
	// view links blocks and the tag to head, even if branch does not. Only for hearsay is it no ethrpc.View.
	view ethrpc.Client
	// final is the newest block that no allowed reorg can replace. Nodes that are behind can only make it too low.
	final uint64
	// isDisputed means that the nodes are on different branches.
	isDisputed bool
}

// isHearsay reports whether the tip is one node's word, because most are out of reach or differ.
func (t tip) isHearsay() bool { return t.isDisputed || ethrpc.MayHaveLiar(t.branch) }

func (c *Contract) readTip(ctx context.Context, withFinality bool) (t tip, doubt, err error) {
	t.branch, t.head, doubt, err = c.latest(ctx)
	if why, ok := errors.AsType[*ethrpc.CannotTellError](doubt); ok {
		t.isDisputed = why.Reason == ethrpc.Split
	}
	t.view = t.branch
	if _, isView := t.view.(*ethrpc.View); !isView && !t.isHearsay() { // One of two nodes is out of reach.
		t.view = ethrpc.Unchecked(t.branch, t.head)
	}
	if err != nil || !withFinality {
		return t, doubt, err
	}
	r := c.readAt(ctx, t.view, t.head, nil)
	if r.err != nil {
		return t, doubt, r.err
	}
	rule, err := r.branch.Finality(ctx, r.status, t.head.Number)
	t.final = t.head.Number + 1 - min(rule.Deepest(), t.head.Number+1)
	return t, doubt, err
}

// holds reports whether a block is on the tip's branch.
func (t tip) holds(ctx context.Context, number uint64, hash common.Hash) (bool, error) {
	if number > t.head.Number {
		return false, nil
	}
	header, err := ethrpc.LinkedHeader(ctx, t.view, number, t.head.Number-number)
	return err == nil && header.Hash == hash, err
}

// patience returns a function that says why a wait goes on, at most once a minute for each ledger.
func (o Options) patience() func(*Contract, error) {
	said := map[*Contract]time.Time{}
	return func(contract *Contract, why error) {
		if why != nil && time.Since(said[contract]) > time.Minute {
			said[contract] = time.Now()
			o.say("Still trying: %v", contract.wrap(why))
		}
	}
}

// awaitPremises waits until the blocks that a proposal was read at are final. It reports whether a reorg replaced one instead.
func (o Options) awaitPremises(ctx context.Context, proposal Proposal) (replaced bool, _ error) {
	if !o.UntilFinal || o.Key == nil {
		return false, nil
	}
	explain := o.patience()
	for _, premise := range proposal.premises {
		for said := false; ; said = true {
			t, doubt, err := premise.contract.readTip(ctx, true)
			if err == nil && !t.isHearsay() && t.head.Number >= premise.block.Number {
				var holds bool
				if holds, err = t.holds(ctx, premise.block.Number, premise.block.Hash); err == nil && (!holds || t.final >= premise.block.Number) {
					replaced = replaced || !holds
					break
				}
			}
			if !said {
				o.say("%s: waiting until block %d is final.", premise.contract.Side, premise.block.Number)
			}
			if explain(premise.contract, cmp.Or(err, doubt)); !service.Sleep(ctx, pollEvery) {
				return false, fmt.Errorf("%s: block %d is not final yet: %w", premise.contract.Side, premise.block.Number, ctx.Err())
			}
		}
	}
	return replaced, nil
}

// follow returns once all the transactions are in blocks, or in final ones. It always attends to the first that is not.
func (o Options) follow(ctx context.Context, txs []*pendingTx, untilFinal bool) error {
	explain := o.patience()
	for {
		var waiting *pendingTx
		tips := map[*Contract]tip{}
		for _, tx := range txs {
			contract := tx.call.Contract
			// An earlier call can hold up only those of its own ledger.
			if tx.isFinal || !untilFinal && contract != txs[len(txs)-1].call.Contract {
				continue
			}
			t, known := tips[contract]
			var doubt, err error
			if !known {
				t, doubt, err = contract.readTip(ctx, untilFinal)
				tips[contract] = t
			}
			if err == nil {
				err = o.advance(ctx, tx, t)
			}
			// Once a transaction may be in a mempool, a transient error is no reason to give up.
			if _, isFatal := errors.AsType[fatalError](err); isFatal {
				return tx.wrap(err)
			}
			if explain(contract, cmp.Or(err, doubt)); err != nil || tx.receipt == nil || (tx.isHearsay || t.isHearsay()) && !o.goesOn {
				waiting = tx
				break
			}
			if tx.isFinal = untilFinal && tx.receipt.Block <= t.final; untilFinal && !tx.isFinal {
				waiting = cmp.Or(waiting, tx)
			}
		}
		if waiting == nil {
			return nil
		}
		if !service.Sleep(ctx, pollEvery) {
			last := waiting.sent[len(waiting.sent)-1]
			return waiting.wrap(fmt.Errorf("transaction %s is unconfirmed; check with `trestle admin status`: %w", last.Hash, ctx.Err()))
		}
	}
}

// fatalError ends the wait for a call.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

// pendingTx is one call, with every transaction that has been sent for it.
type pendingTx struct {
	call   Call
	gas    uint64
	sender *txmgr.Sender
	sent   []txmgr.Sent
	nonces int
	// mark is a random address, which sets a timelocked call's transactions apart from those of every other command.
	mark types.AccessList
	// refused are those whose send failed. A node that gave no reply may have taken one, so blocks are searched for them too.
	refused []txmgr.Sent
	// began is the head at which the first nonce was read, and foundIn the last block that was seen to list one of sent.
	began, foundIn ethrpc.Header
	searched       map[common.Hash]common.Hash // the parent of each block that lists none of sent
	statelessSince time.Time                   // when a search first failed to read an old state
	since          moment                      // the head at the last send, or when the nonce last looked wrong
	suspect        bool                        // The last look found the nonce used, or the one before it unused.
	receipt        *ethrpc.Receipt
	// isHearsay means that one node gave the receipt alone. That is enough to stop sending, and not to report.
	isHearsay bool
	isFinal   bool
}

// moment is a ledger's height, and when it was seen.
type moment struct {
	block uint64
	at    time.Time
}

func (c *Contract) momentOf(head ethrpc.Header) moment { return moment{head.Number, c.now()} }

// hasWaited reports whether a transaction that has been pending since a moment is stuck.
func (c *Contract) hasWaited(since moment, head ethrpc.Header) bool {
	return head.Number >= since.block+bumpAfter || c.Fresh.MayIdle() && c.now().Sub(since.at) >= idleBumpAfter
}

func (tx *pendingTx) wrap(err error) error {
	return fmt.Errorf("%s: %s: %w", tx.call.Contract.Side, tx.call.Summary, err)
}

// advance looks for a call's receipt on the tip's branch. Without one, it sends the call again with a higher fee whenever it has
// waited for too long.
func (o Options) advance(ctx context.Context, tx *pendingTx, t tip) error {
	contract := tx.call.Contract
	if tx.isHearsay {
		tx.receipt, tx.isHearsay = nil, false
	}
	if tx.receipt != nil {
		if holds, err := t.holds(ctx, tx.receipt.Block, tx.receipt.BlockHash); holds || err != nil {
			return err
		}
		o.say("%s: block %d is gone, and with it the call to %s", tx.call.Contract.Side, tx.receipt.Block, tx.call.Summary)
		tx.receipt, tx.since, tx.suspect = nil, contract.momentOf(t.head), false
	}
	if err := o.findReceipt(ctx, tx, t); err != nil || tx.receipt != nil || !contract.hasWaited(tx.since, t.head) {
		return err
	}

	included, err := tx.sender.Observe(ctx, t.head)
	switch nonce := tx.sent[len(tx.sent)-1].Nonce; {
	case err != nil:
		return err
	case included == nonce:
		return tx.bump(ctx, t.head)
	case !tx.suspect: // The receipt may be late, or a transaction that a reorg removed may come back.
		tx.since, tx.suspect = contract.momentOf(t.head), true
		return nil
	case included < nonce && tx.call.staysBehind:
		// SECURITY: if it stayed in the mempool, it would follow whatever the key sends next.
		_, err := tx.sender.Replace(ctx, nonce, o.Key.Address(), nil, tx.gas)
		if err != nil {
			err = fmt.Errorf("it could not be withdrawn, so pause again first: %w", err)
		}
		return fatalError{errors.Join(errors.New("a reorg has dropped an earlier transaction of this key, and this one was behind it: "+
			"see in `trestle admin status` what is missing, run that command again, and then this one"), err)}
	case included < nonce:
		o.say("%s: a reorg has dropped an earlier transaction of this key. All that wait before this call are being replaced, and one may be a pause: "+
			"see in `trestle admin status` what is missing, and run that command again", contract.Side)
		return tx.fillGap(ctx, t.head, included, nonce)
	case tx.nonces >= maxNonces:
		return cmp.Or(o.checkUnmade(ctx, tx, t), error(fatalError{errors.New("other transactions of this key keep taking its nonce")}))
	}
	// Two commands may share a key, as `cancel-all --watch` and `replace` do while a stolen admin is removed.
	return o.start(ctx, tx)
}

// fillGap puts empty transactions in the place of an earlier command's, which a reorg has dropped and nobody sends again.
//
// SECURITY: if the call moved to the first free nonce instead, its old copy would stay in the mempool, and undo a later command.
func (tx *pendingTx) fillGap(ctx context.Context, head ethrpc.Header, included, nonce uint64) error {
	tx.since = tx.call.Contract.momentOf(head)
	tx.sender.BumpFee()
	// SECURITY: the lowest nonce comes last, since it releases whatever still waits above it, such as a resume. A pause undoes that.
	for above := nonce; above > included; above-- {
		if _, err := tx.sender.Replace(ctx, above-1, tx.sender.Address(), nil, tx.gas); err != nil && !tx.call.overtakes {
			return err
		}
	}
	sent, err := tx.sender.Replace(ctx, nonce, tx.call.To, tx.call.Data, tx.gas)
	if err == nil {
		tx.sent, tx.suspect = append(tx.sent, sent), false
	}
	return err
}

func (o Options) findReceipt(ctx context.Context, tx *pendingTx, t tip) error {
	var reverted, failure error
	for _, sent := range tx.sent {
		receipt, err := t.branch.Receipt(ctx, sent.Hash)
		holds := false
		if err == nil {
			holds, err = t.holds(ctx, receipt.Block, receipt.BlockHash)
		}
		switch {
		case holds && t.isHearsay():
			tx.receipt, tx.isHearsay = &receipt, true
			return nil
		case holds && receipt.Succeeded:
			tx.receipt = &receipt
			o.say("%s: done in block %d, transaction %s: %s", tx.call.Contract.Side, receipt.Block, sent.Hash, tx.call.Summary)
			// SECURITY: it is not replaced, since whatever has that nonce by now would go with it, and that may be a pause.
			if last := tx.sent[len(tx.sent)-1]; last.Nonce > sent.Nonce {
				o.say("%s: transaction %s is a copy of that call, and may make it again, even after this key's next command: "+
					"check with `trestle admin status`", tx.call.Contract.Side, last.Hash)
			}
			return nil
		case holds:
			reverted = fatalError{fmt.Errorf("transaction %s reverted in block %d: run this again to see why", sent.Hash, receipt.Block)}
		case !errors.Is(err, ethrpc.ErrNotFound):
			failure = cmp.Or(failure, err)
		}
	}
	return cmp.Or(failure, reverted)
}

var errNoReceipt = errors.New("the nodes give no receipt for it")

// checkUnmade returns nil if the tip's branch has none of a call's transactions. A call that may be repeated also gets nil if
// that is not known soon.
//
// SECURITY: a nonce that is used, with no receipt, may have gone to this very call. Only the blocks show that it has not.
func (o Options) checkUnmade(ctx context.Context, tx *pendingTx, t tip) error {
	if len(tx.sent) == 0 || tx.call.mayRepeat && (o.goesOn || t.isHearsay()) {
		return nil
	}
	search := tx.searchBlocks
	if tx.call.mayRepeat {
		search = tx.searchSoon
	}
	switch isFound, err := search(ctx, t); {
	case isFound:
		return fmt.Errorf("the call to %s is in block %d, but %w", tx.call.Summary, tx.foundIn.Number, errNoReceipt)
	case err != nil && !tx.call.mayRepeat:
		return fmt.Errorf("%w whether the call to %s was made, so it is not sent again: %w", ethrpc.ErrCannotTell, tx.call.Summary, err)
	}
	return nil
}

// searchSoon is searchBlocks within a time limit. If the blocks cannot be read in that time, the call's event may still show it.
func (tx *pendingTx) searchSoon(ctx context.Context, t tip) (isFound bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, searchWithin)
	defer cancel()
	logged := make(chan ethrpc.Header, 1)
	go func(call Call, sent []txmgr.Sent, from uint64) { logged <- t.findEvent(ctx, call, sent, from) }(tx.call, slices.Clone(tx.sent), tx.began.Number)
	isFound, err := tx.searchBlocks(ctx, t)
	if err == nil {
		cancel()
	}
	if block := <-logged; err != nil && block.Number > 0 {
		tx.foundIn = block
		return true, nil
	}
	return isFound, err
}

// findEvent returns the block of the tip's branch in which one of sent has left an event, or none. That proves nothing, since logs can be late.
func (t tip) findEvent(ctx context.Context, call Call, sent []txmgr.Sent, from uint64) (none ethrpc.Header) {
	query := ethereum.FilterQuery{
		Addresses: []common.Address{call.To}, FromBlock: new(big.Int).SetUint64(min(from, t.head.Number)), ToBlock: new(big.Int).SetUint64(t.head.Number),
	}
	if call.To == call.Contract.End.Bridge { // It logs every transfer too.
		query.Topics = [][]common.Hash{{endpoint.GetABI().Events["Paused"].ID}}
	}
	logs, err := t.view.Logs(ctx, query)
	if err != nil {
		return none
	}
	for _, log := range logs {
		if slices.ContainsFunc(sent, func(one txmgr.Sent) bool { return one.Hash == log.TxHash }) {
			if holds, _ := t.holds(ctx, log.BlockNumber, log.BlockHash); holds {
				return ethrpc.Header{Number: log.BlockNumber, Hash: log.BlockHash}
			}
		}
	}
	return none
}

// searchBlocks looks for the call's transactions from the tip back, until a block in which their nonces were still free.
// It reads no block twice. Otherwise each search that failed, or that outlasted its tip's state, would make the next one longer.
func (tx *pendingTx) searchBlocks(ctx context.Context, t tip) (isFound bool, _ error) {
	if tx.foundIn.Number > 0 {
		if holds, _ := t.holds(ctx, tx.foundIn.Number, tx.foundIn.Hash); holds {
			return true, nil
		}
	}
	ledger := tx.call.Contract.RPC
	lowest := slices.MinFunc(tx.sent, func(a, b txmgr.Sent) int { return cmp.Compare(a.Nonce, b.Nonce) }).Nonce
	for block := t.head; block.Hash != tx.began.Hash && block.Number > 0; {
		if parent, isSearched := tx.searched[block.Hash]; isSearched {
			block = ethrpc.Header{Number: block.Number - 1, Hash: parent}
			continue
		}
		if block.Number <= tx.began.Number { // A reorg has replaced that head, or the nodes have gone back.
			next, err := ethrpc.Median(ledger).Nonce(ctx, tx.sender.Address(), block.Hash)
			if err = tx.checkState(block, err); err != nil || next <= lowest {
				return false, err
			}
		}
		contents, err := ethrpc.ContentsOf(ctx, ledger, block.Hash)
		if err != nil {
			return false, fmt.Errorf("read block %d: %w", block.Number, err)
		}
		isListed := func(sent txmgr.Sent) bool { return slices.Contains(contents.Transactions, sent.Hash) }
		if i := slices.IndexFunc(tx.refused, isListed); i >= 0 && !slices.Contains(tx.sent, tx.refused[i]) {
			tx.sent = slices.Insert(tx.sent, 0, tx.refused[i]) // The last has the nonce that is being tried.
		}
		if slices.ContainsFunc(tx.sent, isListed) {
			tx.foundIn = block
			return true, nil
		}
		tx.searched[block.Hash] = contents.Parent
		block = ethrpc.Header{Number: block.Number - 1, Hash: contents.Parent}
	}
	return false, nil
}

// checkState makes an error fatal once the state that ends a search has been missing for stateWait. A pruned one never comes back.
func (tx *pendingTx) checkState(block ethrpc.Header, err error) error {
	switch {
	case err == nil:
		tx.statelessSince = time.Time{}
	case tx.statelessSince.IsZero():
		tx.statelessSince = time.Now()
	case time.Since(tx.statelessSince) > stateWait:
		return fatalError{fmt.Errorf("the nodes give no state of block %d: run this again, which does only what is missing: %w", block.Number, err)}
	}
	return err
}

// start sends a call with the key's next nonce.
func (o Options) start(ctx context.Context, tx *pendingTx) error {
	call, contract := tx.call, tx.call.Contract
	if !call.overtakes {
		contract.awaitIdleKey(ctx, o.Key.Address())
	}
	t, _, err := contract.readTip(ctx, false)
	if err != nil {
		return err
	}
	if err := o.findReceipt(ctx, tx, t); err != nil || tx.receipt != nil {
		return err
	}
	if err := o.checkUnmade(ctx, tx, t); err != nil {
		return err
	}
	if len(tx.sent) == 0 {
		tx.began, tx.searched = t.head, map[common.Hash]common.Hash{}
	}
	// The estimate also simulates the call, so a call that would revert is never sent.
	gas, err := ethrpc.Median(contract.RPC).EstimateGas(ctx, ethereum.CallMsg{From: o.Key.Address(), To: &call.To, Data: call.Data}, t.head.Hash)
	if ethrpc.IsRevert(err) {
		return fatalError{bridge.Explain(err)}
	} else if err != nil {
		return err
	}
	gas += uint64(len(tx.mark)) * params.TxAccessListAddressGas
	tx.gas, tx.sender = max(gas+gas/4, call.MinGas), txmgr.New(resender{ethrpc.Median(contract.RPC), tx}, contract.ChainID, o.Key, o.MaxFeeGwei)
	tx.sender.AccessList = tx.mark
	if _, err := tx.sender.Observe(ctx, t.head); err != nil {
		return err
	}
	tx.nonces++
	return tx.submit(ctx, t.head)
}

const (
	// nudgeEvery is the least time between two empty transactions on a ledger.
	nudgeEvery = 5 * time.Second
	// nudgeTimeout is how long sending one may take, beside a node that hangs.
	nudgeTimeout = 20 * time.Second
)

// NudgeIdle lets the key send an empty transaction whenever a task needs a new block of a ledger that idles. Nothing else may
// cause one while the bridge is paused or closed.
func (o Options) NudgeIdle(contracts []*Contract) {
	for _, contract := range contracts {
		if o.Key == nil || !contract.Fresh.MayIdle() {
			continue
		}
		var last time.Time
		empty := &pendingTx{call: Call{Contract: contract, To: o.Key.Address()}}
		contract.Fresh.Nudge = func(ctx context.Context) {
			if time.Since(last) < nudgeEvery {
				return
			}
			ctx, cancel := context.WithTimeout(ctx, nudgeTimeout)
			defer cancel()
			if isSent, err := o.sendEmpty(ctx, empty); err != nil {
				o.say("%s: a new block is needed, and no empty transaction could be sent: %v", contract.Side, err)
			} else if isSent {
				o.say("%s: sent an empty transaction, to get a new block", contract.Side)
			}
			last = time.Now()
		}
	}
}

// sendEmpty sends another empty transaction, unless the last is still pending. That one is bumped as a call is.
func (o Options) sendEmpty(ctx context.Context, tx *pendingTx) (isSent bool, _ error) {
	if contract := tx.call.Contract; len(tx.sent) > 0 {
		t, _, err := contract.readTip(ctx, false)
		if err != nil {
			return false, err
		}
		switch included, err := tx.sender.Observe(ctx, t.head); {
		case err != nil:
			return false, err
		case included != tx.sent[0].Nonce:
		case contract.hasWaited(tx.since, t.head):
			return true, tx.bump(ctx, t.head)
		default:
			return false, nil
		}
	}
	*tx = pendingTx{call: tx.call}
	return true, o.start(ctx, tx)
}

func (c *Contract) nudge(ctx context.Context) {
	if c.Fresh.Nudge != nil {
		c.Fresh.Nudge(ctx)
	}
}

// resender sends a call's transactions. From the second on, it does not let one node that takes them hide the others' fee cap.
type resender struct {
	ethrpc.Client
	of *pendingTx
}

func (r resender) Send(ctx context.Context, tx *types.Transaction) error {
	call, refusal := r.of.call, r.Client.Send(ctx, tx)
	sent, isCall := txmgr.Sent{Nonce: tx.Nonce(), Hash: tx.Hash()}, *tx.To() == call.To && bytes.Equal(tx.Data(), call.Data)
	if refusal != nil && isCall {
		r.of.refused = append(r.of.refused, sent)
	}
	if refusal == nil && len(r.of.sent) > 0 {
		refusal = ethrpc.OverFeeCapOfMost(ctx, call.Contract.RPC, tx)
	} else if isUnanswered := len(r.of.sent) > 0 && !ethrpc.IsRefusal(refusal); !isUnanswered && !ethrpc.IsNonceUsed(refusal) {
		return refusal
	}
	if refusal != nil && isCall {
		// SECURITY: a node may have taken it, and may get it into a block. Unless that is noticed, the call is made twice.
		r.of.sent, r.of.suspect = append(r.of.sent, sent), r.of.suspect && call.mayRepeat
	}
	return refusal
}

func (tx *pendingTx) bump(ctx context.Context, head ethrpc.Header) error {
	tx.sender.Abandon()
	tx.sender.BumpFee()
	return tx.submit(ctx, head)
}

func (tx *pendingTx) submit(ctx context.Context, head ethrpc.Header) error {
	tx.since = tx.call.Contract.momentOf(head)
	sent, err := tx.sender.Send(ctx, tx.call.To, tx.call.Data, tx.gas)
	if err == nil {
		tx.sent, tx.suspect = append(tx.sent, sent), false
	}
	return err
}

// awaitIdleKey lets a transaction that the account already has in the mempool be included, so that two commands with one
// key do not replace each other's transactions for ever. One that is still there when it is due for a bump is stuck, and the
// caller goes on to replace it. An error also ends the wait, since the caller's next request will report it.
func (c *Contract) awaitIdleKey(ctx context.Context, account common.Address) {
	_, first, _, err := c.latest(ctx)
	since := c.momentOf(first)
	for head := first; err == nil && !c.hasWaited(since, head); _, head, _, err = c.latest(ctx) {
		included, err := ethrpc.Median(c.RPC).Nonce(ctx, account, head.Hash)
		if err != nil || c.nodes == nil || c.Fresh.Check(head) != nil {
			return
		}
		pending, err := c.nodes.NextNonce(ctx, account, 0)
		if err != nil || pending <= included || !service.Sleep(ctx, pollEvery) {
			return
		}
	}
}
