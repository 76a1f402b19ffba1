//go:build !cgo

package keys

import "errors"

// HasPKCS11 says whether this build can load a hardware module's library, which takes cgo.
const HasPKCS11 = false

func openPKCS11(PKCS11, bool) (Key, error) {
	return nil, errors.New("this build of trestle cannot use [key.pkcs11], because it was made without cgo: " +
		"use the release whose name ends in -pkcs11, or build with CGO_ENABLED=1 and a C compiler")
}
