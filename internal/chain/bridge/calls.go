package bridge

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// ScheduledCall reads the calldata of a scheduled change, from the one block that the change names.
func (b Bridge) ScheduledCall(ctx context.Context, governance common.Address, change bindings.IGovernanceChange) ([]byte, error) {
	block := new(big.Int).SetUint64(change.BlockNumber)
	logs, err := b.RPC.Logs(ctx, ethereum.FilterQuery{
		FromBlock: block, ToBlock: block, Addresses: []common.Address{governance},
		Topics: [][]common.Hash{{Governance.GetABI().Events["Scheduled"].ID}, {change.Id}},
	})
	if err != nil {
		return nil, fmt.Errorf("read a scheduled change: %w", err)
	}
	for i := range logs {
		// SECURITY: the ID commits to the call, so a node cannot pass off a harmless call for the real one.
		event, err := Governance.UnpackScheduledEvent(&logs[i])
		if err == nil && crypto.Keccak256Hash(common.LeftPadBytes(change.Target[:], wordSize), crypto.Keccak256(event.Call)) == change.Id {
			return event.Call, nil
		}
	}
	return nil, errors.New("the node left out the log of a scheduled change")
}

// dollarArguments names the arguments of timelocked functions that are amounts of the token.
var dollarArguments = []string{"daily", "burst", "minimum", "amount", "total", "supply"}

// DescribeCall decodes a call of one of the bridge's contracts. The function is empty if none of them has it, and each
// argument reads "name=value". A repair's plan is too long to read, so it is left out.
func DescribeCall(data []byte) (function string, arguments []string, err error) {
	for _, contract := range []abi.ABI{
		Endpoint.GetABI(), Minter.GetABI(), Governance.GetABI(), Inbox.GetABI(), Escrow.GetABI(), Mint.GetABI(), Slot.GetABI(), Forwarder.GetABI(),
	} {
		method, err := contract.MethodById(data)
		if err != nil {
			continue
		}
		values, err := method.Inputs.Unpack(data[4:])
		for i, value := range values {
			if input := method.Inputs[i]; input.Name != "plan" {
				arguments = append(arguments, describeValue(input.Name, input.Type, reflect.ValueOf(value)))
			}
		}
		return method.RawName, arguments, err
	}
	return "", nil, errors.New("it calls no function of the bridge")
}

func describeValue(name string, kind abi.Type, value reflect.Value) string {
	var parts []string
	switch kind.T {
	case abi.TupleTy:
		for i, field := range kind.TupleElems {
			parts = append(parts, describeValue(kind.TupleRawNames[i], *field, value.Field(i)))
		}
		return strings.Join(parts, " ")
	case abi.SliceTy, abi.ArrayTy:
		for i := range value.Len() {
			parts = append(parts, strings.TrimPrefix(describeValue("", *kind.Elem, value.Index(i)), "="))
		}
		return name + "=[" + strings.Join(parts, ", ") + "]"
	case abi.BytesTy, abi.FixedBytesTy:
		return fmt.Sprintf("%s=%#x", name, value.Interface())
	}
	text := fmt.Sprint(value.Interface())
	if units, isNumber := new(big.Int).SetString(text, 10); isNumber && units.IsUint64() && slices.Contains(dollarArguments, name) {
		text = protocol.Amount(units.Uint64()).String()
	}
	return name + "=" + text
}
