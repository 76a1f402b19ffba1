package store

import (
	"fmt"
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
		for i := range v.NumField() {
			fill(v.Field(i), next)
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
	checkFormat(t, paymentFormat, func(p *Payment) { p.Seq, p.ID, p.Created = 0, ID{}, time.Time{} })
	checkFormat(t, func(c *coder, b *Batch) { batchFormat(c, b); batchProgressFormat(c, b) }, func(b *Batch) { b.Number = 0 })
}
