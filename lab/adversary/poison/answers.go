package poison

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/protocol"
)

var (
	endpointABI = bridge.Endpoint.GetABI()
	token       = bindings.NewBackedToken()
)

// logs answers eth_getLogs with the fiction's Queued events in place of the node's.
func (f *fiction) logs(ctx context.Context, params []json.RawMessage) (any, error) {
	var query filters.FilterCriteria
	if json.Unmarshal(params[0], &query) != nil || !admits(query.Addresses, f.bridge.Bridge) ||
		len(query.Topics) > 0 && !admits(query.Topics[0], bridge.QueuedTopic) {
		return nil, nil
	}
	blocks, err := f.blocks(ctx, query)
	if err != nil || len(blocks) == 0 {
		return nil, err
	}
	logs, err := ethrpc.Request[[]types.Log](ctx, f.nodes, "eth_getLogs", params[0])
	if err != nil {
		return nil, err
	}
	logs = slices.DeleteFunc(logs, func(log types.Log) bool {
		return blocks[log.BlockHash] != nil && log.Address == f.bridge.Bridge && log.Topics[0] == bridge.QueuedTopic
	})
	for _, told := range blocks {
		for _, log := range told.queued {
			if matches(query.Topics, log.Topics) {
				logs = append(logs, log)
			}
		}
	}
	slices.SortStableFunc(logs, func(a, b types.Log) int {
		return cmp.Or(cmp.Compare(a.BlockNumber, b.BlockNumber), cmp.Compare(a.Index, b.Index))
	})
	return logs, nil
}

// blocks returns those in a query's range that are not told truly.
func (f *fiction) blocks(ctx context.Context, query filters.FilterCriteria) (map[common.Hash]*chapter, error) {
	last := rpc.BlockNumberOrHash{BlockHash: query.BlockHash}
	if query.BlockHash == nil && query.ToBlock != nil {
		last.BlockNumber = new(rpc.BlockNumber(query.ToBlock.Int64()))
	}
	blocks := map[common.Hash]*chapter{}
	for header, err := f.header(ctx, last); ; header, err = f.nodes.HeaderByHash(ctx, header.Parent) {
		if err != nil {
			return nil, err
		}
		told, err := f.chapter(ctx, header.Hash)
		if err != nil || told.surplus == 0 {
			return blocks, err
		}
		blocks[header.Hash] = told
		if query.FromBlock == nil || query.FromBlock.Sign() < 0 || header.Number <= query.FromBlock.Uint64() {
			return blocks, nil
		}
	}
}

func (f *fiction) header(ctx context.Context, block rpc.BlockNumberOrHash) (ethrpc.Header, error) {
	if hash, ok := block.Hash(); ok {
		return f.nodes.HeaderByHash(ctx, hash)
	}
	if number, ok := block.Number(); ok && number >= 0 {
		return f.nodes.HeaderByNumber(ctx, uint64(number))
	}
	return f.nodes.Head(ctx)
}

func admits[T comparable](wanted []T, value T) bool {
	return len(wanted) == 0 || slices.Contains(wanted, value)
}

func matches(wanted [][]common.Hash, topics []common.Hash) bool {
	for i, choices := range wanted {
		if i >= len(topics) || !admits(choices, topics[i]) {
			return false
		}
	}
	return true
}

// call answers eth_call for the views that the inventions would have changed.
func (f *fiction) call(ctx context.Context, params []json.RawMessage) (any, error) {
	var call struct {
		To          common.Address
		Input, Data hexutil.Bytes
	}
	var block rpc.BlockNumberOrHash
	if len(params) < 2 || json.Unmarshal(params[0], &call) != nil || json.Unmarshal(params[1], &block) != nil {
		return nil, nil
	}
	input := slices.Concat(call.Input, call.Data)
	alter := f.view(call.To, input)
	if alter == nil {
		return nil, nil
	}
	header, err := f.header(ctx, block)
	if err != nil {
		return nil, err
	}
	told, err := f.chapter(ctx, header.Hash)
	if err != nil || told.surplus == 0 {
		return nil, err
	}
	output, err := bridge.View(ctx, f.nodes, call.To, header.Hash, input, func(truth []byte) ([]byte, error) { return alter(truth, told) })
	return hexutil.Bytes(output), err
}

// view returns what turns a view's true output into the fiction's, or nil if they are the same.
func (f *fiction) view(contract common.Address, input []byte) func(truth []byte, told *chapter) ([]byte, error) {
	is := func(address common.Address, call []byte) bool { return contract == address && bytes.Equal(input, call) }
	shift := func(sign int64) func([]byte, *chapter) ([]byte, error) {
		return func(truth []byte, told *chapter) ([]byte, error) {
			sum := new(big.Int).Add(new(big.Int).SetBytes(truth), big.NewInt(sign*int64(told.surplus)))
			if sum.Sign() < 0 {
				sum.SetInt64(0)
			}
			return common.BigToHash(sum).Bytes(), nil
		}
	}
	contract, deposits := f.bridge.Bridge, f.direction == protocol.Deposits
	switch {
	case is(contract, bridge.Endpoint.PackOutbox()):
		return func(_ []byte, told *chapter) ([]byte, error) {
			return endpointABI.Methods["outbox"].Outputs.Pack(told.outbox)
		}
	case is(contract, bridge.Endpoint.PackStatus()):
		return func(truth []byte, told *chapter) ([]byte, error) {
			status, err := bridge.Endpoint.UnpackStatus(truth)
			if err != nil {
				return nil, err
			}
			status.Outbox = told.outbox
			return endpointABI.Methods["status"].Outputs.Pack(status)
		}
	case deposits && (is(contract, bridge.Endpoint.PackBacking()) || is(f.bridge.Token, token.PackBalanceOf(contract))):
		return shift(+1)
	case !deposits && is(f.bridge.Token, token.PackTotalSupply()):
		return shift(-1)
	default:
		return nil
	}
}
