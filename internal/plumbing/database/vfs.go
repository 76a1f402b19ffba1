package database

import (
	"sync"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// The driver is C that has been translated to Go, so it passes addresses, and those of Go functions for callbacks.
type openFunc = func(tls *libc.TLS, vfs, name, file uintptr, flags int32, outFlags uintptr) int32

func cast[To, From any](value From) To { return *(*To)(unsafe.Pointer(&value)) }

var usualVFS = sync.OnceValue(func() *sqlite3.Tsqlite3_vfs {
	tls := libc.NewTLS()
	defer tls.Close()
	return cast[*sqlite3.Tsqlite3_vfs](sqlite3.Xsqlite3_vfs_find(tls, 0))
})

// registerVFS names a copy of SQLite's usual access to files, which opens them in its own way and has more bytes for each.
func registerVFS(name string, moreBytes uintptr, open openFunc) {
	tls := libc.NewTLS()
	defer tls.Close()
	address := libc.Xmalloc(tls, libc.Tsize_t(unsafe.Sizeof(*usualVFS())))
	vfs := cast[*sqlite3.Tsqlite3_vfs](address)
	*vfs = *usualVFS()
	vfs.FzName, _ = libc.CString(name) // Without memory, the line above has failed.
	vfs.FszOsFile += int32(moreBytes)
	vfs.FxOpen = cast[uintptr](open)
	sqlite3.Xsqlite3_vfs_register(tls, address, 0)
}
