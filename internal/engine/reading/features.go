package reading

import (
	"context"
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
)

// Features reads once what the end in service can do.
func (v *View) Features(ctx context.Context) (bridge.Features, error) {
	return v.features.Get(ctx, struct{}{}, func() (f bridge.Features, err error) {
		err = v.inquire(ctx, v.Head.Hash, v.aboutFeatures(ctx, func(found bridge.Features) { f = found }))
		return f, v.Named(err)
	})
}

// FeaturesAhead is an inquiry after which Features needs no request.
func (v *View) FeaturesAhead(ctx context.Context) Inquiry {
	return v.aboutFeatures(ctx, func(f bridge.Features) {
		_, _ = v.features.Get(ctx, struct{}{}, func() (bridge.Features, error) { return f, nil })
	})
}

// aboutFeatures asks every end, so that it need not wait for the state that names the one in service.
func (v *View) aboutFeatures(ctx context.Context, keep func(bridge.Features)) Inquiry {
	var questions []bridge.Question
	for _, end := range v.Ends() {
		questions = append(questions,
			bridge.Question{To: end, Input: bridge.Endpoint.PackParts(), Size: reflect.TypeFor[bindings.Parts]().NumField() * common.HashLength},
			bridge.Question{To: end, Input: bridge.Endpoint.PackSwitches(), Size: reflect.TypeFor[bindings.IEndpointSwitches]().NumField() * common.HashLength})
	}
	return Inquiry{questions, func(answers [][]byte) error {
		state, err := v.State(ctx)
		if err != nil {
			return err
		}
		answers = answers[2*slices.Index(v.Ends(), state.Contracts.Endpoint):]
		parts, _ := bridge.Endpoint.UnpackParts(answers[0]) // An older end answers neither.
		switches, _ := bridge.Endpoint.UnpackSwitches(answers[1])
		keep(bridge.Features{Parts: parts, DepositsClosed: switches.DepositsClosed, OnwardOpen: switches.OnwardOpen})
		return nil
	}}
}
