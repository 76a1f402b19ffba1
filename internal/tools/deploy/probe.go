package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// The probes in this file find out whether a chain, its node and the dollar can carry the bridge. They only read and simulate.

const (
	// usualStates is how many blocks of state go-ethereum keeps by default.
	usualStates = 128
	// A chain whose last sampledBlocks blocks all have transactions, and were once idleAfter apart, makes blocks only on demand.
	sampledBlocks, idleAfter = 32, time.Minute
	// The search for a holder of the dollar goes back holderBlocks blocks, and tries at most maxHolders accounts.
	holderBlocks, maxHolders = 100_000, 64

	// deliveryGas is what a delivery needs besides its entries and the Vault's payout gas: cursors, caps and signatures.
	deliveryGas = 450_000
	// The worst entry costs this much more than a new storage slot in the Minter, and than a transfer in the Vault, where it
	// ends as a debt. lab/gas measures the whole.
	mintOverhead, payoutOverhead = 10_400, 16_000
	// issuerOverhead is what the calls of an issuer's token add to the worst entry in the Minter. That is a lot of its own, whose
	// filler has no balance left. Gas limits a checkpoint before its bytes do: at most 117 an entry, in a transaction of 128 KB.
	issuerOverhead = 18_500
)

// ErrNotMeasured means that a cost could not be measured, so nothing is known to be wrong.
var ErrNotMeasured = errors.New("the dollar could not be tried")

var erc20 = bindings.NewDollarToken()

// wireBlock has the fields that only the probes need.
type wireBlock struct {
	GasLimit, Timestamp hexutil.Uint64
	BaseFeePerGas       *hexutil.Big
	Miner               common.Address
	Transactions        []common.Hash
}

// opFeeVault is the miner of every block of an OP Stack chain.
var opFeeVault = common.HexToAddress("0x4200000000000000000000000000000000000011")

// isEmpty ignores the transaction with which an OP Stack chain opens each block, to record its parent chain's head.
func (b wireBlock) isEmpty() bool {
	return len(b.Transactions) == 0 || len(b.Transactions) == 1 && b.Miner == opFeeVault
}

func (c Contract) block(ctx context.Context, number uint64) (wireBlock, error) {
	return ethrpc.Ask[wireBlock](ctx, c.nodes, nil, "eth_getBlockByNumber", hexutil.Uint64(number), false)
}

// checkMethods makes each kind of request that some service depends on.
func (c Contract) checkMethods(ctx context.Context, head ethrpc.Header) error {
	if block, err := c.block(ctx, head.Number); err != nil {
		return err
	} else if block.BaseFeePerGas == nil {
		return errors.New("the chain's blocks have no base fee, and the services send only EIP-1559 transactions")
	}
	nobody, number := common.Address(head.Hash[:]), new(big.Int).SetUint64(head.Number)
	only := []common.Address{nobody}
	_, call := c.nodes.Call(ctx, ethereum.CallMsg{To: &nobody}, head.Hash)
	_, byHash := c.nodes.Logs(ctx, ethereum.FilterQuery{Addresses: only, BlockHash: &head.Hash})
	_, byRange := c.nodes.Logs(ctx, ethereum.FilterQuery{Addresses: only, FromBlock: number, ToBlock: number})
	_, tip := c.nodes.SuggestTip(ctx)
	_, history := c.nodes.Tips(ctx, head.Number)
	if err := errors.Join(call, byHash, byRange, tip, history); err != nil {
		return fmt.Errorf("the node must serve eth_call at a block's hash (EIP-1898), eth_getLogs by range and by blockHash, "+
			"eth_maxPriorityFeePerGas and eth_feeHistory: %w", err)
	}
	return nil
}

// CheckState asks for the oldest state that a signer reads when the deepest lane has the given confirmations.
func CheckState(ctx context.Context, nodes ethrpc.Client, head ethrpc.Header, confirmations uint64) error {
	needed := confirmations + protocol.RecentHeights
	if head.Number < needed {
		if needed > usualStates {
			return fmt.Errorf("%d confirmations need the state of %d blocks, which is more than most nodes keep, "+
				"and the chain is too young to show that this one does", confirmations, needed)
		}
		return nil
	}
	oldest, err := nodes.HeaderByNumber(ctx, head.Number+1-needed)
	if err == nil {
		_, err = nodes.Balance(ctx, common.Address{}, oldest.Hash)
	}
	if err != nil {
		return fmt.Errorf("%d confirmations need the state of %d blocks, with a signer's window, and the node does not have it; "+
			"use fewer, or a finality_tag, or nodes that keep more: %w", confirmations, needed, err)
	}
	return nil
}

