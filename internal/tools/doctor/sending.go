package doctor

import (
	"cmp"
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/services/monitor"
)

// checkPause simulates the pause, and returns its gas limit, or zero if the node gave none.
func (r *Report) checkPause(ctx context.Context, e *ledgerView, account common.Address) uint64 {
	subject := e.side.String() + " pause"
	gas, err := monitor.PauseGas(ctx, e.Bridge, account, e.head.Hash)
	switch {
	case ethrpc.IsRevert(err):
		r.fault(subject, fmt.Errorf("a pause would revert: %w", bridge.Explain(err)), "check the node against another, and the key's role with `trestle admin status`")
	case err != nil:
		r.add(Warning, subject, "use a node that serves eth_estimateGas",
			"a pause will be sent with a guess of %d gas: %v", monitor.FallbackPauseGas, err)
	default:
		r.fine(subject, "it succeeds in a simulation, and will be sent with %d gas", gas)
	}
	return gas
}

func (r *Report) checkBalance(ctx context.Context, e *ledgerView, subject string, account common.Address, gas uint64) {
	balance, balanceErr := e.nodes.Balance(ctx, account, e.head.Hash)
	tip, tipErr := e.nodes.SuggestTip(ctx)
	if r.fault(subject, cmp.Or(balanceErr, tipErr), "use a node that serves eth_getBalance and eth_maxPriorityFeePerGas") {
		return
	}
	if wanted := e.spending.wantedBalance(e.head.BaseFee, tip, gas); balance.Cmp(wanted) < 0 {
		r.add(Fault, subject, fmt.Sprintf("send %s at least %s wei on %s", account, new(big.Int).Sub(wanted, balance), e.side),
			"it has %s wei, and should have %s", balance, wanted)
	} else {
		r.fine(subject, "it has %s wei, and needs %s", balance, wanted)
	}
}

// checkSending finds out whether the node takes transactions, and up to what price.
func (r *Report) checkSending(ctx context.Context, e *ledgerView, gas uint64) {
	const raise = "start the node with --rpc.txfeecap 0, or lift whatever else limits fees there"
	subject, wanted := e.side.String()+" sending", e.spending.topPrice(e.head.BaseFee)
	allowed, err := e.probe(ctx, gas, wanted)
	if err != nil {
		tip, tipErr := e.RPC.SuggestTip(ctx)
		if tipErr == nil {
			_, tipErr = e.probe(ctx, gas, tip.Add(tip, times(e.head.BaseFee, 2)))
		}
		if !r.fault(subject, tipErr, "use a node that serves eth_sendRawTransaction; if the error names a limit on fees, "+raise) {
			r.add(Warning, subject, raise, "the node takes the going rate, but not %s gwei: %v", inGwei(wanted), err)
		}
	} else if allowed.Cmp(wanted) < 0 {
		r.add(Warning, subject, raise, "the node's fee cap limits %d gas to %s gwei each, so anyone who pays more can keep it out of a block",
			gas, inGwei(allowed))
	} else {
		r.fine(subject, "the node takes %d gas at %s gwei each", gas, inGwei(wanted))
	}
}

// probe offers a transaction from a new, empty account, which no ledger can include. Nodes apply their own limits
// before they look at the balance, so "insufficient funds" means that the price passed. It returns that price.
func (e *ledgerView) probe(ctx context.Context, gas uint64, price *big.Int) (*big.Int, error) {
	secret, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	key := keys.InMemory(secret)
	offered, err := txmgr.NewSubmitter(e.RPC, e.ChainID, key).Submit(ctx, e.head,
		types.DynamicFeeTx{GasTipCap: price, GasFeeCap: price, Gas: gas, To: new(key.Address())})
	if err != nil && !ethrpc.IsUnaffordable(err) {
		return nil, err
	}
	return offered.GasFeeCap(), nil
}

func times(price *big.Int, n uint64) *big.Int {
	return new(big.Int).Mul(price, new(big.Int).SetUint64(n))
}

func inGwei(wei *big.Int) *big.Int { return new(big.Int).Div(wei, big.NewInt(params.GWei)) }
