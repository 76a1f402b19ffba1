package sim

import (
	"context"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// garbler is a node that, while its fault lasts, now and then gives an answer that is well-formed JSON-RPC and
// nonsense. Its service may be led anywhere by that, but must not crash, and the others must not be harmed.
type garbler struct{ *node }

func (g garbler) strikes() bool {
	if g.garbles == 0 || !g.w.chance(g.garbles) {
		return false
	}
	g.w.reached("reply garbled")
	return true
}

// tells reports whether the node gives a false answer, and not the truth.
func (g garbler) tells(truth, answer any) bool {
	if !g.neverRepeats {
		return true
	}
	lie := crypto.Keccak256Hash(fmt.Append(nil, truth), fmt.Append(nil, answer))
	if g.lies[lie] {
		return false
	}
	if g.lies == nil {
		g.lies = map[common.Hash]bool{}
	}
	g.lies[lie] = true
	return true
}

func (g garbler) number(was uint64) uint64 {
	return pick(g.w, 0, 1, was-1, was+1, was+50, was+200, math.MaxInt64, math.MaxUint64)
}

func (g garbler) big(was *big.Int, err error) (*big.Int, error) {
	if g.strikes() {
		return pick(g.w, new(big.Int), g.w.freshHash().Big()), nil
	}
	return was, err
}

// bytes goes for whole words, since that is where the lengths, offsets and counts of the ABI are.
func (g garbler) bytes(was []byte) []byte {
	data := slices.Clone(was)
	if len(data) < common.HashLength || g.w.chance(0.1) {
		return data[:g.w.between(0, len(data))]
	}
	word := data[g.w.between(0, len(data)/common.HashLength-1)*common.HashLength:][:common.HashLength]
	if g.w.chance(0.2) {
		copy(word, g.w.freshHash().Bytes())
	} else {
		new(big.Int).SetUint64(g.number(new(big.Int).SetBytes(word).Uint64())).FillBytes(word)
	}
	return data
}

func (g garbler) header(header ethrpc.Header, err error) (ethrpc.Header, error) {
	if err != nil || !g.strikes() {
		return header, err
	}
	truth := header
	switch g.w.between(0, 4) {
	case 0:
		header.Number = g.number(header.Number)
	case 1:
		header.Time = g.number(header.Time)
	case 2:
		header.Parent = pick(g.w, header.Hash, g.w.freshHash())
	case 3:
		header.BaseFee = pick(g.w, new(big.Int), g.w.freshHash().Big())
	default:
		header = pick(g.w, g.chain()...).Header
	}
	if !g.tells(truth, header) {
		return truth, nil
	}
	return header, nil
}

func (g garbler) Head(ctx context.Context) (ethrpc.Header, error) { return g.header(g.node.Head(ctx)) }

func (g garbler) HeaderByHash(ctx context.Context, hash common.Hash) (ethrpc.Header, error) {
	return g.header(g.node.HeaderByHash(ctx, hash))
}

func (g garbler) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	return g.header(g.node.HeaderByNumber(ctx, number))
}

func (g garbler) HeaderByTag(ctx context.Context, tag string) (ethrpc.Header, error) {
	return g.header(g.node.HeaderByTag(ctx, tag))
}

func (g garbler) Logs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	asked, struck := query, g.strikes()
	if struck {
		query.Topics = nil
	}
	logs, err := g.node.Logs(ctx, query)
	for i := range logs {
		if !g.strikes() {
			continue
		}
		struck = true
		switch log := &logs[i]; g.w.between(0, 4) {
		case 0:
			log.BlockNumber = g.number(log.BlockNumber)
		case 1:
			log.Topics = log.Topics[:g.w.between(0, len(log.Topics))]
		case 2:
			log.Topics = slices.Clone(log.Topics)
			log.Topics[min(1, len(log.Topics)-1)] = common.Hash{31: byte(g.w.between(0, 3))}
		case 3:
			*log = pick(g.w, logs...)
		default:
			log.Data = g.bytes(log.Data)
		}
	}
	if struck && len(logs) > 0 && !g.tells(asked, logs) {
		return g.node.Logs(ctx, asked)
	}
	return logs, err
}

func (g garbler) Call(ctx context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	output, err := g.node.Call(ctx, call, at)
	if g.strikes() {
		if garbled := g.bytes(output); g.tells(output, garbled) {
			return garbled, nil
		}
	}
	return output, err
}

func (g garbler) Nonce(ctx context.Context, account common.Address, at common.Hash) (uint64, error) {
	nonce, err := g.node.Nonce(ctx, account, at)
	if g.strikes() {
		return g.number(nonce), nil
	}
	return nonce, err
}

func (g garbler) Balance(ctx context.Context, account common.Address, at common.Hash) (*big.Int, error) {
	return g.big(g.node.Balance(ctx, account, at))
}

func (g garbler) Tips(ctx context.Context, block uint64) (ethrpc.Tips, error) {
	tips, err := g.node.Tips(ctx, block)
	median, err := g.big(tips.Median(), err)
	return ethrpc.EvenTips(median), err
}

func (g garbler) SuggestTip(ctx context.Context) (*big.Int, error) {
	return g.big(g.node.SuggestTip(ctx))
}
