package bridge

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Discover fills in an End from its address alone, for someone who has no deployment file. It takes what more than half of the
// nodes say, or one of two.
func Discover(ctx context.Context, urls []string, bridge common.Address) (protocol.End, error) {
	dial := func(chainID uint64) *ethrpc.Quorum {
		if len(urls) == 2 {
			return ethrpc.DialQuorum(chainID, urls...).BestEffort()
		}
		return ethrpc.DialQuorum(chainID, urls...)
	}
	anyChain := dial(ethrpc.AnyChain)
	defer anyChain.Close()
	chainID, err := ethrpc.Ask[hexutil.Uint64](ctx, anyChain, nil, "eth_chainId")
	if err != nil {
		return protocol.End{}, err
	}
	nodes := dial(uint64(chainID))
	defer nodes.Close()
	head, err := nodes.Head(ctx)
	if err != nil {
		return protocol.End{}, err
	}
	token, err := View(ctx, nodes, bridge, head.Hash, Endpoint.PackToken(), Endpoint.UnpackToken)
	return protocol.End{ChainID: uint64(chainID), Bridge: bridge, Token: token}, err
}
