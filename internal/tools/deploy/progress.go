package deploy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// This file reads from the ledger how far a deployment has come, so that a second run needs nothing from the first.

var (
	errKeyUsed   = errors.New("deploy with a new key, and use nothing that this one has created")
	errOtherFile = errors.New("remove the file, or name another with --out")
)

// countCreated returns how many of the contracts exist at a head.
func (d *ledgerDeployer) countCreated(ctx context.Context, head ethrpc.Header) (int, error) {
	used, err := d.nodes.Nonce(ctx, d.key.Address(), head.Hash)
	if err != nil || used == 0 {
		return 0, err
	}
	count := int(min(used, uint64(len(d.creations))))
	code, err := d.nodes.Code(ctx, d.layout.Address(d.layout.Parts[count-1]), head.Hash)
	if err == nil && len(code) == 0 {
		err = fmt.Errorf("transaction %d of %s created no %s: %w", count, d.key.Address(), d.creations[count-1].Name, errKeyUsed)
	}
	return count, err
}

// findCreations returns the block of each contract that exists, and checks that this plan created it.
func (d *ledgerDeployer) findCreations(ctx context.Context, head ethrpc.Header) (blocks []uint64, _ error) {
	count, err := d.countCreated(ctx, head)
	if err != nil {
		return nil, err
	}
	var found map[common.Address]created
	if d.written != nil {
		found, err = d.creationsInFile(ctx, head)
	} else if count > 0 {
		found, err = d.searchCreations(ctx, head, count)
	}
	if err != nil {
		return nil, err
	}
	for nonce, creation := range d.creations[:count] {
		tx := found[d.layout.Address(d.layout.Parts[nonce])]
		if !bytes.Equal(tx.input, creation.Input()) {
			return nil, fmt.Errorf("the %s there was created from another plan, or by another version: go back to those, or %w", creation.Name, errKeyUsed)
		}
		blocks = append(blocks, tx.block)
	}
	return blocks, nil
}

// creationsInFile refuses a deployment file that names other blocks than those of the creations. A rehearsal on a fork,
// with the same key, leaves such a file, and services that were given it would not read the blocks before deployed_at.
func (d *ledgerDeployer) creationsInFile(ctx context.Context, head ethrpc.Header) (map[common.Address]created, error) {
	found, err := d.creationsIn(ctx, slices.DeleteFunc(slices.Clone(d.written.CreatedIn), func(block uint64) bool { return block > head.Number }))
	end, exists := found[d.local.Bridge]
	if err == nil && (!exists || len(d.local.Earlier) == 0 && end.block != d.written.DeployedAt) {
		err = fmt.Errorf("the deployment file exists and has deployed_at = %d and created_in = %v, but this chain did not create the %s in that block: %w",
			d.written.DeployedAt, d.written.CreatedIn, d.side.Contract(), errOtherFile)
	}
	return found, err
}

// searchCreations reads whole blocks, back to the deployer's first transaction. Some constructors log nothing, and most
// nodes prune old state, so nothing else says where they ran.
func (d *ledgerDeployer) searchCreations(ctx context.Context, head ethrpc.Header, count int) (_ map[common.Address]created, err error) {
	const blocksAtOnce = 8
	next, found := head.Number, map[common.Address]created{}
	if count == len(d.creations) {
		next, err = d.lastCreation(ctx, head)
	}
	for first := d.layout.Address(d.layout.Parts[0]); err == nil && next > 0 && found[first].block == 0; {
		var blocks []uint64
		for ; next > 0 && len(blocks) < blocksAtOnce; next-- {
			blocks = append(blocks, next)
		}
		var more map[common.Address]created
		more, err = d.creationsIn(ctx, blocks)
		maps.Copy(found, more)
	}
	return found, err
}

// lastCreation returns the block that created the end, whose constructor logs its first terms.
func (d *ledgerDeployer) lastCreation(ctx context.Context, head ethrpc.Header) (uint64, error) {
	if d.written != nil { // The file spares a search back through the bridge's whole life.
		found, err := d.creationsInFile(ctx, head)
		return found[d.local.Bridge].block, err
	}
	query := ethereum.FilterQuery{
		Addresses: []common.Address{d.local.Bridge}, Topics: [][]common.Hash{{bridge.Endpoint.GetABI().Events[bindings.VaultTermsSetEventName].ID}},
	}
	for page, err := range ethrpc.PagesBackward(ctx, d.nodes.At(head), query, 0, head.Number) {
		if err != nil {
			return 0, err
		}
		for _, log := range page.Logs {
			if found, err := d.creationsIn(ctx, []uint64{log.BlockNumber}); err != nil || found[d.local.Bridge].input != nil {
				return log.BlockNumber, err
			}
		}
	}
	return 0, fmt.Errorf("the node shows no creation of a %s at %s", d.side.Contract(), d.local.Bridge)
}