// CheckTag refuses a finality tag that the node does not serve, or that has stopped advancing.
func (c Contract) CheckTag(ctx context.Context, head ethrpc.Header, tag protocol.FinalityTag) error {
	if tag == protocol.NoTag {
		return nil
	}
	tagged, err := c.nodes.HeaderByTag(ctx, tag.String())
	if err != nil {
		return fmt.Errorf("the node does not serve the %s block, so no transfer would ever be final: %w", tag, err)
	}
	// A genesis block's timestamp is often zero, so the first block stands in for it.
	if tagged.Number == 0 && head.Number > 0 {
		if tagged, err = c.nodes.HeaderByNumber(ctx, 1); err != nil {
			return err
		}
	}
	if lag := secondsBetween(tagged.Time, head.Time); lag > protocol.TagAllowance {
		return fmt.Errorf("the %s block is %s behind the head, and deposits' deadlines allow for %s", tag, lag, protocol.TagAllowance)
	}
	return nil
}

// CheckBlocks refuses confirmations on a chain that seems to make no empty blocks, where a lone transfer would never get
// them. A chain that has been busy throughout the sample passes.
func (c Contract) CheckBlocks(ctx context.Context, head ethrpc.Header, confirmations uint64) error {
	if confirmations <= 1 {
		return nil
	}
	var longest time.Duration
	next := uint64(time.Now().Unix())
	for number := head.Number; number > head.Number-min(head.Number, sampledBlocks); number-- {
		block, err := c.block(ctx, number)
		if err != nil || block.isEmpty() {
			return err
		}
		longest, next = max(longest, secondsBetween(uint64(block.Timestamp), next)), uint64(block.Timestamp)
	}
	if longest > idleAfter {
		return fmt.Errorf("the chain seems to make no empty blocks, and went %s without a block, so a lone transfer would not get "+
			"%d confirmations; it needs a finality_tag with confirmations = [1, 1, 1]", longest, confirmations)
	}
	return nil
}

// makesEmptyBlocks reports whether the blocks up to last came without a break, and two in a row were empty. One is no sign, since some
// chains that idle add one after each transaction. In doubt it says no, so that signers do not wait for a chain that is only idle.
// SECURITY: every run must give the same answer, or a monitor's file could differ from the signers'. So a failed read is an error.
func (c Contract) makesEmptyBlocks(ctx context.Context, last uint64) (found bool, _ error) {
	if last < sampledBlocks {
		return false, nil
	}
	var child wireBlock
	for number := last; number > last-sampledBlocks; number-- {
		block, err := c.block(ctx, number)
		if err == nil && block.Timestamp == 0 {
			err = ethrpc.ErrNotFound
		}
		if err != nil {
			return false, fmt.Errorf("read block %d: %w", number, err)
		}
		if child.Timestamp > block.Timestamp+protocol.MaxPace {
			return false, nil
		}
		found = found || (number < last && block.isEmpty() && child.isEmpty())
		child = block
	}
	return found, nil
}

func secondsBetween(earlier, later uint64) time.Duration {
	return time.Duration(later-min(earlier, later)) * time.Second
}

// Costs are what delivering to a ledger costs, in gas, at its present prices and with its real token.
type Costs struct {
	PerEntry    uint64 // of the most expensive kind
	Payout      uint64 // of the dollar's first transfer in a transaction, or zero for the Minter
	Transaction uint64 // the most that one may use
}

// Fitting returns the most entries that one delivery can consume.
func (c Costs) Fitting(payoutGas uint32) uint32 {
	return uint32((c.Transaction - min(c.Transaction, deliveryGas+uint64(payoutGas))) / c.PerEntry)
}

// Check refuses settings that the costs do not allow. payoutGas is zero for the Minter.
func (c Costs) Check(checkpointSize, payoutGas uint32) error {
	if needed := c.Payout + c.Payout/4; uint64(payoutGas) < needed {
		return fmt.Errorf("a transfer of the dollar takes %d gas, so with a payout_gas of %d payouts would become debts; it must be at least %d",
			c.Payout, payoutGas, needed)
	}
	if most := c.Fitting(payoutGas); checkpointSize > most {
		return fmt.Errorf("a checkpoint_size of %d does not fit a transaction of %d gas, at up to %d gas an entry; it must be at most %d",
			checkpointSize, c.Transaction, c.PerEntry, most)
	}
	return nil
}

