package version1

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
)

// Backing returns what the Vault of version 1 that end takes over holds and owes at a block.
func Backing(ctx context.Context, end bridge.Bridge, at common.Hash) (held, owed *big.Int, err error) {
	err = end.RPC.Parallel(ctx,
		func(ctx context.Context) (err error) {
			held, err = bridge.View(ctx, end.RPC, end.Token, at, bridge.Mint.PackBalanceOf(end.Version1), bridge.Mint.UnpackBalanceOf)
			return err
		},
		func(ctx context.Context) (err error) {
			owed, err = bridge.View(ctx, end.RPC, end.Version1, at, bridge.Escrow.PackTotalOwed(), bridge.Escrow.UnpackTotalOwed)
			return err
		})
	return held, owed, err
}
