package bridge

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Discover fills in an End from its address alone, for someone who has no deployment file.
func Discover(ctx context.Context, url string, bridge common.Address) (protocol.End, error) {
	nodes := ethrpc.Dial(ethrpc.AnyChain, url)
	defer nodes.Close()
	chainID, err := ethrpc.Request[hexutil.Uint64](ctx, nodes, "eth_chainId")
	if err != nil {
		return protocol.End{}, err
	}
	head, err := nodes.Head(ctx)
	if err != nil {
		return protocol.End{}, err
	}
	token, err := View(ctx, nodes, bridge, head.Hash, Endpoint.PackToken(), Endpoint.UnpackToken)
	return protocol.End{ChainID: uint64(chainID), Bridge: bridge, Token: token}, err
}