// MeasureCosts simulates what a delivery does. It fails if the chain lacks an opcode or the dollar is unfit. It tries the
// dollar with the balance of the given holder, or else of a recent recipient. If there is none, it returns ErrNotMeasured
// with the costs of the chain alone.
func (c Contract) MeasureCosts(ctx context.Context, head ethrpc.Header, holder common.Address) (Costs, error) {
	block, err := c.block(ctx, head.Number)
	if err != nil {
		return Costs{}, err
	}
	code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.TSTORE, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.MCOPY)
	measure(code, 0, func() { code.Sstore(1, 1) })
	words, err := c.simulate(ctx, head, nil, code, 1)
	if err != nil {
		return Costs{}, fmt.Errorf("the chain must run Cancun's opcodes (PUSH0, TSTORE and MCOPY): %w", err)
	}
	// A coordinator keeps to EIP-7825's limit by default, even where the chain allows more.
	costs := Costs{PerEntry: words[0].Uint64() + mintOverhead, Transaction: min(uint64(block.GasLimit), params.MaxTxGas)}
	if c.local.MintsIssuersToken(c.side) {
		costs.PerEntry += issuerOverhead
	}
	if c.side == protocol.Brindle {
		return costs, nil
	}

	decimals, err := bridge.View(ctx, c.nodes, c.local.Token, head.Hash, erc20.PackDecimals(), erc20.UnpackDecimals)
	if err != nil || decimals != protocol.Decimals {
		return costs, errors.Join(fmt.Errorf("dollar must be a token with %d decimals, or every amount and cap is misread", protocol.Decimals), err)
	}
	first, later, err := c.tryDollar(ctx, head, holder)
	if err == nil {
		costs.Payout, costs.PerEntry = first, max(costs.PerEntry, later+payoutOverhead)
	}
	return costs, err
}

// tryDollar returns the gas of the first transfer in a transaction and of a later one, each to a new holder.
func (c Contract) tryDollar(ctx context.Context, head ethrpc.Header, holder common.Address) (first, later uint64, err error) {
	if first, later, err = c.transferTwice(ctx, head, holder); first != 0 || err != nil {
		return first, later, err
	}
	tried := []common.Address{holder}
	query := ethereum.FilterQuery{Addresses: []common.Address{c.local.Token}, Topics: [][]common.Hash{{erc20.GetABI().Events["Transfer"].ID}}}
	for page, err := range ethrpc.PagesBackward(ctx, c.nodes, query, head.Number-min(head.Number, holderBlocks), head.Number) {
		if err != nil || len(tried) > maxHolders {
			break
		}
		for _, log := range slices.Backward(page.Logs) {
			recipient := common.BytesToAddress(log.Topics[len(log.Topics)-1][:])
			if slices.Contains(tried, recipient) || len(tried) > maxHolders {
				continue
			}
			tried = append(tried, recipient)
			if first, later, err = c.transferTwice(ctx, head, recipient); first != 0 || err != nil {
				return first, later, err
			}
		}
	}
	return 0, 0, fmt.Errorf("%w, because no account was found that holds 2 dollars and can transfer them; it may be paused, "+
		"or you can name such an account as dollar_holder in the plan", ErrNotMeasured)
}

