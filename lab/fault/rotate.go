package fault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/admin"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/scenario"
)

// rotate does what `trestle admin rotate --send --wait` does, and then what the signer's operator does.
func rotate(ctx context.Context, a *act) (effect, error) {
	a.governing.Lock()
	defer a.governing.Unlock()
	adminKey, err := a.plan.Key(network.AdminKey)
	if err != nil {
		return effect{}, err
	}
	oldKey, err := a.plan.Key(string(a.target))
	if err != nil {
		return effect{}, err
	}
	fresh, install, err := a.plan.Rekey(a.process())
	if err != nil {
		return effect{}, err
	}
	old := keys.InMemory(oldKey).Address()
	a.evidence["removed"], a.evidence["added"] = old, fresh

	dial := func(ledger scenario.Chain) *chain.Nodes {
		return chain.Dial(genesis.End(ledger).ChainID, network.URLs(a.plan.Validators(ledger))...)
	}
	bridge := admin.NewBridge(genesis.Deployment, dial(scenario.Ashgrove), dial(scenario.Brindle))
	task := admin.Rotate(bridge.Both(), admin.Rotation{Remove: []common.Address{old}, Add: []common.Address{fresh}})
	options := admin.Options{Out: io.Discard, Key: keys.InMemory(adminKey), MaxFeeGwei: 5_000, Wait: true}
	_, err = insist(ctx, a, 5*time.Minute, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, admin.Run(ctx, task, options)
	})
	if err != nil {
		return effect{}, err
	}
	a.evidence["executed_s"] = seconds(time.Since(a.start))
	if err := install(); err != nil {
		return effect{}, err
	}
	a.timeRecovery(ctx)
	return effect{witness: func() error { return checkRemoved(bridge, old) }}, nil
}

// checkRemoved looks when the run has ended, by when a reorg may have undone the change.
func checkRemoved(bridge admin.Bridge, signer common.Address) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*askTimeout)
	defer cancel()
	for _, end := range bridge.Both() {
		head, headErr := end.Ledger.Head(ctx)
		status, err := end.Status(ctx, head.Hash)
		if err = errors.Join(headErr, err); err != nil {
			return err
		}
		if slices.Contains(status.Signers, signer) {
			return fmt.Errorf("%s still takes the old key", end.Name)
		}
	}
	return nil
}
