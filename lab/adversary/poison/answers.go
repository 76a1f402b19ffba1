package poison

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

var (
	endpointABI = bridge.Endpoint.GetABI()
	readerABI   = bridge.Reader.GetABI()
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
		To          *common.Address // nil if the call creates its own Reader
		Input, Data hexutil.Bytes
	}
	var block rpc.BlockNumberOrHash
	if len(params) < 2 || json.Unmarshal(params[0], &call) != nil || json.Unmarshal(params[1], &block) != nil {
		return nil, nil
	}
	input := slices.Concat(call.Input, call.Data)
	alter := f.view(*cmp.Or(call.To, &f.bridge.Reader), input)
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
	truth, err := f.nodes.Call(ctx, ethereum.CallMsg{To: call.To, Data: input}, header.Hash)
	if err != nil {
		return nil, err
	}
	output, err := alter(truth, told)
	return hexutil.Bytes(output), err
}

// view returns what turns a view's true output into the fiction's, or nil if they are the same.
func (f *fiction) view(contract common.Address, input []byte) func(truth []byte, told *chapter) ([]byte, error) {
	is := func(address common.Address, call []byte) bool {
		return contract == address && bytes.HasSuffix(input, call)
	}
	end, reserve := f.bridge.End, token.PackTotalSupply()
	if f.direction == protocol.Deposits {
		reserve = token.PackBalanceOf(end.Custodian)
	}
	for lane := range uint8(protocol.Lanes) {
		if is(end.Bridge, bridge.Endpoint.PackOutbox(lane)) {
			return func(_ []byte, told *chapter) ([]byte, error) {
				return endpointABI.Methods["outbox"].Outputs.Pack(told.outbox[lane])
			}
		}
	}
	switch {
	case is(end.Reader, bridge.Reader.PackStatus(end.Inbox)):
		return alterStatus
	case is(end.Reader, bridge.Reader.PackStatusAndBooks(end.Inbox)):
		return f.alterStatusAndBooks
	case is(end.Token, reserve), is(end.Custodian, token.PackHeld()), is(end.Custodian, token.PackBooked()):
		return func(truth []byte, told *chapter) ([]byte, error) {
			return common.BigToHash(f.shift(new(big.Int).SetBytes(truth), told)).Bytes(), nil
		}
	default:
		return nil
	}
}

func alterStatus(truth []byte, told *chapter) ([]byte, error) {
	status, err := bridge.Reader.UnpackStatus(truth)
	if err != nil {
		return nil, err
	}
	status.Outbox = told.outbox
	return readerABI.Methods["status"].Outputs.Pack(status)
}

func (f *fiction) alterStatusAndBooks(truth []byte, told *chapter) ([]byte, error) {
	both, err := bridge.Reader.UnpackStatusAndBooks(truth)
	if err != nil {
		return nil, err
	}
	both.State.Outbox, both.Books.Held, both.Books.Booked = told.outbox, f.shift(both.Books.Held, told), f.shift(both.Books.Booked, told)
	return readerABI.Methods["statusAndBooks"].Outputs.Pack(both.State, both.Books)
}

// shift returns what the inventions would have made of the Escrow's dollars, or of Brindle's supply.
func (f *fiction) shift(truth *big.Int, told *chapter) *big.Int {
	amount, surplus := truth.Uint64(), uint64(told.surplus)
	if f.direction == protocol.Deposits {
		return new(big.Int).SetUint64(amount + surplus)
	}
	return new(big.Int).SetUint64(amount - min(amount, surplus))
}
