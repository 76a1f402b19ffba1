package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

// Discover fills in an End from its address alone, for someone who has no deployment file. It takes what more than half of the
// nodes say, or one of two.
func Discover(ctx context.Context, urls []string, bridge common.Address) (protocol.End, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		end protocol.End
		err error
	}
	answers := make(chan answer, len(urls))
	for _, url := range urls {
		go func() {
			end, err := discover(ctx, url, bridge)
			answers <- answer{end, err}
		}()
	}
	votes, failure := map[protocol.End]int{}, error(nil)
	for range urls {
		if got := <-answers; got.err != nil {
			failure = errors.Join(failure, got.err)
		} else if votes[got.end]++; 2*votes[got.end] > len(urls) || len(urls) == 2 {
			return got.end, nil
		}
	}
	return protocol.End{}, cmp.Or(failure, fmt.Errorf("%w: the nodes differ about the chain or the token of %s", ethrpc.ErrCannotTell, bridge))
}

func discover(ctx context.Context, url string, bridge common.Address) (protocol.End, error) {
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
