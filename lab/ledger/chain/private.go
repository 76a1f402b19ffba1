package chain

import (
	"io"
	"reflect"
	"unsafe"

	"github.com/ethereum/go-ethereum/triedb"
)

// This file reaches what go-ethereum has no setting for. If an upgrade renames any of it, this package's tests fail.

// privateField returns a field of the struct that owner points to, for reading or setting.
func privateField(owner any, name string) reflect.Value {
	field := reflect.ValueOf(owner).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}

// stopStateHistory keeps a path database from writing the history that package states replaces.
func stopStateHistory(tries *triedb.Database) error {
	freezer := privateField(privateField(tries, "backend").Interface(), "stateFreezer")
	defer freezer.SetZero()
	return freezer.Interface().(io.Closer).Close()
}

// replaceBackend changes where one of go-ethereum's JSON-RPC services reads the chain, if it does.
func replaceBackend(service any, backend stateBackend) {
	if _, reads := reflect.TypeOf(service).Elem().FieldByName("b"); reads {
		privateField(service, "b").Set(reflect.ValueOf(backend))
	}
}
