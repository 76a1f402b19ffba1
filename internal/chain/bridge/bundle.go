package bridge

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// Question is a call of a view function whose answer has Size bytes. Without Input, it asks for the size of To's code.
type Question struct {
	To    common.Address
	Input []byte
	Size  int
}

// Word is a Question whose answer is one number, flag or hash.
func Word(to common.Address, input []byte) Question { return Question{to, input, wordSize} }

// A bundle is a creation that is only simulated. So it is under the limit on creation code, and its answer costs gas as code does.
const (
	maxBundleInput  = 40_000
	maxBundleOutput = 6_000
)

// bundler runs the questions that follow it: to (20), the input's length (2), size (2) and the input. For each, it
// returns whether it was answered (1), and the answer.
var bundler = common.FromHex("" +
	"5f60605b" + // The stack has the offsets of the next answer and the next question.
	"6020816120003961200051" + "8060401c61ffff16" + "8160501c61ffff16" + "9160601c" + // Read the size, the length and to.
	"828460180161200039" + // Copy the input to 0x2000, beyond all answers.
	"803b8560010152" + // The size of the code stands unless the call answers.
	"818560010184612000848261c35002fa9050" + // Call, with 50,000 gas for each byte of input.
	"813d1015168453" + // Note whether that succeeded with enough bytes.
	"8301600101925001601801" + // Advance both offsets.
	"388110600357505ff3") // Loop or return.

// Bundle asks many questions at one block, in one round trip and about one request for every 180 words of answers.
// An answer is nil if its call reverted or returned too little.
func Bundle(ctx context.Context, ledger ethrpc.Client, at common.Hash, questions ...Question) ([][]byte, error) {
	var bundles [][]Question
	for start, input, output, i := 0, 0, 0, 0; i < len(questions); i++ {
		input, output = input+common.AddressLength+4+len(questions[i].Input), output+1+questions[i].Size
		if i+1 == len(questions) || input+len(questions[i+1].Input) > maxBundleInput || output+questions[i+1].Size > maxBundleOutput {
			bundles, start, input, output = append(bundles, questions[start:i+1]), i+1, 0, 0
		}
	}
	answers, err := ethrpc.Each(ctx, ledger, len(bundles), func(ctx context.Context, i int) ([][]byte, error) {
		return askBundle(ctx, ledger, at, bundles[i])
	})
	return slices.Concat(answers...), err
}

func askBundle(ctx context.Context, ledger ethrpc.Client, at common.Hash, questions []Question) ([][]byte, error) {
	answers := make([][]byte, len(questions))
	if q := questions[0]; len(questions) == 1 && len(q.Input) > 0 { // It may be too large for a bundle.
		output, err := ledger.Call(ctx, ethereum.CallMsg{To: &q.To, Data: q.Input}, at)
		if err == nil && len(output) >= q.Size {
			answers[0] = output[:q.Size]
		} else if !ethrpc.IsRevert(err) {
			return answers, err
		}
		return answers, nil
	}
	program, size := slices.Clone(bundler), 0
	for _, q := range questions {
		program = binary.BigEndian.AppendUint32(append(program, q.To[:]...), uint32(len(q.Input)<<16|q.Size))
		program, size = append(program, q.Input...), size+1+q.Size
	}
	output, err := ledger.Call(ctx, ethereum.CallMsg{Data: program}, at)
	if err != nil {
		return nil, err
	} else if len(output) != size {
		return nil, errors.New("the node's answer to a bundle of calls has the wrong length")
	}
	for i, q := range questions {
		if output[0] == 1 || len(q.Input) == 0 {
			answers[i] = output[1 : 1+q.Size]
		}
		output = output[1+q.Size:]
	}
	return answers, nil
}
