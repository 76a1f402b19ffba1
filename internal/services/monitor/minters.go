package monitor

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/services/monitor/judge"
)

// mintTopic is FiatToken's event, whose topics are the minter and the recipient.
var mintTopic = crypto.Keccak256Hash([]byte("Mint(address,address,uint256)"))

// mintsCheck finds the mints of an issuer's token that the bridge did not make. The supply shows those at once, unless the
// other minter has burned as much by the next head that the monitor sees.
func (f *follower) mintsCheck() tokenCheck {
	return tokenCheck{
		subject: "token's mints", queries: []ethereum.FilterQuery{f.mintFilter()}, confirm: f.confirmMint,
		suspect: func(logs [][]types.Log) ([]judge.Finding, error) { return f.foreignMints(logs[0]), nil },
	}
}

func (f *follower) mintFilter() ethereum.FilterQuery {
	return ethereum.FilterQuery{Addresses: []common.Address{f.Token}, Topics: [][]common.Hash{{mintTopic}}}
}

// foreignMints takes logs from after the last cure, so the head's count of cures is theirs too.
func (f *follower) foreignMints(logs []types.Log) (found []judge.Finding) {
	for _, log := range logs {
		if log.Address != f.Token || len(log.Topics) != 3 || log.Topics[0] != mintTopic || log.Topics[1] == common.BytesToHash(f.Custodian[:]) {
			continue
		}
		finding := f.state.Finding(f.side, judge.Unexplained, fmt.Sprintf("The token's logs show that %s, which is not the bridge, minted %s to %s in block %d.",
			common.BytesToAddress(log.Topics[1][:]), judge.Dollars(new(big.Int).SetBytes(log.Data)), common.BytesToAddress(log.Topics[2][:]), log.BlockNumber))
		finding.Block, finding.Tx = judge.Block{Number: log.BlockNumber, Hash: log.BlockHash}, log.TxHash
		found = append(found, finding)
	}
	return found
}

// confirmMint asks twice more. The log names the minter, so no state is needed, and a missing log cannot invent a mint.
func (f *follower) confirmMint(ctx context.Context, suspicion judge.Finding) (_ judge.Finding, found bool, _ error) {
	block, err := f.block(ctx, suspicion.Block.Number)
	if err != nil {
		return suspicion, false, err
	}
	logs, err := logsInTime(ctx, f.RPC, f.mintFilter(), block.Number, block.Number)
	for _, finding := range f.foreignMints(logs) {
		if finding.Block.Hash == block.Hash && block.Number > f.state.CuredAt {
			finding.Block = block
			return finding, true, err
		}
	}
	return suspicion, false, err
}
