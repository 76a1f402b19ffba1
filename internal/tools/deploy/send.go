package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/protocol"
)

var errUndone = errors.New("a reorg has undone an earlier creation")

// deployAndWait sends each creation that the chain lacks. Once the last is final, it notes their blocks.
func (d *ledgerDeployer) deployAndWait(ctx context.Context) error {
	account := txmgr.NewAccount(d.nodes, d.plan.ChainID, d.key, d.plan.MaxFeeGwei)
	for nonce := 0; nonce < len(d.creations); nonce++ {
		switch _, err := txmgr.Ensure(ctx, account, d.job(nonce)); {
		case errors.Is(err, errUndone):
			account, nonce = txmgr.NewAccount(d.nodes, d.plan.ChainID, d.key, d.plan.MaxFeeGwei), -1
		case errors.Is(err, errKeyUsed):
			return err
		case err != nil:
			return fmt.Errorf("%w: run the same command again to carry on", err)
		}
	}
	d.logf("the %s, created in block %d, is final", d.side.Contract(), slices.Max(d.local.CreatedIn))
	return nil
}

func (d *ledgerDeployer) job(nonce int) txmgr.Job {
	creation := d.creations[nonce]
	job := txmgr.Job{
		Nonce: new(uint64(nonce)), // The contract's address depends on it.
		// The key is for deploying alone, so a pending transaction is the creation that an interrupted run has sent.
		Replace: txmgr.ReplaceAtOnce,
		MayIdle: d.settings.Confirmations[protocol.Lanes-1] == 1, // The probes refuse more on a ledger that idles.
		Done: func(ctx context.Context, head ethrpc.Header) (bool, error) {
			created, err := d.countCreated(ctx, head)
			if err == nil && created < nonce {
				err = errUndone
			}
			return created > nonce, stopIfLasting(err)
		},
		Next: func(ctx context.Context, head ethrpc.Header) (txmgr.Call, error) {
			gas, err := d.creationGas(ctx, head, creation.Input())
			if err != nil {
				err = fmt.Errorf("the %s cannot be created: %w", creation.Name, bridge.Explain(err))
			}
			return txmgr.Call{Data: creation.Input(), Gas: gas}, err
		},
		Signed: func(tx *types.Transaction) error {
			d.logf("sent transaction %s, for the %s", tx.Hash(), creation.Name)
			return nil
		},
		Trouble: func(err error) { d.logf("still trying: %v", err) },
	}
	if nonce == len(d.creations)-1 {
		job.Final = d.untilFinal()
	}
	return job
}

func stopIfLasting(err error) error {
	if errors.Is(err, errKeyUsed) || errors.Is(err, errUndone) || errors.Is(err, errOtherFile) {
		return txmgr.Stop(err)
	}
	return err
}

func (d *ledgerDeployer) untilFinal() func(context.Context, ethrpc.Header, uint64) (bool, error) {
	var counted uint64 // the last head at which the confirmations were printed
	return func(ctx context.Context, head ethrpc.Header, _ uint64) (bool, error) {
		created, err := d.lastCreation(ctx, head)
		if err != nil {
			return false, stopIfLasting(err)
		}
		rule, err := d.finality(ctx, head)
		if err != nil {
			return false, err
		}
		if rule.FinalAt(protocol.Lanes-1, created) > head.Number {
			if head.Number != counted {
				d.logf("the %s has %d of %d confirmations", d.side.Contract(), head.Number+1-created, rule.Required(protocol.Lanes-1, created))
			}
			counted = head.Number
			return false, nil
		}
		blocks, err := d.findCreations(ctx, head)
		if d.local.CreatedIn = slices.Compact(blocks); len(d.local.Earlier) == 0 {
			d.local.DeployedAt = created
		}
		return err == nil, stopIfLasting(err)
	}
}

// finality returns the new contract's own rule, at a head that has the contract.
func (d *ledgerDeployer) finality(ctx context.Context, head ethrpc.Header) (protocol.Confirmations, error) {
	end := bridge.Bridge{RPC: d.nodes.At(head), End: d.local}
	status, err := end.Status(ctx, head.Hash)
	if err != nil {
		return protocol.Confirmations{}, err
	}
	return end.Finality(ctx, status, head.Number)
}

// creationGas returns the gas limit for a creation, with as much of a margin as a block has room for.
func (d *ledgerDeployer) creationGas(ctx context.Context, head ethrpc.Header, code []byte) (uint64, error) {
	gas, err := d.nodes.EstimateGas(ctx, ethereum.CallMsg{From: d.key.Address(), Data: code}, head.Hash)
	// Under Amsterdam a creation costs more than geth will simulate by default. This error shows that the constructor has
	// succeeded, and that only storing the code ran out of gas. Pricing the whole input as stored code then gives an
	// upper bound, because the constructor's own code is not stored and outweighs the storage that it writes.
	if err != nil && strings.Contains(err.Error(), "code storage out of gas") {
		perByte, sampleErr := d.gasPerByte(ctx, head)
		gas = perByte * uint64(len(code))
		if sampleErr != nil || gas <= params.MaxTxGas || gas > head.MaxGas {
			return 0, fmt.Errorf("%w: it needs more gas than this node simulates (geth's --rpc.gascap), or than the chain allows a transaction", err)
		}
	} else if err != nil {
		return 0, err
	}
	// A block's gas limit may be a 1,024th lower than its parent's.
	return min(gas+gas/8, max(gas, head.MaxGas-head.MaxGas/64)), nil
}

// gasPerByte measures what it costs to create a contract, for each byte of its code.
func (d *ledgerDeployer) gasPerByte(ctx context.Context, head ethrpc.Header) (uint64, error) {
	const sampleSize = 16 << 10
	sample := []byte{0x61, sampleSize >> 8, 0, 0x5f, 0xf3} // PUSH2 sampleSize, PUSH0, RETURN
	gas, err := d.nodes.EstimateGas(ctx, ethereum.CallMsg{From: d.key.Address(), Data: sample}, head.Hash)
	return gas/sampleSize + 1, err
}
