package database

import (
	"encoding/binary"
	"hash/crc32"
	"sync"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// checkedVFS is SQLite's usual access to files, except that it ends each page that it writes with a checksum, and fails the read
// of a page that does not match its own. SQLite leaves the last trailerSize bytes of each page alone if the file's header says so.
const (
	checkedVFS  = "trestle-checked"
	trailerSize = 12
)

// The layout of a write-ahead log: a header, and then each page behind a header that begins with the page's number.
const logHeader, frameHeader = 32, 24

// checkedFile follows the usual VFS's own structure for a file, in the memory that SQLite provides.
type checkedFile struct {
	methods     sqlite3.Tsqlite3_io_methods
	read, write uintptr // the usual ones
	isLog       bool
}

type transferFunc = func(tls *libc.TLS, file, data uintptr, size int32, offset int64) int32

var registerChecked = sync.OnceFunc(func() { registerVFS(checkedVFS, unsafe.Sizeof(checkedFile{}), openChecked) })

func checkedPart(file uintptr) *checkedFile {
	return cast[*checkedFile](file + uintptr(usualVFS().FszOsFile))
}

func openChecked(tls *libc.TLS, vfs, name, file uintptr, flags int32, outFlags uintptr) int32 {
	code := cast[openFunc](usualVFS().FxOpen)(tls, vfs, name, file, flags, outFlags)
	if code == sqlite3.SQLITE_OK && flags&(sqlite3.SQLITE_OPEN_MAIN_DB|sqlite3.SQLITE_OPEN_WAL) != 0 {
		opened, f := cast[*sqlite3.Tsqlite3_file](file), checkedPart(file)
		usual := cast[*sqlite3.Tsqlite3_io_methods](opened.FpMethods)
		*f = checkedFile{methods: *usual, read: usual.FxRead, write: usual.FxWrite, isLog: flags&sqlite3.SQLITE_OPEN_WAL != 0}
		f.methods.FxRead, f.methods.FxWrite = cast[uintptr, transferFunc](readChecked), cast[uintptr, transferFunc](writeChecked)
		opened.FpMethods = cast[uintptr](&f.methods)
	}
	return code
}

// pageAt returns the number of the page that a read or a write covers exactly, or 0 if it covers something else, such as a header.
func pageAt(tls *libc.TLS, file uintptr, size int32, offset int64) (number uint32, code int32) {
	f := checkedPart(file)
	switch {
	case !isPageSize(int(size)):
	case !f.isLog && offset%int64(size) == 0:
		return uint32(offset/int64(size)) + 1, sqlite3.SQLITE_OK
	case f.isLog && (offset-logHeader)%int64(frameHeader+size) == frameHeader:
		field := tls.Alloc(4)
		defer tls.Free(4)
		code = cast[transferFunc](f.read)(tls, file, field, 4, offset-frameHeader)
		return binary.BigEndian.Uint32(libc.GoBytes(field, 4)), code
	}
	return 0, sqlite3.SQLITE_OK
}

func isPageSize(size int) bool { return size >= 512 && size&(size-1) == 0 }

func readChecked(tls *libc.TLS, file, data uintptr, size int32, offset int64) int32 {
	if code := cast[transferFunc](checkedPart(file).read)(tls, file, data, size, offset); code != sqlite3.SQLITE_OK {
		return code
	}
	number, code := pageAt(tls, file, size, offset)
	if code == sqlite3.SQLITE_OK && number != 0 && !isSound(libc.GoBytes(data, int(size)), number) {
		return sqlite3.SQLITE_IOERR_DATA
	}
	return code
}

func writeChecked(tls *libc.TLS, file, data uintptr, size int32, offset int64) int32 {
	number, code := pageAt(tls, file, size, offset)
	if code != sqlite3.SQLITE_OK {
		return code
	}
	if number != 0 {
		stamp(libc.GoBytes(data, int(size)), number)
	}
	return cast[transferFunc](checkedPart(file).write)(tls, file, data, size, offset)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksumOf covers a page's number too, so that a sound page in the wrong place fails.
func checksumOf(page []byte, number uint32) uint32 {
	return crc32.Update(number, castagnoli, page[:len(page)-trailerSize])
}

func isSound(page []byte, number uint32) bool {
	return binary.LittleEndian.Uint32(page[len(page)-trailerSize:]) == checksumOf(page, number)
}

// stamp sets a page's checksum. Pages in the log need theirs, since any program that opens the database may copy them to its file.
//
// SECURITY: SQLite has already summed the page for the log, and after a crash it drops all from a page whose sum is wrong. That sum adds up
// pairs of words as s0 += a + s1, s1 += b + s0. So it stays the same if the last two words lose what the word before them gains.
// Its words are in the machine's order, which is little-endian for every release.
func stamp(page []byte, number uint32) {
	order, trailer := binary.LittleEndian, page[len(page)-trailerSize:]
	gain := checksumOf(page, number) - order.Uint32(trailer)
	order.PutUint32(trailer, order.Uint32(trailer)+gain)
	order.PutUint32(trailer[4:], order.Uint32(trailer[4:])-gain)
	order.PutUint32(trailer[8:], order.Uint32(trailer[8:])-gain)
}
