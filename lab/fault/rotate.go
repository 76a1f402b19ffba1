package fault

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/tools/admin"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// rotate does what `trestle admin rotate --send --wait` does on each route, and then what the signer's operator does.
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
	fresh, install, err := a.plan.Rekey(a.supervisor.Process(string(a.target)))
	if err != nil {
		return effect{}, err
	}
	old := keys.InMemory(oldKey).Address()
	a.evidence["removed"], a.evidence["added"] = old, fresh

	var bridges []admin.Bridge
	for _, route := range a.plan.Routes() {
		dial := func(ledger protocol.Side) *ethrpc.Quorum {
			nodes := ethrpc.DialQuorum(route.Deployment().End(ledger).ChainID, network.URLs(route.Validators(ledger))...)
			a.running.Go(func() { nodes.Watch(ctx, func() {}) })
			return nodes
		}
		bridges = append(bridges, admin.NewBridge(nil, route.Route(), dial(protocol.Ashgrove), dial(protocol.Brindle)))
	}
	rotation := admin.Rotation{Remove: []common.Address{old}, Add: []common.Address{fresh}}
	options := admin.Options{Out: io.Discard, Key: keys.InMemory(adminKey), MaxFeeGwei: 5_000, ReplacePending: true, Wait: true}
	execute := func(ctx context.Context) (struct{}, error) {
		for _, bridge := range bridges {
			if err := admin.Run(ctx, admin.Rotate(bridge[:], rotation), options); err != nil {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	}
	if _, err = insist(ctx, a, 5*time.Minute, execute); err != nil {
		return effect{}, err
	}
	a.evidence["executed_s"] = seconds(time.Since(a.start))
	if err := install(); err != nil {
		return effect{}, err
	}
	// Another fault may keep the signer down for good.
	patience, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	a.timeRecovery(patience)

	// A reorg can undo the change, and the admin then makes it again.
	_, err = insist(ctx, a, 5*time.Minute, func(ctx context.Context) (struct{}, error) {
		if _, err := execute(ctx); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, checkRemoved(ctx, bridges, old)
	})
	return effect{}, err
}

// checkRemoved looks deeper than any reorg that the bridge assumes.
func checkRemoved(ctx context.Context, bridges []admin.Bridge, signer common.Address) error {
	for _, bridge := range bridges {
		for _, contract := range bridge[:] {
			end := contract.Reader()
			head, headErr := end.RPC.Head(ctx)
			latest, latestErr := end.Status(ctx, head.Hash)
			final, finalErr := end.Final(ctx, head, latest.Finality().Current[0])
			status, err := end.Status(ctx, final.Hash)
			if err = cmp.Or(headErr, latestErr, finalErr, err); err != nil {
				return err
			}
			if slices.Contains(status.Signers, signer) {
				return fmt.Errorf("%s's removal of the old key is not final", contract.Side)
			}
		}
	}
	return nil
}
