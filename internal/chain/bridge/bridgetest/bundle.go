package bridgetest

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
)

// answerBundle runs the program of a bridge.Bundle beside an inbox and a custodian that answer zero: no entry is void, and nobody is refused.
func (l *FakeChain) answerBundle(program []byte) ([]byte, error) {
	world, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err != nil {
		return nil, err
	}
	for _, contract := range []common.Address{l.route.Source.Inbox, l.route.Source.Custodian} {
		world.SetCode(contract, []byte{byte(vm.PUSH1), common.HashLength, byte(vm.PUSH0), byte(vm.RETURN)}, 0)
	}
	output, _, err := runtime.Execute(program, nil, &runtime.Config{State: world})
	return output, err
}
