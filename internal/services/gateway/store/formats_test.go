package store

import (
	"fmt"
	"math/big"
	"reflect"
	"testing"
	"time"
)

// fill gives every field a value of its own, so that a format that forgets a new field fails.
func fill(v reflect.Value, next *int) {
	*next++
	switch v.Kind() {
	case reflect.Struct:
		if v.Type() == reflect.TypeFor[time.Time]() {
			v.Set(reflect.ValueOf(time.Unix(int64(*next), 0).UTC()))
			return
		}
		if wei, isBig := v.Addr().Interface().(*big.Int); isBig {
			wei.SetInt64(int64(*next))
			return
		}
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				fill(v.Field(i), next)
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), next)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 3, 3))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), next)
		}
	case reflect.Map:
		v.Set(reflect.ValueOf(map[string]string{"a": "b", "c": "d"}))
	case reflect.String:
		v.SetString(fmt.Sprint(*next))
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Uint8:
		if v.SetUint(uint64(*next%255 + 1)); v.Type() == reflect.TypeFor[Queue]() {
			v.SetUint(uint64(SponsoredBurns))
		}
	default:
		v.Set(reflect.ValueOf(*next%255 + 1).Convert(v.Type()))
	}
}

func checkFormat[T any](t *testing.T, format func(*coder, *T), clearUnstored func(*T)) {
	var want, got T
	fill(reflect.ValueOf(&want).Elem(), new(int))
	clearUnstored(&want)
	f, data := &fixture{TB: t}, encode(format, &want)
	f.is(decode(format, data, &got), nil)
	f.equal(got, want)
	for size := range data {
		f.is(decode(format, data[:size], new(T)), errCorrupt)
	}
}

func TestFormatsKeepEveryField(t *testing.T) {
	checkFormat(t, paymentFormat, func(p *Payment) {
		p.Seq, p.ID, p.Created, p.Deferral, p.IsUnscreened = 0, ID{}, time.Time{}, Payment{}.Deferral, false
		p.entry, p.Request.Route = entry{lag: 7, stamp: 9}, "" // Each route has its own tables.
		order := p.Request.Order
		order.NewSince, order.IsRow = time.Time{}, false // No request has them.
	})
	checkFormat(t, func(c *coder, b *Batch) { batchFormat(c, b); batchProgressFormat(c, b) }, func(b *Batch) { b.Number, b.WasLost = 0, false })
	checkFormat(t, entriesFormat, func(*[]Entry) {})
	checkFormat(t, checkpointFormat, func(one *Checkpoint) { one.Blocks[0].Time, one.Blocks[1].Time = 0, 0 })
	checkFormat(t, costsFormat, func(*[]Cost) {})
	checkFormat(t, holdingsFormat, func(*Holdings) {})
}

func checkStable[T any](t *testing.T, format func(*coder, *T), data []byte) {
	var first, second T
	if decode(format, data, &first) == nil {
		f, written := &fixture{TB: t}, encode(format, &first)
		f.is(decode(format, written, &second), nil)
		f.equal(encode(format, &second), written)
	}
}

func FuzzTheFormatsOfTheBooks(f *testing.F) {
	f.Add(encode(entriesFormat, &[]Entry{{Loss: 5}}))
	f.Add(encode(costsFormat, &[]Cost{{Gas: big.NewInt(1 << 60)}}))
	f.Add(encode(holdingsFormat, &Holdings{Coins: []Coins{{Wei: big.NewInt(1)}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkStable(t, entriesFormat, data)
		checkStable(t, costsFormat, data)
		checkStable(t, holdingsFormat, data)
	})
}