// transferTwice replaces a holder's code, in a simulation, with a program that pays two new accounts and reads the balances.
// It returns zeros if the holder has too little, or is not allowed to transfer.
func (c Contract) transferTwice(ctx context.Context, head ethrpc.Header, holder common.Address) (first, later uint64, _ error) {
	if holder == (common.Address{}) {
		return 0, 0, nil
	}
	held, err := bridge.View(ctx, c.nodes, c.local.Token, head.Hash, erc20.PackBalanceOf(holder), erc20.UnpackBalanceOf)
	if err != nil {
		return 0, 0, err
	}
	// A large amount keeps a percentage fee from rounding to zero, and a third leaves room for a fee that is charged on top.
	amount := new(big.Int).Div(held, big.NewInt(3))
	if held.Cmp(big.NewInt(2*int64(protocol.Unit))) < 0 {
		return 0, 0, nil
	}

	const input = 256 // where calldata goes in memory, after the results
	code, payees := program.New(), [2]common.Address{common.Address(head.Hash[:]), common.Address(head.Hash[12:])}
	for i, payee := range payees {
		code.Mstore(erc20.PackTransfer(payee, amount), input)
		measure(code, i, func() { code.Call(nil, c.local.Token, 0, input, 68, 0, 0).Op(vm.POP) })
	}
	for i, account := range []common.Address{payees[1], holder} {
		code.Mstore(erc20.PackBalanceOf(account), input).StaticCall(nil, c.local.Token, input, 36, 32*(2+i), 32).Op(vm.POP)
	}
	words, err := c.simulate(ctx, head, &holder, code, 4)
	if err != nil {
		return 0, 0, fmt.Errorf("%w, because that takes a node whose eth_call accepts state overrides: %w", ErrNotMeasured, err)
	}
	received, spent := words[2], new(big.Int).Sub(held, words[3])
	if spent.Sign() == 0 {
		return 0, 0, nil
	}
	if received.Cmp(amount) != 0 || spent.Cmp(new(big.Int).Lsh(amount, 1)) != 0 {
		return 0, 0, fmt.Errorf("the dollar takes a fee or rounds: two transfers of %s units cost their sender %s, and one paid %s; "+
			"the Vault needs exact amounts", amount, spent, received)
	}
	return words[0].Uint64(), words[1].Uint64(), nil
}

// measure appends what emit adds to the program, and stores the gas that it uses in a word of memory.
func measure(code *program.Program, word int, emit func()) {
	code.Op(vm.GAS)
	emit()
	code.Op(vm.GAS, vm.SWAP1, vm.SUB).Push(32 * word).Op(vm.MSTORE)
}

// simulate runs a program as the code of an account, or as creation code if that is nil, and returns the first words of its memory.
func (c Contract) simulate(ctx context.Context, head ethrpc.Header, as *common.Address, code *program.Program, words int) ([]*big.Int, error) {
	// Within EIP-7825's limit, Amsterdam's state gas is also taken from what the GAS opcode shows.
	call, at := map[string]any{"gas": hexutil.Uint64(5_000_000)}, map[string]common.Hash{"blockHash": head.Hash}
	args, bytecode := []any{call, at}, hexutil.Bytes(code.Return(0, 32*words).Bytes())
	if as == nil {
		call["data"] = bytecode
	} else {
		call["to"], args = as, append(args, map[common.Address]any{*as: map[string]any{"code": bytecode}})
	}
	output, err := ethrpc.Ask[hexutil.Bytes](ctx, c.nodes, nil, "eth_call", args...)
	if err != nil || len(output) != 32*words {
		return nil, cmp.Or(err, errors.New("the node did not run the program"))
	}
	var values []*big.Int
	for word := range slices.Chunk(output, 32) {
		values = append(values, new(big.Int).SetBytes(word))
	}
	return values, nil
}

// probe runs every probe for a plan, and returns the checkpoint size to deploy with.
func (d *ledgerDeployer) probe(ctx context.Context, plan Plan, head ethrpc.Header) (checkpointSize uint32, _ error) {
	if err := d.checkMethods(ctx, head); err != nil {
		return 0, err
	}
	depth := uint64(d.plan.Confirmations[protocol.Lanes-1])
	err := errors.Join(CheckState(ctx, d.nodes, head, depth), d.CheckTag(ctx, head, d.plan.FinalityTag), d.CheckBlocks(ctx, head, depth))
	costs, costsErr := d.MeasureCosts(ctx, head, cmp.Or(plan.DollarHolder.Address, plan.predecessor.Ashgrove.Bridge))
	if err != nil || costsErr != nil {
		return 0, errors.Join(err, costsErr)
	}

	var payoutGas uint32
	if d.side == protocol.Ashgrove {
		payoutGas = plan.PayoutGas
	}
	checkpointSize = cmp.Or(d.plan.CheckpointSize, bridge.DefaultSettings(d.side).CheckpointSize)
	// Halving is coarse, so that a second run arrives at the same size, and so at the same creation code.
	for d.plan.CheckpointSize == 0 && checkpointSize > max(1, costs.Fitting(payoutGas)) {
		checkpointSize /= 2
	}
	d.logf("an entry costs up to %d gas to deliver, and checkpoint_size is %d", costs.PerEntry, checkpointSize)
	return checkpointSize, costs.Check(checkpointSize, payoutGas)
}
