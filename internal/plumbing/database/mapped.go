package database

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// mappedVFS is SQLite's usual access to files, except that a file's readers share one lasting mapping of it. SQLite's own
// mapping ends at 2 GB, and each connection drops it at every commit.
const mappedVFS = "trestle-mapped"

const (
	// mappedBytes is address space, and no memory. Pages beyond it are read as usual.
	mappedBytes = 1 << 40
	// forgetEvery is how much a file grows before its pages are unmapped, so that they do not pile up in the process's resident size.
	forgetEvery = 64 << 20
	// overread is how far SQLite may read beyond a damaged page.
	overread = 256
)

// mappedFile follows the usual VFS's own structure for a file, in the memory that SQLite provides.
type mappedFile struct {
	methods  sqlite3.Tsqlite3_io_methods
	close    uintptr // the usual one
	identity fileIdentity
	start    uintptr
	size     int64 // that the file had when it was last asked
}

type fileIdentity struct{ device, inode uint64 }

type mapping struct {
	memory      []byte
	users       int
	forgottenAt int64 // the file's size
}

var (
	mappings   = map[fileIdentity]*mapping{}
	mappingsMu sync.Mutex
)

type (
	closeFunc   = func(tls *libc.TLS, file uintptr) int32
	fetchFunc   = func(tls *libc.TLS, file uintptr, offset int64, size int32, into uintptr) int32
	unfetchFunc = func(tls *libc.TLS, file uintptr, offset int64, page uintptr) int32
)

var registerMapped = sync.OnceFunc(func() { registerVFS(mappedVFS, unsafe.Sizeof(mappedFile{}), openMapped) })

func mappedPart(file uintptr) *mappedFile {
	return cast[*mappedFile](file + uintptr(usualVFS().FszOsFile))
}

// descriptorOf is SQLite's own. Closing any other of the same file would drop its locks.
func descriptorOf(file uintptr) int { return int(cast[*sqlite3.TunixFile](file).Fh) }

func openMapped(tls *libc.TLS, vfs, name, file uintptr, flags int32, outFlags uintptr) int32 {
	code := cast[openFunc](usualVFS().FxOpen)(tls, vfs, name, file, flags, outFlags)
	if code != sqlite3.SQLITE_OK || flags&sqlite3.SQLITE_OPEN_MAIN_DB == 0 {
		return code
	}
	var stat unix.Stat_t
	if unix.Fstat(descriptorOf(file), &stat) != nil {
		return code
	}
	identity := fileIdentity{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Its type depends on the system.
	mappingsMu.Lock()
	defer mappingsMu.Unlock()
	if mappings[identity] == nil {
		memory, err := unix.Mmap(descriptorOf(file), 0, mappedBytes, unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return code
		}
		_ = unix.Madvise(memory, unix.MADV_RANDOM) // Otherwise each page that is not in memory brings its neighbours from the disk.
		mappings[identity] = &mapping{memory: memory}
	}
	mappings[identity].users++
	opened, f := cast[*sqlite3.Tsqlite3_file](file), mappedPart(file)
	usual := cast[*sqlite3.Tsqlite3_io_methods](opened.FpMethods)
	*f = mappedFile{methods: *usual, close: usual.FxClose, identity: identity, start: cast[uintptr](unsafe.SliceData(mappings[identity].memory))}
	f.methods.FxClose, f.methods.FxFetch = cast[uintptr, closeFunc](closeMapped), cast[uintptr, fetchFunc](fetchMapped)
	f.methods.FxUnfetch = cast[uintptr, unfetchFunc](keepMapped)
	opened.FpMethods = cast[uintptr](&f.methods)
	return code
}

// fetchMapped gives a page's address, or zero to have it read as usual. A mapped file must never shrink.
func fetchMapped(_ *libc.TLS, file uintptr, offset int64, size int32, into uintptr) int32 {
	f, end := mappedPart(file), offset+int64(size)+overread
	if stat := new(unix.Stat_t); end > f.size && unix.Fstat(descriptorOf(file), stat) == nil {
		f.size = min(stat.Size, mappedBytes)
		f.forgetIfGrown()
	}
	if *cast[*uintptr](into) = 0; end <= f.size {
		*cast[*uintptr](into) = f.start + uintptr(offset)
	}
	return sqlite3.SQLITE_OK
}

func (f *mappedFile) forgetIfGrown() {
	mappingsMu.Lock()
	defer mappingsMu.Unlock()
	if shared := mappings[f.identity]; f.size > shared.forgottenAt+forgetEvery {
		shared.forgottenAt = f.size
		_ = unix.Madvise(shared.memory[:f.size], unix.MADV_DONTNEED) // The pages stay in the system's cache.
	}
}

func keepMapped(*libc.TLS, uintptr, int64, uintptr) int32 { return sqlite3.SQLITE_OK }

func closeMapped(tls *libc.TLS, file uintptr) int32 {
	f := mappedPart(file)
	mappingsMu.Lock()
	shared := mappings[f.identity]
	if shared.users--; shared.users == 0 {
		_ = unix.Munmap(shared.memory) // This fails only for a wrong argument.
		delete(mappings, f.identity)
	}
	mappingsMu.Unlock()
	return cast[closeFunc](f.close)(tls, file)
}
