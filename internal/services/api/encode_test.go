package api

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

// scramble gives about two thirds of a value's exported fields random values.
func scramble(random *rand.Rand, value reflect.Value) {
	switch kind := value.Kind(); {
	case !value.CanSet() || random.IntN(3) == 0:
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(index.Clock(random.Uint64N(1 << 32)).Add(time.Duration(random.IntN(3)) * time.Second / 2)))
	case kind == reflect.Struct:
		for i := range value.NumField() {
			scramble(random, value.Field(i))
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		scramble(random, value.Elem())
	case kind == reflect.Array, kind == reflect.Slice:
		for i := range value.Len() {
			scramble(random, value.Index(i))
		}
	case kind == reflect.String:
		value.SetString("a \"quoted\"\nwörd")
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.Int:
		value.SetInt(random.Int64())
	default:
		value.SetUint(random.Uint64())
	}
}

func TestTransfersAreEncodedAsTheirTagsSay(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 500 {
		page, event := TransferPage{Transfers: make([]Transfer, i%3)}, Event{}
		if scramble(random, reflect.ValueOf(&page).Elem()); string(page.encode()) != string(marshal(page))+"\n" {
			t.Fatalf("a page is\n%sand should be\n%s", page.encode(), marshal(page))
		}
		if scramble(random, reflect.ValueOf(&event).Elem()); event.Transfer != nil {
			event.Through = nil // Only a list of blocks has it.
		}
		if string(event.appendJSON(nil)) != string(marshal(event)) {
			t.Fatalf("an event is\n%s\nand should be\n%s", event.appendJSON(nil), marshal(event))
		}
	}
}

func BenchmarkEncodeATransfer(b *testing.B) {
	r := newReplica(b, newWorld(b))
	r.depositMany(1, protocol.Series{1}.Ref(1))
	r.Ashgrove.Pass(1)
	r.Relay()
	r.index()
	minted := fetch[OneTransfer](r, "/v1/transfers/deposits/0/1").Transfer
	for name, encode := range map[string]func() []byte{
		"by hand":       func() []byte { return minted.appendJSON(make([]byte, 0, transferBytes)) },
		"by reflection": func() []byte { return marshal(&minted) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.SetBytes(int64(len(encode())))
			}
		})
	}
}
