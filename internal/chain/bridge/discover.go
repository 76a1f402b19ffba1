package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

// Discover fills in an End from its address alone, for someone who has no deployment file. It takes what more than half of the
// nodes say, or one of two.
func Discover(ctx context.Context, urls []string, bridge common.Address) (protocol.End, error) {
	dial := func(chainID uint64) ethrpc.Nodes {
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
	address := func(contract common.Address, input []byte) (common.Address, error) {
		return View(ctx, nodes, contract, head.Hash, input, Endpoint.UnpackInbox)
	}
	inputs := [][]byte{Endpoint.PackLocalToken(), Endpoint.PackInbox(), Endpoint.PackCustodian(), Endpoint.PackPredecessor()}
	found, err := ethrpc.Each(ctx, nodes, len(inputs), func(_ context.Context, i int) (common.Address, error) { return address(bridge, inputs[i]) })
	if err != nil {
		return protocol.End{}, err
	}
	end := protocol.End{ChainID: uint64(chainID), Bridge: bridge, Token: found[0], Inbox: found[1], Custodian: found[2]}
	parts, err := PartsOf(ctx, nodes, bridge, head.Hash)
	if err != nil {
		return protocol.End{}, err
	}
	end.Rows, end.Fills, end.Forwarder = parts.Rows, parts.Fills, parts.Forwarder
	for before := found[3]; before != (common.Address{}) && !slices.Contains(end.Earlier, before); {
		if _, err = address(before, Endpoint.PackInbox()); ethrpc.IsRevert(err) { // Only an end of version 1 has no inbox.
			end.Version1 = before
			break
		} else if err != nil {
			return protocol.End{}, err
		}
		end.Earlier = slices.Insert(end.Earlier, 0, before)
		if before, err = address(before, Endpoint.PackPredecessor()); err != nil {
			return protocol.End{}, err
		}
	}
	return end, nil
}

// askReader calls the ledger's Reader. No contract names it, so an End that was discovered has none, and a successor
// has none in the blocks before it. The call then creates one, which lasts only as long as the call.
func askReader[T any](ctx context.Context, b Bridge, at common.Hash, input []byte, unpack func([]byte) (T, error)) (result T, err error) {
	if b.Reader != (common.Address{}) {
		if result, err = View(ctx, b.RPC, b.Reader, at, input, unpack); len(b.Earlier) == 0 || !errors.Is(err, ErrOtherContract) {
			return result, err
		}
	}
	reader := common.FromHex(bindings.ReaderMetaData.Bin)
	program := common.FromHex(fmt.Sprintf(""+
		"3860205f39"+ // Copy all that follows these 32 bytes to memory.
		"5f5f61%04x61%04x805f5ff0"+ // Create the Reader,
		"5afa3d5f5f3e"+ // call it with the input, and copy its answer.
		"3d5f82601e57fd5bf3", // Revert or return with that.
		len(input), len(reader)))
	output, err := b.RPC.Call(ctx, ethereum.CallMsg{Data: slices.Concat(program, reader, input)}, at)
	if err != nil {
		return result, Explain(err)
	}
	return unpack(output)
}
